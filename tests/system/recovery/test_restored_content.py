"""A restore returns the content that journal/backup.md gives for each file, also after Firn rewrote or moved it."""

import os
import time

import pytest

from recovery.test_backup import create_backup, restore_backup
from support.archive_nodes import add_archive_node, run_node_command
from support.files import KIB, MIB, assert_same_bytes, list_regular_files, make_content, write_file
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.recovery import POSITION_DELAY, read_cluster_status, swap_metadata_disks, wait_for_chunk_bytes
from support.waiting import call_within, wait_until

SIZE = 200 * KIB
RECORD_SIZE = 9000
# A mount starts to rewrite a file after 1 s, and the data nodes then remove its earlier chunks.
COMPACTION_DELAY = 6

pytestmark = [
    requires_root,
    pytest.mark.timeout(180),
    pytest.mark.cluster_options(mounts=1, shards=1, purge_delay="1h"),
]


def restore_on_empty_disks(cluster, *arguments):
    cluster.kill(*cluster.list_processes("mount"))
    swap_metadata_disks(cluster)
    restore_backup(cluster, *arguments)


def append_records(path, record_count):
    with path.open("ab", buffering=0) as file:
        for index in range(record_count):
            file.write(make_content(index, RECORD_SIZE))
            os.fsync(file.fileno())


def test_read_after_the_restore_of_the_wrong_backup_does_not_revert_an_imported_file(cluster):
    path = cluster.mounts[0] / "file"
    run_import(cluster, format_manifest(write_volumes(cluster, {path.name: b"imported"}, node_indexes=(0,))))
    for seed in ("first", "second"):
        content = write_file(path, SIZE, seed=seed)
        create_backup(cluster)
    wait_for_chunk_bytes(cluster, SIZE)
    restore_on_empty_disks(cluster, "--number", 1)
    assert [file.read_bytes() for file in list_regular_files(cluster.mounts[0])] == [b"imported"]
    cluster.run_firn("hsm", "restore", "-r", "--wait", cluster.mounts[0])
    cluster.wait_until_idle()

    restore_on_empty_disks(cluster, "--number", 2)

    assert_same_bytes(path.read_bytes(), content, path.name)


def test_file_that_was_only_appended_to_is_as_in_the_backup(cluster):
    path = cluster.mounts[0] / "log"
    append_records(path, 20)
    content = path.read_bytes()
    create_backup(cluster)
    append_records(path, 300)
    time.sleep(COMPACTION_DELAY)

    restore_on_empty_disks(cluster)

    assert_same_bytes(path.read_bytes(), content, path.name)


def test_undeleted_file_is_readable_after_the_replacement_of_its_archive_nodes(cluster):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, SIZE)
    path.unlink()
    create_backup(cluster)
    old_nodes = cluster.list_processes("archive")
    for _ in old_nodes:
        add_archive_node(cluster)
    for node in old_nodes:
        run_node_command(cluster, "drain", node.name, "--wait")
        cluster.kill(node)
        run_node_command(cluster, "remove", node.name)
    cluster.run_firn("undelete", path)
    time.sleep(POSITION_DELAY)

    restore_on_empty_disks(cluster)

    assert_same_bytes(call_within(60, path.read_bytes), content, path.name)


def test_file_that_was_overwritten_just_before_the_backup_is_as_in_the_backup(cluster):
    path = cluster.mounts[0] / "file"
    write_file(path, 32 * MIB)
    with path.open("r+b") as file:
        for offset in range(0, 32 * MIB, MIB):
            file.seek(offset)
            file.write(bytes(900 * KIB))
    create_backup(cluster)
    content = path.read_bytes()
    time.sleep(COMPACTION_DELAY)

    restore_on_empty_disks(cluster)

    assert_same_bytes(path.read_bytes(), content, path.name)


@pytest.mark.cluster_options(purge_delay="1s")
def test_copy_that_only_one_node_had_purged_is_rebuilt(cluster):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, SIZE)
    create_backup(cluster)
    late_node = cluster.get_process("archive-1")
    cluster.kill(late_node)
    path.unlink()

    def count_copies(node_name):
        status = read_cluster_status(cluster)
        return next(node for node in status["nodes"] if node["name"] == node_name)["copy_count"]

    wait_until(lambda: count_copies("archive-0") == 0, "the purge", 60)
    cluster.kill(*cluster.list_processes("mount"))
    swap_metadata_disks(cluster)
    cluster.start(late_node)
    restore_backup(cluster)

    assert_same_bytes(call_within(60, path.read_bytes), content, path.name)
    cluster.run_firn("hsm", "archive", "--wait", path)
    wait_until(lambda: count_copies("archive-0") > 0, "the second copy", 20)
