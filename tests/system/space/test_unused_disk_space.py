"""Space on the data disks that no file uses is freed, or makes the policy release files."""

import subprocess

import pytest

from support.cluster import COLLECTION_TIMEOUT
from support.files import KIB, MIB, write_file
from support.marks import requires_root
from support.small_disks import move_to_small_disks
from support.waiting import wait_until

CHUNK_SIZE = 4 * MIB


@requires_root
@pytest.mark.cluster_options(archive_quiet_time="1s", archive_seek_time="50ms")
def test_policy_frees_disks_that_deleted_small_files_have_filled(cluster):
    move_to_small_disks(cluster, cluster.list_processes("data"), 128 * MIB)
    for index in range(600):
        path = cluster.mounts[0] / f"file{index}"
        write_file(path, 256 * KIB)
        if index % 5 < 2:
            path.unlink()


def test_restore_of_a_punched_file_keeps_only_its_data(cluster):
    path = cluster.mounts[0] / "file"
    cluster.create_released_file(path.name, 8 * CHUNK_SIZE)
    for offset in range(4 * KIB, 8 * CHUNK_SIZE, CHUNK_SIZE):
        subprocess.run(["fallocate", "-p", "-o", str(offset), "-l", str(CHUNK_SIZE - 4 * KIB), path], check=True)
    cluster.run_firn("hsm", "restore", "--wait", path)
    wait_until(
        lambda: cluster.get_status()["data"]["bytes_used"] < CHUNK_SIZE,
        "removal of the unused bytes",
        COLLECTION_TIMEOUT,
        interval=1,
    )
