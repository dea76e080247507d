"""Requests of io_uring and AIO, whose flags and lengths the mount reads from the caller's memory."""

import errno
import os
import sys
import threading
import time

import pytest

from support.aio import write_with_aio
from support.errors import get_errno
from support.files import KIB, MIB, append_bytes, assert_same_bytes, make_content, write_file
from support.io_uring import IoUring
from support.marks import KERNEL_VERSION, requires_root

FILE_POSITION = -1


def write_with_io_uring(*arguments):
    with IoUring() as ring:
        return ring.write(*arguments)


@pytest.mark.parametrize("write", [write_with_io_uring, write_with_aio])
@pytest.mark.parametrize("length", [7, 10_000, 3 * MIB])
@pytest.mark.parametrize("new_size", [0, 20_000], ids=["shortened", "extended"])
def test_append_follows_a_truncation_by_another_mount(directories, write, length, new_size):
    paths = [directory / "log" for directory in directories]
    paths[0].write_bytes(bytes(8000))
    record = make_content("record", length)
    with paths[0].open("r+b", buffering=0) as file:
        os.truncate(paths[1], new_size)
        assert write(file.fileno(), record, 0, os.RWF_APPEND) == length
    assert_same_bytes(paths[1].read_bytes(), bytes(new_size) + record)


@requires_root
def test_append_of_an_untraceable_caller_follows_a_truncation_by_another_mount(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    paths = [mount / "log" for mount in stopped_cluster.mounts]
    paths[0].write_bytes(b"." * 8000)
    with paths[0].open("r+b", buffering=0) as file:
        os.truncate(paths[1], 0)
        error_number = get_errno(os.pwritev, file.fileno(), [b"record"], 0, os.RWF_APPEND)
    assert (error_number, paths[1].read_bytes()) in [(0, b"record"), (errno.ESTALE, b"")]


@pytest.mark.parametrize("write", [write_with_io_uring, write_with_aio])
def test_plain_write_keeps_its_offset_after_a_truncation_by_another_mount(directories, write):
    paths = [directory / "log" for directory in directories]
    paths[0].write_bytes(b"." * 100)
    with paths[0].open("r+b", buffering=0) as file:
        os.truncate(paths[1], 0)
        assert write(file.fileno(), b"record", 100) == 6
    assert paths[1].read_bytes() == bytes(100) + b"record"


def test_linked_append_at_the_end_of_a_plain_write_replaces_nothing(directories):
    """The kernel issues the append when the thread leaves one of its calls, which nearly always is a pwrite."""
    for index in range(5):
        paths = [directory / f"file{index}" for directory in directories]
        paths[0].write_bytes(b"." * 8 * KIB)
        descriptor, event = os.open(paths[0], os.O_WRONLY | os.O_DIRECT), os.eventfd(0)
        with IoUring() as ring, open(descriptor, "wb"), open(event, "wb"):
            append_bytes(paths[1], b"b" * 4 * KIB)
            wait_for_result = ring.write_after_poll_of(event, descriptor, b"a" * 4 * KIB, os.RWF_APPEND)
            timer = threading.Timer(0.02, os.eventfd_write, [event, 1])
            timer.start()
            deadline = time.monotonic() + 0.1
            while time.monotonic() < deadline:
                os.pwrite(descriptor, b"h" * 4 * KIB, 0)
            timer.join()
            assert wait_for_result() == 4 * KIB
        assert paths[1].read_bytes()[8 * KIB :] == b"b" * 4 * KIB + b"a" * 4 * KIB


@pytest.mark.parametrize(("size", "length"), [(MIB, 2 * MIB), (2 * MIB + 5, 8 * MIB), (MIB // 2, 3 * MIB)])
def test_large_read_across_the_end_returns_each_byte_once(directory, size, length):
    content = write_file(directory / "file", size)
    with IoUring() as ring, (directory / "file").open("a+b", buffering=0) as file:
        for _ in range(2):
            assert_same_bytes(ring.read(file.fileno(), length, 0), content)


@requires_root
def test_write_that_fails_partway_is_not_continued_at_its_start(shared_cluster, directory):
    path = directory / "file"
    shared_cluster.run_firn("quota", "set", "--project", directory, "--bytes", 2560 * KIB, directory)
    path.write_bytes(b"head")
    shared_cluster.archive_and_release(path)
    content = make_content("write", 3 * MIB)
    with IoUring() as ring, path.open("r+b", buffering=0) as file:
        byte_count = ring.write(file.fileno(), content, 0)
    assert 0 < byte_count < len(content)
    assert_same_bytes(path.read_bytes(), content[:byte_count])


def rewrite_with_pwrite(file):
    os.pwrite(file.fileno(), b"bbbb", 0)


def rewrite_after_seek(file):
    file.seek(0)
    file.write(b"bbbb")


@pytest.mark.parametrize("rewrite", [rewrite_with_pwrite, rewrite_after_seek])
def test_bytes_of_a_request_at_the_file_position_can_be_rewritten(shared_cluster, directory, rewrite):
    path = directory / "file"
    path.write_bytes(b"........")
    shared_cluster.archive_and_release(path)
    with IoUring() as ring, path.open("r+b", buffering=0) as file:
        assert ring.write(file.fileno(), b"aaaa", FILE_POSITION) == 4
        rewrite(file)
    assert path.read_bytes() == b"bbbb...."


# Runs a command under a seccomp filter that fails io_uring_setup with ENOSYS.
DENY_IO_URING = """
import ctypes, os, struct, sys
instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, 425), (0x06, 0, 0, 0x50026), (0x06, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
assert ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(instructions), ctypes.addressof(code))) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""


@requires_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 2), reason="the mount assumes no defect")
@pytest.mark.cluster_options(mounts=1)
def test_io_uring_uses_only_cached_descriptors_on_an_untested_kernel(stopped_cluster):
    cluster = stopped_cluster
    cluster.launcher = [sys.executable, "-c", DENY_IO_URING]
    cluster.start_all()
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, 8)
    with path.open("r+b", buffering=0) as uncached, IoUring() as ring, path.open("r+b", buffering=0) as cached:
        assert get_errno(ring.write, uncached.fileno(), b"aaaa", FILE_POSITION) == errno.EINVAL
        assert get_errno(ring.read, uncached.fileno(), 4, FILE_POSITION) == errno.EINVAL
        assert [ring.read(cached.fileno(), 4, FILE_POSITION) for _ in range(2)] == [content[:4], content[4:]]
        rewrite_after_seek(uncached)
    assert path.read_bytes() == b"bbbb" + content[4:]
