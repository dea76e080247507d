"""Membership, configuration, import, quota and recovery procedures that meet a fault or an unusual state."""

import contextlib
import json
import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from recovery.test_backup import create_backup, destroy_metadata, format_backup_command, restore_backup
from recovery.test_history import copy_metadata, replace_metadata, run_with_config, start_halted_cluster
from support.files import KIB, create_directories, write_file
from support.manifest import format_manifest, get_volume_path, run_import, write_volumes
from support.marks import requires_root
from support.usage import read_usage
from support.waiting import map_in_parallel, start_call, wait_until

FILE_SIZE = 20 * KIB
MAX_FILE_SIZE = 1 << 50

pytestmark = [requires_root, pytest.mark.cluster_options(shards=2, meta_threads=1, movers=1, mounts=1)]


def run_command(cluster, command, verb, *arguments, **options):
    return cluster.run_firn(command, verb, "--config", cluster.directory / "firn.toml", *arguments, **options)


def fetch_node_listing(cluster):
    return json.loads(run_command(cluster, "node", "list", "--json").stdout)


def fetch_nodes_by_name(cluster):
    return {node["name"]: node for node in fetch_node_listing(cluster)["nodes"]}


def is_safe_to_stop(cluster, name):
    return run_command(cluster, "node", "safe-to-stop", name, check=False).returncode == 0


def set_config_key(cluster, key, value):
    path = cluster.directory / "firn.toml"
    text, count = re.subn(rf"(?m)^{key} = .*$", f'{key} = "{value}"', path.read_text())
    assert count == 1
    path.write_text(text)


def restart_node(cluster, name):
    process = cluster.get_process(name)
    cluster.kill(process)
    cluster.start(process)


def count_own_copies(cluster, node_name):
    """Counts the copies outside imported volumes. Other archive nodes may be down."""
    output = cluster.run_firn("volume", "list", "--json", cluster.mounts[0], check=False).stdout
    volumes = map(json.loads, output.splitlines())
    return sum(volume["copies"] for volume in volumes if volume["node"] == node_name and volume["state"] != "imported")


@pytest.mark.cluster_options(mounts=2, lease_duration="20s", session_lease_duration="20s", leader_balancing_delay="0s")
def test_lowered_session_lease_duration_leaves_no_stale_name(cluster):
    writer_path, reader_path = (mount / "file" for mount in cluster.mounts)
    set_config_key(cluster, "session_lease_duration", "1s")
    nodes = fetch_nodes_by_name(cluster)
    leader = next(name for name, node in nodes.items() if 1 in node.get("led_shards", ()))
    for name in {process.name for process in cluster.list_processes("meta")} - {leader}:
        wait_until(lambda name=name: is_safe_to_stop(cluster, name), f"safe-to-stop {name}")
        restart_node(cluster, name)
    wait_until(lambda: is_safe_to_stop(cluster, leader), f"safe-to-stop {leader}")
    write_file(writer_path, 1)
    for _ in range(5):
        reader_path.stat()

    def remove_file():
        # A grace period of 20 s outlasts the timeout of one call.
        with contextlib.suppress(BlockingIOError, TimeoutError):
            writer_path.unlink(missing_ok=True)
            return True

    with cluster.pause(cluster.get_process("mount-1")):
        restart_node(cluster, leader)
        wait_until(remove_file, "the unlink", 60)
        lookups = start_call(map_in_parallel, os.path.exists, [reader_path] * 4)
        cluster.get_status()  # Gives the lookups time to reach the paused mount.
    assert not any(lookups.result(30))


@pytest.mark.cluster_options(meta_nodes=4, shards=3)
def test_shard_is_added_beside_dead_metadata_node(cluster):
    victim = "meta-3"
    command = [cluster.binary_directory / "firn", "shard", "add", "--config", cluster.directory / "firn.toml", 4]
    wait_until(lambda: is_safe_to_stop(cluster, victim), f"safe-to-stop {victim}")
    time.sleep(2)  # No command shows whether the map's leader has had the node's first heartbeat.
    cluster.kill(cluster.get_process(victim))
    cluster.spawn(*command)
    wait_until(lambda: fetch_node_listing(cluster)["shard_count"] == 7, "the added shards in the map")

    run_command(cluster, "node", "drain", victim)
    wait_until(
        lambda: fetch_nodes_by_name(cluster)[victim]["state"] == "drained", f"the drain of {victim}", 30, interval=1
    )
    run_command(cluster, "backup", "create", cluster.scratch_directory / "backup")


def test_single_copy_imports_do_not_block_rebuild_of_dead_archive_node(cluster):
    # Each of the two remaining nodes gets more of them than its repair queue holds.
    import_count = 170_000
    volume_count = 500
    volume_directory = get_volume_path(cluster, 0, 0).parent
    volume_directory.mkdir(exist_ok=True)
    for number in range(volume_count):
        (volume_directory / str(number)).write_bytes(b"x")
    rows = [
        [f"stub{index:06}", 1, 0, 0, 644, 1, 1, "-", "archive-0", index % volume_count, 0]
        for index in range(import_count)
    ]
    run_import(cluster, format_manifest(rows))
    cluster.create_released_file("file", FILE_SIZE)
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, "archive")
    wait_until(lambda: fetch_nodes_by_name(cluster)["archive-2"]["state"] == "active", "the use of archive-2")
    wait_until(lambda: is_safe_to_stop(cluster, "archive-1"), "the first inventory comparison of archive-2", 60)

    cluster.kill(cluster.get_process("archive-0"))
    run_command(cluster, "node", "drain", "archive-0")
    wait_until(lambda: count_own_copies(cluster, "archive-2") == 1, "a second copy of the file", 40, interval=1)


def test_holder_of_only_copy_is_not_safe_to_stop(cluster):
    run_import(cluster, format_manifest(write_volumes(cluster, {"file": b"content"}, node_indexes=(0,))))
    wait_until(lambda: is_safe_to_stop(cluster, "archive-1"), "the first inventory comparison of archive-0")
    cluster.run_firn("fsck", cluster.mounts[0])
    if is_safe_to_stop(cluster, "archive-0"):
        cluster.kill(cluster.get_process("archive-0"))
    assert start_call((cluster.mounts[0] / "file").read_bytes).result(15) == b"content"


def test_imported_copy_is_intact_after_its_volume_returns(cluster):
    rows = write_volumes(cluster, {"file": b"content"}, node_indexes=(0,))
    run_import(cluster, format_manifest(rows))
    directory = get_volume_path(cluster, 0, 0).parent
    directory.rename(directory.with_name("unmounted"))
    restart_node(cluster, "archive-0")
    cluster.run_firn("fsck", cluster.mounts[0], check=False)
    directory.with_name("unmounted").rename(directory)
    restart_node(cluster, "archive-0")
    wait_until(lambda: cluster.run_firn("fsck", cluster.mounts[0], check=False).returncode == 0, "a clean fsck", 15)


@pytest.mark.cluster_options(movers=2)
def test_drained_mover_gets_no_work(cluster):
    run_command(cluster, "node", "drain", "mover-0", "--wait")
    path = cluster.mounts[0] / "file"
    write_file(path, FILE_SIZE)
    cluster.kill(cluster.get_process("mover-1"))
    cluster.run_firn("hsm", "archive", path)
    with pytest.raises(AssertionError, match="timeout"):
        wait_until(lambda: cluster.get_state(path)["archived"], "an archive by the drained mover", 15)


@pytest.mark.parametrize("name", ["ca", "data-0"])
def test_node_add_keeps_map_and_configuration_consistent(cluster, name):
    address = "127.0.0.1:1"
    run_command(cluster, "node", "add", name, "--role", "data", "--address", address, check=False)
    cluster.expected_down.add(name)  # The test starts no added node.
    is_in_map = any(node["address"] == address for node in fetch_nodes_by_name(cluster).values())
    assert is_in_map == (f'"{address}"' in (cluster.directory / "firn.toml").read_text())


def test_usage_does_not_wrap_around(cluster):
    file_count = 1 << 14

    def create_sparse_file(index):
        with (cluster.mounts[0] / f"directory{index % 16}" / str(index)).open("wb") as file:
            file.truncate(MAX_FILE_SIZE)

    for index in range(16):
        (cluster.mounts[0] / f"directory{index}").mkdir()
    map_in_parallel(create_sparse_file, range(file_count), thread_count=16)
    assert read_usage(cluster)["user", 0].bytes >= min(file_count * MAX_FILE_SIZE, (1 << 63) - 1)


@pytest.mark.cluster_options(purge_delay="40s")
def test_undeleted_file_survives_accepted_rollback(cluster):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, FILE_SIZE)
    path.unlink()
    time.sleep(27)  # Two thirds of purge_delay.
    cluster.stop_all()
    old_metadata = copy_metadata(cluster, "old")
    cluster.start_all()
    cluster.run_firn("undelete", path)
    write_file(cluster.mounts[0] / "later", FILE_SIZE)
    cluster.stop_all()
    right_metadata = copy_metadata(cluster, "right")

    replace_metadata(cluster, old_metadata)
    start_halted_cluster(cluster)
    run_with_config(cluster, "accept-history")
    cluster.start_all()
    time.sleep(22)  # Above the rest of the old purge delay, and well below the quarantine.
    cluster.stop_all()

    replace_metadata(cluster, right_metadata)
    cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False)
    run_with_config(cluster, "accept-history")
    cluster.start_all()
    assert path.read_bytes() == content


def test_restore_that_is_killed_after_its_report_can_be_repeated(cluster):
    content = cluster.create_released_file("file", FILE_SIZE)
    create_backup(cluster)
    destroy_metadata(cluster)
    arguments = format_backup_command(cluster, "restore")
    restore = cluster.spawn(cluster.binary_directory / "firn", *arguments, stdout=subprocess.PIPE, text=True)
    next(line for line in restore.stdout if '"totals"' in line)
    restore.kill()
    restore.wait()
    rerun = cluster.run_firn(*arguments, check=False)
    assert rerun.returncode == 0 or "an earlier restore of this backup is complete" in rerun.stderr
    cluster.start_all()
    assert (cluster.mounts[0] / "file").read_bytes() == content


def test_backup_with_other_shard_count_is_refused_or_complete(cluster):
    for directory in create_directories(cluster.mounts[0], 4):
        write_file(directory / "file", FILE_SIZE)
    config = cluster.directory / "other.toml"
    text = (cluster.directory / "firn.toml").read_text()
    config.write_text(text.replace("shard_count = 2", "shard_count = 1"))
    result = cluster.run_firn("backup", "create", "--config", config, cluster.scratch_directory / "backup", check=False)
    assert result.returncode != 0 or " 4 files" in result.stdout, result.stdout


@pytest.mark.cluster_options(data_nodes=6)
def test_mount_with_other_initial_nodes_is_refused_or_loses_nothing(cluster):
    tables = (cluster.directory / "firn.toml").read_text().split("[[nodes]]")
    config = cluster.directory / "other.toml"
    config.write_text("[[nodes]]".join(table for table in tables if not re.search('"data-[345]"', table)))
    mount = cluster.scratch_directory / "other"
    mount.mkdir()
    daemon = cluster.spawn(cluster.binary_directory / "firn", "mount", "--config", config, mount)
    mounts = Path("/proc/mounts")
    wait_until(lambda: f" {mount} " in mounts.read_text() or daemon.poll() is not None, "the mount or its refusal")
    contents = {}
    with contextlib.suppress(OSError):
        # One chunk in 20 belongs on the three omitted nodes alone.
        for name in map(str, range(200 if daemon.poll() is None else 0)):
            contents[name] = write_file(mount / name, FILE_SIZE)

    def is_intact(name):
        with contextlib.suppress(OSError):
            return (cluster.mounts[0] / name).read_bytes() == contents[name]

    assert all(map_in_parallel(is_intact, contents))


@pytest.mark.cluster_options(archive_quiet_time="3s")
def test_adopted_file_keeps_its_name_after_removal_of_newest_link(cluster):
    path, link = cluster.mounts[0] / "file", cluster.mounts[0] / "link"
    create_backup(cluster)
    content = write_file(path, FILE_SIZE)
    os.link(path, link)
    link.unlink()
    wait_until(lambda: cluster.get_state(path)["archived"], "the policy's archive")
    destroy_metadata(cluster)
    report, _ = restore_backup(cluster)
    assert list(report) == ["/file"]
    assert path.read_bytes() == content
