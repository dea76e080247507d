"""io_uring requests with explicit offsets, and callers whose system call the mount cannot read."""

import contextlib
import errno
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from support.errors import raises_errno
from support.files import MIB, append_bytes, write_file
from support.io_uring import IoUring
from support.marks import parametrize_tracing, requires_root
from support.waiting import call_within, start_call, wait_until

CALL_TIMEOUT = 30
QUOTA_UID = 61500
READ_AFTER_INPUT = """
import os, sys
from support.io_uring import IoUring
descriptor = os.open(sys.argv[1], os.O_RDONLY)
print(flush=True)
input()
with IoUring() as ring:
    os.write(1, ring.read(descriptor, 16, 0) if sys.argv[2] == "io_uring" else os.read(descriptor, 16))
"""
# Prints the number of failed reads. Python itself would repeat a read after EINTR.
READ_BESIDE_TIMER = """
import ctypes, os, signal, sys
signal.signal(signal.SIGALRM, lambda *_: None)
signal.siginterrupt(signal.SIGALRM, False)
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_APPEND)
pread, buffer = ctypes.CDLL(None).pread, ctypes.create_string_buffer(4096)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
print(sum(pread(descriptor, buffer, 4096, ctypes.c_long(index * 37 % 64 * 2**17)) < 0 for index in range(64)))
signal.setitimer(signal.ITIMER_REAL, 0)
"""


@pytest.mark.parametrize("state", ["resident", "released", "appending"])
def test_read_across_the_end_returns_each_byte_once(shared_cluster, directory, state):
    path = directory / "file"
    path.write_bytes(b"0123456789")
    if state == "released":
        shared_cluster.archive_and_release(path)
    with IoUring() as ring, path.open("a+b" if state == "appending" else "rb", buffering=0) as file:
        assert ring.read(file.fileno(), 32, 0) == b"0123456789"


def test_large_synchronous_append_is_not_split(directories):
    first_path, second_path = (directory / "file" for directory in directories)
    first_path.touch()
    is_finished = threading.Event()

    def append_records():
        with second_path.open("ab", buffering=0) as file:
            while not is_finished.wait(0.01):
                file.write(b"b")
                os.fsync(file.fileno())

    appender = start_call(append_records)
    try:
        wait_until(lambda: first_path.stat().st_size, "the first record")
        with IoUring() as ring, open(os.open(first_path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC), "wb") as file:
            assert ring.write(file.fileno(), b"a" * (3 * MIB), 0) == 3 * MIB
    finally:
        is_finished.set()
        appender.result()
    span_length = len(second_path.read_bytes().strip(b"b"))
    assert span_length == 3 * MIB


@pytest.mark.parametrize("submission", ["direct", "linked"])
def test_append_follows_the_record_of_another_mount(directories, submission):
    first_path, second_path = (directory / "file" for directory in directories)

    def append_record(descriptor):
        with IoUring() as ring:
            if submission == "linked":
                return ring.write_after_poll(descriptor, b"a", 0)
            return ring.write(descriptor, b"a", 0)

    with second_path.open("ab", buffering=0) as second, first_path.open("ab", buffering=0) as first:
        second.write(b"b")
        os.fsync(second.fileno())
        # A new thread has no io_uring worker yet, so the kernel creates one within the write(2) to the pipe.
        assert call_within(CALL_TIMEOUT, append_record, first.fileno()) == 1
    assert second_path.read_bytes() == b"ba"


@pytest.mark.parametrize("offset", [16, 17])
def test_closed_record_of_another_mount_can_be_overwritten(directories, offset):
    first_path, second_path = (directory / "file" for directory in directories)
    first_path.write_bytes(b"0" * 16)
    with IoUring() as ring, first_path.open("r+b"):
        append_bytes(second_path, b"b" * 16)
        with first_path.open("r+b", buffering=0) as file:
            assert file.read() == b"0" * 16 + b"b" * 16
            assert ring.write(file.fileno(), b"a", offset) == 1
    assert second_path.read_bytes().index(b"a") == offset


@requires_root
@parametrize_tracing
def test_file_can_be_truncated_after_a_failed_write(stopped_cluster, is_untraceable):
    stopped_cluster.denies_tracing = is_untraceable
    stopped_cluster.start_all()
    path = stopped_cluster.mounts[0] / "file"
    path.write_bytes(b"record")
    os.chown(path, QUOTA_UID, QUOTA_UID)
    stopped_cluster.run_firn("quota", "set", "--user", QUOTA_UID, "--bytes", "8B", stopped_cluster.mounts[0])
    time.sleep(1.5)  # Every shard knows a limit after 1 s.
    with path.open("r+b", buffering=0) as file:
        with raises_errno(errno.EDQUOT):
            os.pwrite(file.fileno(), b"next record", 6)
        with contextlib.suppress(OSError):
            os.fsync(file.fileno())
        file.truncate(3)
    assert path.read_bytes() == b"rec"


@requires_root
@parametrize_tracing
def test_signal_does_not_interrupt_a_read_of_resident_data(stopped_cluster, is_untraceable):
    stopped_cluster.denies_tracing = is_untraceable
    stopped_cluster.start_all()
    path = stopped_cluster.mounts[0] / "file"
    path.write_bytes(b"a" * (8 * MIB))
    assert int(subprocess.check_output([sys.executable, "-c", READ_BESIDE_TIMER, path])) == 0


def test_read_waits_for_a_file_released_during_a_pause(cluster):
    first_path, second_path = (mount / "file" for mount in cluster.mounts)
    content = write_file(second_path, MIB)
    cluster.run_firn("hsm", "archive", "--wait", second_path)
    mount = cluster.list_processes("mount")[0]
    # Another process holds the descriptor, because each new child of this one would close a copy on the paused mount.
    command = [sys.executable, "-c", READ_AFTER_INPUT, first_path, "io_uring"]
    reader = cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=Path(__file__).parents[1])
    assert reader.stdout.readline() == b"\n"
    with cluster.pause(mount):
        arguments = ("hsm", "release", second_path)
        wait_until(lambda: cluster.run_firn(*arguments, check=False).returncode == 0, "the release", 45, interval=1)
    assert reader.communicate(b"\n")[0] == content[:16]
