"""A shard serves again after faults for which the manual has a procedure, or needs none."""

import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from support.files import KIB, create_directories, write_file
from support.marks import reproduces_open_bug
from support.recovery import read_cluster_status, run_operator_command, swap_metadata_disks, wait_for_chunk_bytes
from support.user_load import create_nested_directories, write_file_at
from support.waiting import map_in_parallel, wait_until

pytestmark = pytest.mark.cluster_options(shards=2)


def wait_until_serving(cluster):
    wait_until(lambda: run_operator_command(cluster, "status", check=False).returncode == 0, "serving shards", 30, 1)


@reproduces_open_bug("the long paths of 1,024 files that were deleted after a backup make each restore of it fail")
def test_backup_with_deep_deleted_files_is_restored(cluster):
    content = write_file(cluster.mounts[0] / "file", KIB)
    bottom = create_nested_directories(cluster.mounts[0], 96, "d" * 250)
    names = [str(index) for index in range(1024)]
    map_in_parallel(lambda name: write_file_at(bottom, name, bytes(9000)), names, 8)
    run_operator_command(cluster, "backup", "create", cluster.scratch_directory / "backup")
    map_in_parallel(lambda name: os.unlink(name, dir_fd=bottom), names, 8)
    os.close(bottom)
    wait_for_chunk_bytes(cluster, 0)
    swap_metadata_disks(cluster)

    result = run_operator_command(cluster, "backup", "restore", cluster.scratch_directory / "backup", check=False)

    assert result.returncode == 0, result.stderr[-500:]
    assert (cluster.mounts[0] / "file").read_bytes() == content


@pytest.mark.cluster_options(meta_replicas=5, mounts=1)
@reproduces_open_bug("with five voters, `force-election` cannot continue without two lost nodes")
def test_forced_election_continues_without_two_of_five_voters(cluster):
    (cluster.mounts[0] / "file").touch()
    nodes = cluster.list_processes("meta")
    cluster.kill(*nodes)
    for node in nodes[::2]:
        cluster.start(node)

    # Either one run for each lost node or one run for both must work.
    for options in (["meta-1"], ["meta-3"], ["meta-1", "--without", "meta-3"]):
        run_operator_command(cluster, "force-election", "--as", "meta-0", "--without", *options, check=False)

    wait_until_serving(cluster)


@pytest.mark.timeout(400)
@pytest.mark.cluster_options(meta_threads=1, max_inline_file_size="64KiB")
@reproduces_open_bug("two swapped shard directories on one node halt a shard if that node is elected", is_slow=True)
def test_shards_serve_after_the_stores_of_one_node_are_swapped(cluster):
    node = cluster.get_process("meta-1")
    cluster.stop_all()
    # A short log makes the stores flush early.
    config = cluster.directory / "firn.toml"
    for key, value in {"wal_segment_size": '"1MiB"', "wal_segment_limit": 2, "raft_retained_bytes": '"1MiB"'}.items():
        config.write_text(re.sub(f"{key} = .*", f"{key} = {value}", config.read_text()))
    cluster.start_all()
    directories = {path.stat().st_ino >> 48: path for path in create_directories(cluster.mounts[0], 8)}.values()
    first, second, temporary = (Path(node.data_dir) / name for name in ("shard-1", "shard-2", "temporary"))

    # The wrong replica must win an election.
    for _ in range(5):
        for index in range(150):
            for directory in directories:
                write_file(directory / "file", 60_000, index)
        time.sleep(2)
        nodes = cluster.list_processes("meta")
        cluster.kill(*nodes)
        for source, target in ((first, temporary), (second, first), (temporary, second)):
            source.rename(target)
        for other_node in nodes:
            cluster.run_firn("cluster", "start", "--dir", cluster.directory, other_node.name, check=False)
        # The node may refuse its stores.
        if not cluster.get_process(node.name).pid:
            cluster.wipe(node)
            cluster.start(node)
        time.sleep(6)

        wait_until_serving(cluster)


@pytest.mark.cluster_options(shards=1)
@reproduces_open_bug("if all replicas lack one inode, each checkpoint is refused, so no node catches up", is_slow=True)
def test_node_catches_up_although_all_replicas_lack_a_record(cluster):
    def is_current(name):
        replicas = read_cluster_status(cluster)["shards"][0]["replicas"]
        return any(replica["node"] == name and replica.get("current") for replica in replicas)

    def wipe_node(name):
        cluster.kill(node := cluster.get_process(name))
        cluster.wipe(node)
        cluster.start(node)
        wait_until(lambda: is_current(name), f"a current replica on {name}", 50, 0.5)

    write_file(cluster.mounts[0] / "file", 1)
    key = b"i" + (cluster.mounts[0] / "file").stat().st_ino.to_bytes(8, "big")
    # These attributes push the file's entries out of the log, and delay the next state check.
    for directory in create_directories(cluster.mounts[0], 820):
        os.setxattr(directory, "user.value", bytes(60 * KIB))
    for name in ("meta-0", "meta-1", "meta-2"):
        wipe_node(name)
    cluster.kill(*(nodes := cluster.list_processes("meta")))
    for node in nodes:
        command = [cluster.binary_directory / "firn_delete_records", Path(node.data_dir) / "shard-1", key.hex()]
        assert int(subprocess.check_output(command)) > 0
    cluster.start_all()

    wipe_node("meta-2")
