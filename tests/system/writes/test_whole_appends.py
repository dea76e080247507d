"""An append that the kernel splits into several requests is stored whole."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import re
import threading
import time

import pytest

from support.files import MIB
from support.marks import requires_root
from support.waiting import call_within, start_call, wait_until


@contextlib.contextmanager
def repeat_in_background(function):
    is_done = threading.Event()

    def repeat_function():
        while not is_done.wait(0.001):
            function()

    call = start_call(repeat_function)
    try:
        yield
    finally:
        is_done.set()
        call.result(timeout=30)


@contextlib.contextmanager
def append_in_background(path):
    """Keeps committing the byte b"b" to the end of `path`."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC), "wb", buffering=0) as file:
        file.write(b"b")
        with repeat_in_background(lambda: file.write(b"b")):
            yield


def list_record_lengths(path):
    return [len(record) for record in re.findall(rb"<a*>?|a+>?|>", path.read_bytes())]


def make_record(length):
    return b"<" + b"a" * (length - 2) + b">"


def test_writev_of_many_small_segments_is_not_split(directories):
    record = make_record(3000)
    segments = [bytearray(record[offset : offset + 10]) for offset in range(0, len(record), 10)]
    with (
        append_in_background(directories[1] / "log"),
        (directories[0] / "log").open("ab") as file,
        repeat_in_background(lambda: os.close(os.dup(file.fileno()))),
    ):
        counts = [os.writev(file.fileno(), segments) for _ in range(1000)]
    assert counts == list_record_lengths(directories[1] / "log") == [len(record)] * 1000


@pytest.mark.parametrize(("is_cached", "length", "count"), [(False, 4_000_000, 12), (True, 10_000, 500)])
def test_append_is_not_split_beside_a_reader_on_its_mount(directories, is_cached, length, count):
    path = directories[0] / "log"
    flags = os.O_WRONLY if is_cached else os.O_WRONLY | os.O_APPEND
    with append_in_background(directories[1] / "log"), open(os.open(path, flags), "wb", buffering=0) as file:
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
        with path.open("rb", buffering=0) as reader, repeat_in_background(lambda: reader.read(8 * MIB)):
            for _ in range(count):
                assert file.write(make_record(length)) == length
                time.sleep(0.002)
    assert list_record_lengths(directories[1] / "log") == [length] * count


@pytest.mark.cluster_options(mounts=3)
def test_append_is_not_split_while_its_buffer_is_paged_in(cluster):
    paths = [mount / "log" for mount in cluster.mounts]
    (cluster.mounts[0] / "source").write_bytes(make_record(8 * MIB))
    source_mount = cluster.get_process("mount-2")
    with (
        append_in_background(paths[1]),
        (cluster.mounts[2] / "source").open("rb") as source,
        mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ) as buffer,
        paths[0].open("ab", buffering=0) as file,
    ):
        buffer.madvise(mmap.MADV_RANDOM)
        assert buffer[: 2 * MIB].startswith(b"<")
        with cluster.pause(source_mount):
            append = start_call(file.write, buffer)
            time.sleep(3.5)  # Longer than the delay of a commit.
            assert not append.done()
        assert append.result(timeout=60) == 8 * MIB
    assert list_record_lengths(paths[1]) == [8 * MIB]


def test_append_of_more_than_the_write_buffer_is_not_split(directories):
    length = 320 * MIB
    with append_in_background(directories[1] / "log"), (directories[0] / "log").open("ab", buffering=0) as file:
        assert file.write(bytes(length)) == length
        os.fsync(file.fileno())
    content = (directories[1] / "log").read_bytes()
    (directories[1] / "log").unlink()
    assert content.rindex(0) + 1 - content.index(0) == content.count(0) == length


@requires_root
def test_synchronous_append_of_an_untraceable_caller_is_not_split(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    paths = [mount / "log" for mount in stopped_cluster.mounts]
    flags = os.O_WRONLY | os.O_APPEND | os.O_SYNC
    with append_in_background(paths[1]), open(os.open(paths[0], flags), "wb", buffering=0) as file:
        assert file.write(make_record(8 * MIB)) == 8 * MIB
    assert list_record_lengths(paths[1]) == [8 * MIB]


def test_synchronous_writev_with_a_short_first_request_is_committed(directories):
    with mmap.mmap(-1, 8) as header, mmap.mmap(-1, 3 * MIB) as buffer, memoryview(buffer) as view:
        descriptor = os.open(directories[0] / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC)
        byte_count = os.writev(descriptor, [header, view[16 : 2 * MIB - mmap.PAGESIZE]])
        size = (directories[1] / "log").stat().st_size
        os.close(descriptor)
    assert size == byte_count == 2 * MIB - mmap.PAGESIZE - 8


@pytest.mark.parametrize("valid_length", [2 * MIB, 2 * MIB + mmap.PAGESIZE])
def test_append_that_ends_early_is_committed(directories, valid_length):
    libc = ctypes.CDLL(None)
    with mmap.mmap(-1, 4 * MIB) as buffer, (directories[0] / "log").open("ab", buffering=0) as file:
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        assert libc.mprotect(ctypes.c_void_p(address + valid_length), mmap.PAGESIZE, 0) == 0
        assert call_within(10, file.write, buffer) == valid_length
        wait_until(lambda: (directories[1] / "log").stat().st_size == valid_length, "the commit", timeout=10)
