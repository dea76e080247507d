"""What a restore does to waiting commands, and to the names of files that the policy has archived twice."""

import os

import pytest

from recovery.test_backup import create_backup, destroy_metadata, format_backup_command, restore_backup
from support.files import KIB, list_regular_files, write_file
from support.marks import requires_root
from support.recovery import swap_metadata_disks
from support.waiting import wait_until

FILE_SIZE = 30 * KIB

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1, purge_delay="1h")]


def is_archived(cluster, path):
    state = cluster.get_state(path)
    return state["archived"] and not state["dirty"]


def wait_until_archived(cluster, path):
    wait_until(lambda: is_archived(cluster, path), f"the policy's archive of {path}", 60)


def test_archive_command_does_not_succeed_for_a_request_that_a_restore_drops(cluster):
    path = cluster.mounts[0] / "file"
    write_file(path, FILE_SIZE)
    create_backup(cluster)
    mover = cluster.get_process("mover-0")
    cluster.kill(mover)
    command = cluster.spawn(cluster.binary_directory / "firn", "hsm", "archive", "--wait", path)
    wait_until(lambda: cluster.get_state(path)["action"] == "archive", "the archive request")
    swap_metadata_disks(cluster)

    cluster.run_firn(*format_backup_command(cluster, "restore"))
    cluster.start(mover)

    assert command.wait(60) != 0 or is_archived(cluster, path)


@pytest.mark.cluster_options(archive_quiet_time="1s")
def test_file_that_is_truncated_after_its_archive_is_adopted_under_its_name(cluster):
    path = cluster.mounts[0] / "file"
    create_backup(cluster)
    write_file(path, FILE_SIZE)
    wait_until_archived(cluster, path)
    os.truncate(path, FILE_SIZE // 2)
    wait_until_archived(cluster, path)
    destroy_metadata(cluster)

    restore_backup(cluster)

    assert list_regular_files(cluster.mounts[0]) == [path]


@pytest.mark.cluster_options(archive_quiet_time="1s", mounts=2)
def test_open_file_that_another_mount_has_moved_is_adopted_under_its_new_name(cluster):
    writer_mount, other_mount = cluster.mounts
    target = other_mount / "private" / "file"
    target.parent.mkdir(mode=0o700)
    create_backup(cluster)
    write_file(writer_mount / "file", FILE_SIZE)
    wait_until_archived(cluster, writer_mount / "file")
    with (writer_mount / "file").open("ab") as file:
        (other_mount / "file").rename(target)
        file.write(b"private")
    wait_until_archived(cluster, target)
    destroy_metadata(cluster)

    restore_backup(cluster)

    assert list_regular_files(other_mount) == [target]
