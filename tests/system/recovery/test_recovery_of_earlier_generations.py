"""What an earlier generation of a file or a directory must not change for the later one."""

import os
import time

import pytest

from support.errors import get_errno
from support.files import KIB, write_file
from support.marks import requires_root
from support.recovery import (
    POSITION_DELAY,
    accept_metadata_disks,
    run_operator_command,
    save_metadata_disks,
    swap_metadata_disks,
)
from support.users import OTHER_USER
from support.waiting import wait_until

pytestmark = requires_root

SMALL_CLUSTER = {"shards": 1, "meta_threads": 1, "movers": 1, "mounts": 1}


def create_backup(cluster):
    run_operator_command(cluster, "backup", "create", cluster.scratch_directory / "backup")


def restore_backup(cluster):
    swap_metadata_disks(cluster)
    run_operator_command(cluster, "backup", "restore", cluster.scratch_directory / "backup")


@pytest.mark.cluster_options(**SMALL_CLUSTER, purge_delay="1h")
@pytest.mark.parametrize("has_reader", [False, True])
def test_descriptor_opened_after_a_restore_has_no_write_error(cluster, has_reader):
    path = cluster.mounts[0] / "file"
    write_file(path, 100 * KIB)
    create_backup(cluster)
    with open(path if has_reader else os.devnull, "rb"):
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), b"dropped", 100 * KIB)
        restore_backup(cluster)
        with open(path, "r+b", buffering=0) as file:
            file.write(b"new")
            assert get_errno(os.fsync, file) == 0


@pytest.mark.cluster_options(**SMALL_CLUSTER, purge_delay="1s")
@pytest.mark.parametrize("rolls_back", [False, True])
def test_file_with_purged_content_keeps_its_links_in_a_restore(cluster, rolls_back):
    path = cluster.mounts[0] / "file"
    cluster.create_released_file(path.name, 200 * KIB)
    os.link(path, path.with_name("link"))
    os.setxattr(path, "user.key", b"value")
    create_backup(cluster)
    if rolls_back:
        disks = save_metadata_disks(cluster, "disks")
        write_file(path.with_name("dropped"), 200 * KIB)
        time.sleep(POSITION_DELAY)
        accept_metadata_disks(cluster, disks)
    path.write_bytes(b"new")
    cluster.run_firn("hsm", "archive", "--wait", path)
    wait_until(lambda: sum(volume["live_bytes"] for volume in cluster.list_volumes()) < 4 * KIB, "the purge", 60)

    restore_backup(cluster)
    assert (path.read_bytes(), path.stat().st_nlink, os.listxattr(path)) == (b"new", 2, ["user.key"])


@pytest.mark.cluster_options(**SMALL_CLUSTER, purge_delay="1h")
@pytest.mark.parametrize("was_private", [False, True])
def test_listing_skips_an_earlier_private_directory(cluster, was_private):
    directory = cluster.mounts[0] / "directory"
    for mode in (0o700 if was_private else 0o755, 0o755):
        directory.mkdir(mode)
        directory.rmdir()
    cluster.run_firn("undelete", "--list", directory, user=OTHER_USER.uid, group=OTHER_USER.gid, extra_groups=[])
