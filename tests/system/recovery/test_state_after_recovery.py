"""Retentions and change logs that must end after a recovery."""

import shutil
import time

import pytest

from support.cluster import COLLECTION_TIMEOUT
from support.commands import read_json_lines
from support.files import KIB, create_directories, create_tree, write_file
from support.marks import reproduces_open_bug
from support.partial_outage import create_directory_on_shard
from support.recovery import POSITION_DELAY, accept_metadata_disks, save_metadata_disks
from support.stored_cluster import restore_stored_backup, run_backup_command
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(shards=2)

PURGE_DELAY = 80


@pytest.mark.timeout(400)
@pytest.mark.cluster_options(purge_delay=f"{PURGE_DELAY}s")
@reproduces_open_bug("long after a recovery, a data node with a new disk retains chunks for purge_delay", is_slow=True)
def test_rebuilt_node_does_not_repeat_an_ended_retention(cluster):
    def get_chunk_counts():
        return [node["chunk_count"] for node in cluster.get_status()["nodes"] if node["role"] == "data"]

    mount, file_count = cluster.mounts[0], 12
    create_tree([mount], "files", file_count, 100 * KIB)
    cluster.run_firn("hsm", "archive", "-r", "--wait", mount)
    run_backup_command(cluster, "create")
    restore_stored_backup(cluster)
    time.sleep(PURGE_DELAY + 12)
    write_file(mount / "inline", 1)  # A change makes each node store the end of its retention.
    time.sleep(POSITION_DELAY)
    cluster.kill(node := cluster.get_process("data-0"))
    cluster.wipe(node)
    cluster.start(node)
    wait_until(lambda: get_chunk_counts() == [file_count] * 3, "the repair of data-0")

    cluster.run_firn("hsm", "release", "-r", mount / "files")

    wait_until(lambda: not any(get_chunk_counts()), "the removal of all chunks", COLLECTION_TIMEOUT, 1)


@pytest.mark.cluster_options(meta_nodes=4)
@reproduces_open_bug("after a rollback to before the first consumer, the other shards log changes for nobody")
def test_change_log_ends_when_a_rollback_removes_its_only_consumer(cluster):
    def is_log_empty():
        return not any(s["change_log_bytes"] or s["has_change_log_gap"] for s in cluster.get_status()["shards"])

    mount = cluster.mounts[0]
    directory = create_directory_on_shard(mount, mount / "directory", 2)
    snapshot = save_metadata_disks(cluster, "snapshot")
    cluster.run_firn("changelog", "register", "nightly", mount)
    write_file(directory / "file", 1)
    time.sleep(POSITION_DELAY)
    # Shard 2 keeps its state through this node, which has no replica of shard 1.
    shutil.rmtree(snapshot / "meta-3")
    (save_metadata_disks(cluster, "current") / "meta-3").rename(snapshot / "meta-3")
    accept_metadata_disks(cluster, snapshot)
    assert read_json_lines(cluster, "changelog", "list", mount) == []

    create_directories(directory, 100)
    time.sleep(POSITION_DELAY)

    wait_until(is_log_empty, "an empty change log on both shards", 25, 1)
