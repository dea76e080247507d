"""EAGAIN is documented only for a shard that cannot serve its backlog within about 8 s."""

import collections
import errno
import os

import pytest

from support.errors import get_errno
from support.files import create_directories
from support.marks import reproduces_open_bug
from support.waiting import map_in_parallel

THREAD_COUNT = 1000


@pytest.mark.load
@reproduces_open_bug("many renames between directories queue for the mount's rename lock, and then give EAGAIN")
def test_many_concurrent_renames_between_directories_succeed(cluster, disk_faults):
    source, target = create_directories(cluster.mounts[0], 2)
    names = [str(index) for index in range(THREAD_COUNT)]
    map_in_parallel(lambda name: (source / name).touch(), names)

    with disk_faults.inject("slow_sync", 10, *cluster.list_processes("meta")):
        results = map_in_parallel(lambda name: get_errno(os.rename, source / name, target / name), names, THREAD_COUNT)

    assert not collections.Counter(errno.errorcode[result] for result in results if result)
