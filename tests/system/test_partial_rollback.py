"""Names that span two shards, of which `firn accept-history` rolls back only one."""

import shutil
import time
from pathlib import Path

import pytest

from support.files import create_directories, write_file
from support.marks import expect_failure, requires_root
from support.recovery import POSITION_DELAY, run_operator_command

pytestmark = [
    requires_root,
    pytest.mark.cluster_options(shards=2, meta_nodes=4, meta_threads=1, movers=1, mounts=1, purge_delay="1h"),
]

SECOND_SHARD_NODES = ("meta-1", "meta-2", "meta-3")


def create_directory_on_each_shard(cluster):
    directories = {path.stat().st_ino >> 48: path for path in create_directories(cluster.mounts[0], 8)}
    return directories[1], directories[2]


def roll_back_second_shard(cluster, change_names):
    """Calls `change_names`, and gives up its effect on shard 2. Shard 1 keeps its part on meta-0."""
    cluster.stop_all()
    nodes = [cluster.get_process(name) for name in SECOND_SHARD_NODES]
    snapshots = [Path(shutil.copytree(node.data_dir, cluster.scratch_directory / node.name)) for node in nodes]
    cluster.start_all()
    change_names()
    time.sleep(POSITION_DELAY)
    cluster.stop_all()
    for node, snapshot in zip(nodes, snapshots, strict=True):
        cluster.roll_back(node, snapshot)
    assert "shard 2 is halted" in cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False).stderr
    run_operator_command(cluster, "accept-history")
    cluster.start_all()


@pytest.mark.parametrize(
    "spans_shards",
    [False, pytest.param(True, marks=expect_failure("a partial rollback leaves two names with a link count of 1"))],
)
def test_removing_a_revived_name_keeps_the_renamed_file(cluster, spans_shards):
    first, second = create_directory_on_each_shard(cluster)
    source = second / "source"
    target = (first if spans_shards else second) / "target"
    content = write_file(source, 100_000)
    roll_back_second_shard(cluster, lambda: source.rename(target))

    *duplicates, kept_path = (path for path in (source, target) if path.exists())
    for path in duplicates:
        path.unlink()
    assert cluster.get_status()["files"] == 1
    cluster.run_firn("fsck", cluster.mounts[0])
    assert kept_path.read_bytes() == content


@expect_failure("a name whose inode was rolled back gives EAGAIN permanently", raises=BlockingIOError)
def test_name_of_a_rolled_back_file_can_be_removed(cluster):
    first, second = create_directory_on_each_shard(cluster)

    def create_and_move_file():
        (second / "file").touch()
        (second / "file").rename(first / "file")

    roll_back_second_shard(cluster, create_and_move_file)
    (first / "file").unlink(missing_ok=True)
    first.rmdir()
