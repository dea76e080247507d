"""Reads of a released file into a shared mapping, by calls whose registers do not show the buffer."""

import ctypes
import errno
import fcntl
import mmap
import os
import threading
from pathlib import Path

import pytest

from support.aio import read_with_aio
from support.errors import get_errno
from support.files import KIB, MIB, assert_same_bytes, write_file
from support.io_uring import IoUring
from support.marks import expect_failure, requires_root
from support.waiting import start_call

READ_SIZE = 64 * KIB


def read_with_io_uring(descriptor, buffer):
    with IoUring() as ring:
        return ring.read_into(descriptor, buffer, 0)


READ_FUNCTIONS = {
    "aio": read_with_aio,
    "io_uring": read_with_io_uring,
    "untraceable_caller": lambda descriptor, buffer: os.preadv(descriptor, [buffer], 0),
}


def copy_through_mapping(method, source_path, output_path, mapped_event):
    # An untraceable caller's open waits for the restore, and only O_APPEND then bypasses the page cache.
    mode = "a+b" if method == "untraceable_caller" else "rb"
    with output_path.open("w+b", buffering=0) as output:
        output.truncate(4 * MIB)
        with mmap.mmap(output.fileno(), READ_SIZE) as mapping:
            mapping[0] = 0
            mapped_event.set()
            with source_path.open(mode, buffering=0) as source:
                buffer = (ctypes.c_char * READ_SIZE).from_address(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
                byte_count = READ_FUNCTIONS[method](source.fileno(), buffer)
            mapping.flush()
        os.fsync(output)
    return byte_count


@requires_root
@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
@pytest.mark.parametrize("method", READ_FUNCTIONS)
@pytest.mark.parametrize("has_write", [False, True], ids=["control", "remote_write"])
def test_read_into_a_mapping_is_stored_or_fails(stopped_cluster, method, has_write):
    if method == "io_uring":
        with IoUring():  # Skips the test if io_uring is unavailable.
            pass
    cluster = stopped_cluster
    cluster.denies_tracing = method == "untraceable_caller"
    cluster.start_all()
    content = cluster.create_released_file("source", READ_SIZE)
    source_path = cluster.mounts[0] / "source"
    output_path, remote_path = (mount / "output" for mount in cluster.mounts)
    mapped_event = threading.Event()
    with cluster.pause_archive():
        reader = start_call(copy_through_mapping, method, source_path, output_path, mapped_event)
        assert mapped_event.wait(60)
        cluster.wait_until_restoring(source_path)
        if has_write:
            with remote_path.open("r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"x", 3 * MIB)
            output_path.stat()
    if method != "aio":
        assert get_errno(reader.result, 60) == errno.EFAULT
        return
    assert reader.result(timeout=60) == READ_SIZE
    assert_same_bytes(remote_path.read_bytes()[:READ_SIZE], content)


def test_registry_entry_for_another_file_system_does_not_fail_a_read(directory):
    """The locked byte claims that the device of the ring's own mappings is a Firn mount; see MappingRegistry."""
    content = write_file(directory / "source", READ_SIZE)
    with IoUring() as ring, Path("/dev/fuse").open("rb", buffering=0) as registry:
        fcntl.lockf(registry, fcntl.LOCK_SH, 1, ring.get_device())
        with open(os.open(directory / "source", os.O_RDONLY | os.O_DIRECT), "rb") as source:
            assert ring.read(source.fileno(), READ_SIZE, 0) == content


@expect_failure("io_uring's uncached reads give EFAULT in a process that has a writable mapping", raises=OSError)
def test_io_uring_reads_into_ordinary_memory_beside_a_mapping(directory):
    content = write_file(directory / "source", READ_SIZE)
    write_file(directory / "mapped", READ_SIZE)
    with (directory / "mapped").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping, IoUring() as ring:
        mapping[0] = 0
        with open(os.open(directory / "source", os.O_RDONLY | os.O_DIRECT), "rb") as source:
            assert ring.read(source.fileno(), READ_SIZE, 0) == content
