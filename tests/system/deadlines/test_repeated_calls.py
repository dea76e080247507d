"""A thread that repeats one call at intervals, which must not share the deadline of one path walk."""

import errno
import os
import time

import pytest

from support.errors import get_errno
from support.waiting import map_in_parallel

pytestmark = pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=1, movers=1)

POLL_INTERVALS = [8.7, 9, 9.5]
POLL_COUNT = 4


def test_polling_for_a_file_succeeds(cluster):
    def poll_file(interval):
        # The calls have equal arguments only if the path is not encoded again.
        path = bytes(cluster.mounts[0] / str(interval) / "done")
        os.mkdir(os.path.dirname(path))
        error_numbers = [get_errno(os.stat, path)]
        while len(error_numbers) < POLL_COUNT:
            time.sleep(interval)
            error_numbers.append(get_errno(os.stat, path))
        return error_numbers

    assert map_in_parallel(poll_file, POLL_INTERVALS) == [[errno.ENOENT] * POLL_COUNT] * len(POLL_INTERVALS)


def test_reopening_a_file_after_long_use_succeeds(cluster):
    """The close directly precedes the next open, so only the pause before the close is long."""
    path = bytes(cluster.mounts[0] / "file")
    os.mknod(path)
    for duration in (1.5, 26, 0):
        descriptor = os.open(path, os.O_RDONLY)
        time.sleep(duration)
        os.close(descriptor)
