"""Locks whose owner is an open file description, and unlocks that commit buffered writes."""

import ctypes
import errno
import fcntl
import mmap
import os
import struct
import time
from concurrent import futures

import pytest

from support.errors import get_errno
from support.files import KIB, MIB, write_file
from support.marks import requires_root
from support.waiting import start_call, wait_until

FLOCK_FORMAT = "hhqqi4x"
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p
LIBC.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
LIBC.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]

pytestmark = pytest.mark.cluster_options(shards=1)


def parametrize_with_control(name):
    """Runs a test with the parameter `name` set to False, and to True, which adds the trigger."""
    return pytest.mark.parametrize(name, [False, True], ids=["control", name])


def lock_byte(file, lock_type, offset, command=fcntl.F_OFD_SETLK):
    """Returns the l_type of the reply."""
    reply = fcntl.fcntl(file, command, struct.pack(FLOCK_FORMAT, lock_type, 0, offset, 1, 0))
    return struct.unpack(FLOCK_FORMAT, reply)[0]


def is_byte_unlocked(file, offset):
    return lock_byte(file, fcntl.F_WRLCK, offset, fcntl.F_OFD_GETLK) == fcntl.F_UNLCK


@pytest.fixture
def paths(cluster):
    """One file on both mounts. The first has not cached its content."""
    write_file(cluster.mounts[1] / "file", MIB)
    return [mount / "file" for mount in cluster.mounts[:2]]


@parametrize_with_control("closes_with_lock")
def test_new_description_inherits_no_lock(cluster, paths, closes_with_lock):
    successors = []
    with paths[1].open("rb") as observer:
        holder = os.open(paths[0], os.O_RDONLY)
        lock_byte(holder, fcntl.F_RDLCK, 0)
        if not closes_with_lock:
            lock_byte(holder, fcntl.F_UNLCK, 0)
        try:
            with cluster.pause(*cluster.list_processes("data")):
                os.posix_fadvise(holder, 0, 256 * KIB, os.POSIX_FADV_WILLNEED)
                os.close(holder)
                # The lock owner is derived from the address of the kernel's struct file, which one of these reuses.
                successors.extend(os.open(paths[0], os.O_RDONLY) for _ in range(8))
                for successor in successors:
                    lock_byte(successor, fcntl.F_RDLCK, 100)
            wait_until(lambda: is_byte_unlocked(observer, 0), "the end of the lock on byte 0", 5)
        finally:
            for successor in successors:
                os.close(successor)


@parametrize_with_control("closes_with_lock")
def test_query_on_another_mount_reports_no_lock_after_the_last_close(paths, closes_with_lock):
    with paths[1].open("rb") as observer:
        for _ in range(20):
            holder = os.open(paths[0], os.O_RDONLY)
            lock_byte(holder, fcntl.F_RDLCK, 0)
            if not closes_with_lock:
                lock_byte(holder, fcntl.F_UNLCK, 0)
            os.close(holder)
            assert is_byte_unlocked(observer, 0)


@parametrize_with_control("unmaps_with_lock")
def test_lock_ends_at_the_last_munmap(cluster, paths, unmaps_with_lock):
    with paths[0].open("rb") as contender:
        holder = os.open(paths[0], os.O_RDONLY)
        fcntl.flock(holder, fcntl.LOCK_SH)
        address = LIBC.mmap(None, MIB, mmap.PROT_READ, mmap.MAP_PRIVATE, holder, 0)
        if not unmaps_with_lock:
            fcntl.flock(holder, fcntl.LOCK_UN)
        os.close(holder)
        time.sleep(0.5)  # The mount expects the last close for 100 ms.
        with cluster.pause(*cluster.list_processes("data")):
            assert LIBC.madvise(ctypes.c_void_p(address), ctypes.c_size_t(256 * KIB), mmap.MADV_WILLNEED) == 0
            assert LIBC.munmap(address, MIB) == 0
            request = start_call(get_errno, fcntl.flock, contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
            time.sleep(0.5)
        assert request.result(30) == 0


@parametrize_with_control("uses_second_description")
def test_disjoint_locks_on_a_mapped_file_do_not_deadlock(paths, uses_second_description):
    holders = [os.open(path, os.O_RDWR) for path in paths]
    requesters = [os.open(path, os.O_RDWR) for path in paths] if uses_second_description else holders
    for index, holder in enumerate(holders):
        lock_byte(holder, fcntl.F_WRLCK, index)
    mappings = [mmap.mmap(holder, 4 * KIB) for holder in holders]
    assert mappings[0][0] == mappings[1][0]
    requests = [
        start_call(get_errno, lock_byte, requester, fcntl.F_WRLCK, 10 + index, fcntl.F_OFD_SETLKW)
        for index, requester in enumerate(requesters)
    ]
    pending_requests = futures.wait(requests, 5 if uses_second_description else 30).not_done
    for holder in holders:
        fcntl.fcntl(holder, fcntl.F_OFD_SETLK, struct.pack(FLOCK_FORMAT, fcntl.F_UNLCK, 0, 0, 0, 0))
    for request in futures.as_completed(requests, 30):
        index = requests.index(request)
        lock_byte(requesters[index], fcntl.F_UNLCK, 10 + index)
        assert request.result() in (0, errno.ENOLCK)
    for mapping in mappings:
        mapping.close()
    for descriptor in {*holders, *requesters}:
        os.close(descriptor)
    assert not pending_requests


@requires_root
@parametrize_with_control("exceeds_quota")
def test_successful_unlock_has_committed_the_writes(cluster, exceeds_quota):
    directory = cluster.mounts[0] / "project"
    directory.mkdir()
    cluster.run_firn("quota", "set", "--project", directory, "--bytes", "1MiB", cluster.mounts[0])
    content = os.urandom(64 * KIB)
    holder = os.open(directory / "file", os.O_CREAT | os.O_WRONLY)
    try:
        fcntl.flock(holder, fcntl.LOCK_EX)
        write_file(directory / "other", MIB if exceeds_quota else KIB)
        error = get_errno(os.write, holder, content) or get_errno(fcntl.flock, holder, fcntl.LOCK_UN)
        if error != errno.EDQUOT:
            with (cluster.mounts[1] / "project/file").open("rb") as next_holder:
                fcntl.flock(next_holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
                assert next_holder.read() == content
    finally:
        get_errno(os.close, holder)
