"""Parallel writers while the disks of the data nodes have a high latency."""

from support.errors import get_errno
from support.files import MIB, write_file
from support.waiting import map_in_parallel


def test_parallel_writers_succeed_with_slow_syncs(cluster, disk_faults):
    paths = [cluster.mounts[0] / f"file{index}" for index in range(24)]
    with disk_faults.inject("slow_sync", 1600, *cluster.list_processes("data")):
        error_numbers = map_in_parallel(lambda path: get_errno(write_file, path, 4 * MIB), paths)
    assert error_numbers == [0] * len(paths)
