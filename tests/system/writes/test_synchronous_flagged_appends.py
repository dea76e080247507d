"""A synchronous append that has timed out is not stored, unless a later fsync fails."""

import os
import time

import pytest

from support.errors import get_errno
from support.waiting import start_call

pytestmark = pytest.mark.cluster_options(shards=1, movers=1)

RECORD = b"r" * 500
# The kernel splits the record into two requests after the first size, and not after the second.
INITIAL_SIZES = (65500, 65536)


def create_file(path, size):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"h" * size)
    os.fsync(descriptor)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    return descriptor


def append_with_retries(descriptor):
    """Appends RECORD, and closes `descriptor`. Returns the errno of the fsync in between."""
    while get_errno(os.pwritev, descriptor, [RECORD], -1, os.RWF_APPEND | os.RWF_DSYNC) != 0:
        time.sleep(0.1)
    fsync_errno = get_errno(os.fsync, descriptor)
    os.close(descriptor)
    return fsync_errno


@pytest.mark.parametrize("outage_seconds", [1, 22])
def test_repeated_synchronous_append_is_stored_once_or_reported(cluster, outage_seconds):
    descriptors = {size: create_file(cluster.mounts[0] / str(size), size) for size in INITIAL_SIZES}
    with cluster.pause(*cluster.list_processes("data")):
        appends = {size: start_call(append_with_retries, descriptor) for size, descriptor in descriptors.items()}
        time.sleep(outage_seconds)
    confirmed_sizes = [size for size, append in appends.items() if append.result(60) == 0]
    record_counts = {size: (cluster.mounts[1] / str(size)).read_bytes().count(RECORD) for size in confirmed_sizes}
    assert record_counts == dict.fromkeys(confirmed_sizes, 1)
