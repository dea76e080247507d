"""A corrupt table file of a shard's store never turns into absent records."""

import contextlib
import itertools
import subprocess
from pathlib import Path

import pytest

from support.disk_faults import flip_bit
from support.files import KIB, MIB, assert_tree_content, create_tree
from support.recovery import read_cluster_status
from support.waiting import wait_until

# The content of such a file is stored in the shard.
FILE_SIZE = 8 * KIB
FILE_COUNT = 11_000
FULL_TABLE_FILE_SIZE = 31 * MIB

# A scrub would find the corruption before the scans under test do.
pytestmark = pytest.mark.cluster_options(shards=1, meta_nodes=3, leader_balancing_delay="1s", meta_scrub_interval="0s")


def find_extent_table(node):
    """Returns the second table file of the extents, which a scan steps into and no seek at the start reads."""
    with contextlib.suppress(FileNotFoundError):
        pairs = itertools.pairwise(sorted(Path(node.data_dir).glob("shard-1/*.sst")))
        return next((second for first, second in pairs if first.stat().st_size > FULL_TABLE_FILE_SIZE), None)
    return None


def wait_until_leading(cluster, node):
    wait_until(lambda: cluster.get_status()["shards"][0]["leader"] == node.name, f"leadership of {node.name}")


@pytest.fixture
def paths(cluster):
    """The files of a shard whose leader, meta-0, has a flipped bit in the first block of a table file."""
    if "librocksdb" in subprocess.check_output(["ldd", cluster.binary_directory / "firn"], text=True):
        pytest.skip("a scan of the shared RocksDB can miss a read error")
    paths = create_tree(cluster.mounts, "tree", FILE_COUNT, FILE_SIZE)
    node = cluster.get_process("meta-0")
    wait_until(lambda: find_extent_table(node), "a compaction")
    cluster.kill(node)
    flip_bit(find_extent_table(node), 100)
    cluster.expected_aborts.add(node.name)
    cluster.start(node)
    wait_until_leading(cluster, node)
    return paths


def test_backup_from_corrupt_leader_is_complete(cluster, paths):
    directory = cluster.scratch_directory / "backup"
    cluster.run_firn("backup", "create", "--config", cluster.directory / "firn.toml", directory)
    assert sum(path.stat().st_size for path in directory.rglob("*") if path.is_file()) > FILE_COUNT * FILE_SIZE
    assert "checksum mismatch" in cluster.read_logs()["meta-0"]
    assert_tree_content(cluster.mounts[1], paths[::20], FILE_SIZE)

    # The next start replaces the store.
    node = wait_until(lambda: (process := cluster.get_process("meta-0")).pid is None and process, "exit of meta-0")
    cluster.start(node)
    wait_until_leading(cluster, node)
    assert "shard-1 is corrupt, and is rebuilt" in cluster.read_logs()["meta-0"]
    assert_tree_content(cluster.mounts[1], paths[1::20], FILE_SIZE)


def test_corrupt_leader_sends_no_checkpoint(cluster, paths):
    follower = cluster.get_process("meta-2")
    cluster.kill(follower)
    cluster.wipe(follower)
    cluster.start(follower)

    def has_transfer_ended():
        logs = cluster.read_logs()
        return "checksum mismatch" in logs["meta-0"] or "shard 1: installed" in logs["meta-2"]

    wait_until(has_transfer_ended, "the end of the checkpoint transfer")
    assert "shard 1: installed" not in cluster.read_logs()["meta-2"]

    node = wait_until(lambda: (process := cluster.get_process("meta-0")).pid is None and process, "exit of meta-0")
    cluster.wipe(node)
    cluster.start(node)

    def are_replicas_current():
        """Two of three replicas are empty, so a mount cannot answer until one has its checkpoint."""
        return all(replica.get("current") for replica in read_cluster_status(cluster)["shards"][0]["replicas"])

    wait_until(are_replicas_current, "current replicas")
    cluster.kill(cluster.get_process("meta-1"))
    assert_tree_content(cluster.mounts[1], paths[::20], FILE_SIZE)
