"""Chunks that take space on the data disks, but that the usage of the fast tier does not count."""

import json

import pytest

from support.files import MIB, assert_same_bytes, make_content, write_file
from support.marks import requires_root
from support.small_disks import get_available_bytes, move_to_small_disks
from support.waiting import wait_until

pytestmark = requires_root

DISK_SIZE = 128 * MIB
CAPACITY = DISK_SIZE * 7 // 8


@pytest.fixture
def small_cluster(cluster):
    move_to_small_disks(cluster, cluster.list_processes("data"), DISK_SIZE)
    return cluster


def get_chunk_bytes(cluster):
    """The mean over the three data nodes."""
    return cluster.get_status()["data"]["bytes_used"] // 3


@pytest.mark.cluster_options(archive_quiet_time="1s", archive_seek_time="50ms")
def test_policy_frees_disks_that_overwritten_bytes_have_filled(small_cluster):
    for index in range(CAPACITY // (4 * MIB)):
        path = small_cluster.mounts[0] / f"file{index}"
        write_file(path, 4 * MIB)
        with path.open("r+b") as file:
            file.write(make_content(index, 7 * MIB // 4))
        small_cluster.run_firn("hsm", "archive", "--wait", path)


@pytest.mark.cluster_options(archive_bandwidth="40MiB", archive_seek_time="50ms")
def test_restore_of_a_large_file_survives_its_mover(small_cluster):
    mount = small_cluster.mounts[0]
    content = small_cluster.create_released_file("file", 90 * MIB)
    wait_until(lambda: get_chunk_bytes(small_cluster) == 0, "removal of the chunks")
    reader = small_cluster.start_blocked_reader(mount / "file")
    request = wait_until(
        lambda: (
            (entry := json.loads(small_cluster.run_firn("hsm", "queue", "--json", mount).stdout))["mover"] and entry
        ),
        "a claim",
    )
    mover = small_cluster.get_process(request["mover"])
    wait_until(lambda: get_chunk_bytes(small_cluster) >= 56 * MIB, "over half of the restore")
    small_cluster.kill(mover)
    assert_same_bytes(reader.result(timeout=80), content)


def test_reader_waits_until_released_files_are_freed(small_cluster):
    mount = small_cluster.mounts[0]
    content = small_cluster.create_released_file("file", 64 * MIB)
    wait_until(lambda: get_chunk_bytes(small_cluster) == 0, "removal of the chunks")
    node = small_cluster.get_process("data-0")
    wait_until(lambda: get_available_bytes(node) > CAPACITY, "removal of the segments")
    for index in range(6):
        write_file(mount / f"other{index}", 10 * MIB)
    small_cluster.run_firn("hsm", "archive", "-r", "--wait", mount)
    assert_same_bytes((mount / "file").read_bytes(), content)
