"""A restore finds the bytes that a compaction has moved, never other ones, and reads the copies that exist."""

import os
import time

import pytest

from recovery.test_backup import create_backup, format_backup_command, restore_backup
from recovery.test_restored_content import RECORD_SIZE, restore_on_empty_disks
from support.files import KIB, assert_same_bytes, make_content
from support.marks import requires_root
from support.recovery import (
    POSITION_DELAY,
    accept_metadata_disks,
    read_cluster_status,
    save_metadata_disks,
    swap_metadata_disks,
)
from support.waiting import start_blocking_call, wait_until

COMPACTED_RECORD_COUNT = 64  # The last of these appends starts a compaction.

pytestmark = [
    requires_root,
    pytest.mark.timeout(180),
    pytest.mark.cluster_options(mounts=1, shards=1, purge_delay="1h"),
]


def write_records(file, record_count, seed):
    for index in range(record_count):
        file.write(make_content(f"{seed} {index}", RECORD_SIZE))
        os.fsync(file.fileno())


def append_records(path, record_count, seed):
    with path.open("ab", buffering=0) as file:
        write_records(file, record_count, seed)
    return path.read_bytes()


def wait_for_compaction(cluster):
    """Returns once the data nodes have deleted the earlier chunks of the only file."""

    def is_compacted():
        nodes = [node for node in read_cluster_status(cluster)["nodes"] if node["role"] == "data"]
        return all(node["chunk_count"] == 1 for node in nodes)

    wait_until(is_compacted, "the compaction", 60)


def append_until_compacted(cluster, path, seed):
    content = append_records(path, COMPACTED_RECORD_COUNT, seed)
    wait_for_compaction(cluster)
    return content


def test_each_backup_of_a_log_is_restored_after_repeated_compactions(cluster):
    path = cluster.mounts[0] / "log"
    contents = [append_records(path, 20, "start")]
    create_backup(cluster)
    contents.append(append_until_compacted(cluster, path, "first"))
    create_backup(cluster)
    append_until_compacted(cluster, path, "second")

    for number, content in enumerate(contents, 1):
        restore_on_empty_disks(cluster, "--number", number)
        assert_same_bytes(path.read_bytes(), content, path.name)
        # The next restore must not take these bytes, which have the offsets of the next backup's.
        append_records(path, COMPACTED_RECORD_COUNT, f"after restore {number}")
        time.sleep(POSITION_DELAY)
    cluster.assert_fsck_passes()


def test_accepted_rollback_keeps_a_file_that_was_only_appended_to(cluster):
    path = cluster.mounts[0] / "log"
    content = append_records(path, 20, "start")
    snapshot = save_metadata_disks(cluster, "old")
    append_until_compacted(cluster, path, "later")

    assert path.name not in accept_metadata_disks(cluster, snapshot)

    assert_same_bytes(path.read_bytes(), content, path.name)
    cluster.assert_fsck_passes()


def test_file_whose_hole_was_filled_is_as_in_the_backup(cluster):
    path = cluster.mounts[0] / "preallocated"
    start = append_records(path, 20, "start")
    os.truncate(path, len(start) + COMPACTED_RECORD_COUNT * RECORD_SIZE)
    content = path.read_bytes()
    create_backup(cluster)
    with path.open("r+b", buffering=0) as file:
        file.seek(len(start))
        write_records(file, COMPACTED_RECORD_COUNT, "later")
    wait_for_compaction(cluster)

    restore_on_empty_disks(cluster)

    assert_same_bytes(path.read_bytes(), content, path.name)


@pytest.mark.parametrize("change", ["overwrite", "truncate"])
def test_compacted_copy_of_changed_bytes_is_not_taken_for_those_of_the_backup(cluster, change):
    path = cluster.mounts[0] / "log"
    append_records(path, 20, "start")
    create_backup(cluster)
    with path.open("r+b") as file:
        file.write(b"changed") if change == "overwrite" else file.truncate(15 * RECORD_SIZE)
    append_until_compacted(cluster, path, "later")
    swap_metadata_disks(cluster)

    _, totals = restore_backup(cluster)

    assert totals["lost"] == 1


def test_rest_of_a_restored_copy_chunk_is_freed(cluster):
    path = cluster.mounts[0] / "log"
    content = append_records(path, 2, "start")
    create_backup(cluster)
    append_until_compacted(cluster, path, "later")
    cluster.stop_all()
    cluster.start_all(purge_delay="1s")

    restore_on_empty_disks(cluster)

    limit = len(cluster.list_processes("data")) * (len(content) + 10 * RECORD_SIZE)
    wait_until(lambda: cluster.get_status()["data"]["bytes_used"] <= limit, "the reclamation", 60)
    assert_same_bytes(path.read_bytes(), content, path.name)


@pytest.mark.cluster_options(archive_mount_latency="2s")
def test_read_of_an_adopted_file_waits_for_the_node_with_its_only_copy(cluster):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, 200 * KIB)
    (cluster.scratch_directory / "backup").mkdir()
    wiped_node, intact_node = cluster.list_processes("archive")
    cluster.kill(wiped_node, *cluster.list_processes("mount"))
    cluster.wipe(wiped_node)
    swap_metadata_disks(cluster)
    cluster.start(wiped_node)
    cluster.run_firn(*format_backup_command(cluster, "restore"))

    # The wiped node cannot rebuild its copy meanwhile, and is the only one that movers can ask.
    cluster.kill(intact_node)
    cluster.start(cluster.get_process("mount-0"))
    read = start_blocking_call(path.read_bytes)
    time.sleep(5)
    cluster.start(intact_node)

    assert_same_bytes(read.result(60), content, path.name)
