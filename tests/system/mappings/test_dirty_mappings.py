"""Calls on a file that has a shared mapping with many dirty pages."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import pytest

from support.files import MIB
from support.processes import has_exited
from support.waiting import call_within, start_blocking_call, wait_until

SIZE = 96 * MIB

# Maps through libc, because Python's mmap calls fstat.
MAPPING_PROGRAM = f"""
import ctypes, fcntl, mmap, os, signal, sys
path, other_path, change, call = sys.argv[1:]
size = {SIZE}
descriptor = os.open(path, os.O_RDWR | (os.O_CREAT if change == "truncate" else 0))
if change == "truncate":
    os.ftruncate(descriptor, size)
if change == "lock":
    os.pread(descriptor, 1, 0)
    os.pwrite(descriptor, b"h", 0)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
protection = mmap.PROT_READ | mmap.PROT_WRITE
address = libc.mmap(None, ctypes.c_size_t(size), protection, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
ctypes.memset(address, ord("A"), size)
if change == "touch":
    os.utime(other_path)
if change == "msync":
    libc.msync(ctypes.c_void_p(address), ctypes.c_size_t(mmap.PAGESIZE), 4)  # MS_SYNC
print("dirty", flush=True)
if call == "sleep":
    signal.pause()
try:
    if call == "open":
        os.open(path, os.O_RDONLY)
    print(os.pread(descriptor, 4, 0) == b"AAAA" if call == "read" else os.stat(path).st_size == size, flush=True)
except OSError as error:
    print(error, flush=True)
"""


@contextlib.contextmanager
def start_program(cluster, change, call):
    """Yields the process once its pages are dirty. Afterwards aborts the mounts, to end a writeback of minutes."""
    paths = [mount / "file" for mount in cluster.mounts]
    mounts = cluster.list_processes("mount")
    if change != "truncate":
        with paths[1].open("wb") as file:
            file.truncate(SIZE)
    command = [sys.executable, "-c", MAPPING_PROGRAM, *paths, change, call]
    process = cluster.spawn(*command, stdout=subprocess.PIPE, text=True)
    try:
        assert process.stdout.readline() == "dirty\n"
        yield process
    finally:
        cluster.expected_down.update(mount.name for mount in mounts)
        cluster.abort_mounts()
        process.kill()
        process.wait(timeout=30)


def assert_call_succeeds(cluster, change, call):
    with start_program(cluster, change, call) as process:
        assert call_within(10, process.stdout.readline) == "True\n"


def test_read_succeeds_beside_dirty_pages(cluster):
    assert_call_succeeds(cluster, "truncate", "read")


@pytest.mark.parametrize("change", ["lock", "touch"])
def test_stat_is_bounded_beside_dirty_pages(cluster, change):
    assert_call_succeeds(cluster, change, "stat")


def test_open_is_bounded_beside_dirty_pages(cluster):
    assert_call_succeeds(cluster, "msync", "open")


def test_killed_mount_exits_beside_dirty_pages(cluster):
    mount = cluster.get_process("mount-0")
    with start_program(cluster, "none", "sleep"):
        with (cluster.mounts[1] / "file").open("r+b") as file:
            file.write(b"x")
        start_blocking_call((cluster.mounts[0] / "file").stat)
        time.sleep(1)
        os.kill(mount.pid, signal.SIGKILL)
        wait_until(lambda: has_exited(mount.pid), "the exit of the mount", timeout=10)


def test_killed_mount_exits_during_a_blocked_invalidation(cluster):
    mount = cluster.get_process("mount-0")
    with start_program(cluster, "none", "sleep"), cluster.pause(*cluster.list_processes("data")):
        change = start_blocking_call(os.utime, cluster.mounts[0] / "file", (5, 5))
        time.sleep(1)
        assert not change.done()
        os.kill(mount.pid, signal.SIGKILL)
        wait_until(lambda: has_exited(mount.pid), "the exit of the mount", timeout=10)


def test_mtime_change_fails_while_dirty_pages_cannot_be_written(cluster):
    with start_program(cluster, "none", "sleep"):
        with cluster.pause(*cluster.list_processes("data")), pytest.raises(BlockingIOError):
            os.utime(cluster.mounts[0] / "file", (5, 5))
        assert (cluster.mounts[0] / "file").stat().st_mtime != 5


def test_sigterm_commits_many_dirty_pages(cluster):
    mount = cluster.get_process("mount-0")
    with start_program(cluster, "none", "sleep"):
        os.kill(mount.pid, signal.SIGTERM)
        wait_until(lambda: has_exited(mount.pid), "the exit of the mount", timeout=40)
        assert (cluster.mounts[1] / "file").read_bytes().count(b"A") == SIZE
