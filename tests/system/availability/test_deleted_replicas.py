"""A metadata node restarts after the deletion of its replica of a shard (docs/reference/formats.md)."""

import time
from pathlib import Path

import pytest

from maintenance.test_membership import add_node, count_shards, wait_for_nodes
from support.files import create_directories
from support.waiting import wait_until

SHARD_COUNT = 4
HIGH_SEGMENT_LIMIT = 10_000
LOW_SEGMENT_LIMIT = 20
MAX_SPARE_COUNT = 6


def restart_with_segment_limit(cluster, segment_limit):
    cluster.stop_all()
    path = cluster.directory / "firn.toml"
    lines = [line for line in path.read_text().splitlines() if not line.startswith("wal_segment_")]
    path.write_text("\n".join(['wal_segment_size = "4KiB"', f"wal_segment_limit = {segment_limit}", *lines, ""]))
    cluster.start_all()


@pytest.mark.cluster_options(shards=SHARD_COUNT)
@pytest.mark.parametrize("removes_segments", [False, True])
def test_deleted_replica_does_not_return(cluster, removes_segments):
    restart_with_segment_limit(cluster, HIGH_SEGMENT_LIMIT)
    directories = create_directories(cluster.mounts[0], SHARD_COUNT)
    log_directories = [Path(node.data_dir) / "wal" for node in cluster.list_processes("meta")]

    def append_records(round_count):
        for directory in directories * round_count:
            (directory / "file").write_bytes(b"x" * 500)

    def count_stores():
        return len(list(cluster.directory.glob("data/meta-*/shard-*")))

    def count_deletions():
        return sum(path.read_text().count("deleting this node's replica") for path in cluster.directory.glob("log/*"))

    def have_logs_shrunk():
        append_records(1)
        return all(len(list(path.iterdir())) <= LOW_SEGMENT_LIMIT + MAX_SPARE_COUNT for path in log_directories)

    append_records(60)
    add_node(cluster, "meta")
    wait_for_nodes(cluster, lambda nodes: count_shards(nodes, "shards") == [3, 3, 3, 3], "balanced replicas")
    wait_until(lambda: count_stores() == 3 * (SHARD_COUNT + 1), "the deletion of the moved replicas")
    append_records(10)
    if removes_segments:
        restart_with_segment_limit(cluster, LOW_SEGMENT_LIMIT)
        wait_until(have_logs_shrunk, "the removal of surplus segments", 60, interval=0.5)
    deletion_count = count_deletions()

    cluster.restart_all()
    time.sleep(3)  # A node asks each second whether a former replica is still needed.

    assert count_deletions() == deletion_count
    cluster.assert_fsck_passes()
