"""A lock ends with the last close, and a request that has failed leaves the locks as they were."""

import ctypes
import errno
import fcntl
import os
import signal
import struct
import threading
import time

import pytest

from support.errors import get_errno
from support.files import KIB, MIB, write_file
from support.waiting import map_in_parallel, start_blocking_call, start_call, wait_until

FLOCK_FORMAT = "hhqqi4x"
LIBC = ctypes.CDLL(None, use_errno=True)

pytestmark = pytest.mark.cluster_options(shards=1, meta_nodes=3)


def try_flock(file, operation=fcntl.LOCK_EX):
    return get_errno(fcntl.flock, file, operation | fcntl.LOCK_NB) == 0


def get_leader(cluster):
    return cluster.get_process(wait_until(lambda: cluster.get_status()["shards"][0]["leader"], "a leader"))


@pytest.mark.parametrize("mount_index", [0, 1], ids=["same_mount", "other_mount"])
def test_lock_ends_at_close_although_read_ahead_is_running(cluster, mount_index):
    write_file(cluster.mounts[1] / "file", MIB)
    with (cluster.mounts[mount_index] / "file").open("rb") as contender:
        holder = os.open(cluster.mounts[0] / "file", os.O_RDONLY)
        fcntl.flock(holder, fcntl.LOCK_SH)
        with cluster.pause(*cluster.list_processes("data")):
            os.posix_fadvise(holder, 0, 256 * KIB, os.POSIX_FADV_WILLNEED)
            os.close(holder)
            request = start_blocking_call(try_flock, contender)
            time.sleep(0.5)
        assert request.result(30)


def test_locks_end_at_close_during_a_failover(cluster):
    def hand_over_file(index):
        time.sleep(index / 10)
        os.close(holders[index])
        failover.result(30)  # The other mount now knows the new leader, while an unlock may be with the paused one.
        with (cluster.mounts[1] / str(index)).open("rb") as contender:
            return try_flock(contender)

    for index in range(10):
        os.mknod(cluster.mounts[0] / str(index))
    holders = [os.open(cluster.mounts[0] / str(index), os.O_RDONLY) for index in range(10)]
    assert all(map(try_flock, holders))
    (cluster.mounts[1] / "before").mkdir()
    with cluster.pause(get_leader(cluster)):
        failover = start_call(os.mkdir, cluster.mounts[1] / "during")
        assert map_in_parallel(hand_over_file, range(10)) == [True] * 10


def call_with_interrupt(cluster, function, *arguments):
    """Returns the errno of a C function that gets SIGINT while no metadata node answers. Python would repeat it."""
    previous_handler = signal.signal(signal.SIGINT, lambda *_: None)
    timer = threading.Timer(0.3, signal.pthread_kill, [threading.get_ident(), signal.SIGINT])
    try:
        with cluster.pause(*cluster.list_processes("meta")):
            timer.start()
            return ctypes.get_errno() if function(*arguments) != 0 else 0
    finally:
        timer.join()
        signal.signal(signal.SIGINT, previous_handler)


def get_lock_types(file):
    """Returns what F_OFD_GETLK reports for each of the first three bytes."""
    requests = (struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, 0, offset, 1, 0) for offset in range(3))
    return [struct.unpack(FLOCK_FORMAT, fcntl.fcntl(file, fcntl.F_OFD_GETLK, request))[0] for request in requests]


def test_interrupted_flock_takes_no_lock(cluster):
    with (cluster.mounts[0] / "file").open("wb") as file, (cluster.mounts[1] / "file").open("rb") as other:
        assert call_with_interrupt(cluster, LIBC.flock, file.fileno(), fcntl.LOCK_EX) == errno.EINTR
        get_lock_types(file)  # It follows the mount's earlier changes.
        assert try_flock(other)


@pytest.mark.parametrize(
    ("lock_type", "expected_errno", "expected_types"),
    [
        (fcntl.F_WRLCK, errno.EINTR, [fcntl.F_UNLCK, fcntl.F_RDLCK, fcntl.F_UNLCK]),
        (fcntl.F_UNLCK, 0, [fcntl.F_UNLCK] * 3),
    ],
    ids=["upgrade", "unlock"],
)
def test_ranges_match_the_result_of_an_interrupted_request(cluster, lock_type, expected_errno, expected_types):
    with (cluster.mounts[0] / "file").open("w+b") as file:
        fcntl.lockf(file, fcntl.LOCK_SH, 1, 1)
        request = ctypes.create_string_buffer(struct.pack(FLOCK_FORMAT, lock_type, 0, 0, 3, 0))
        assert call_with_interrupt(cluster, LIBC.fcntl, file.fileno(), fcntl.F_SETLKW, request) == expected_errno
        assert get_lock_types(file) == expected_types
