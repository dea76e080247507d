"""Reads of a released file into a shared mapping, by calls whose registers do not show the buffer."""

import ctypes
import errno
import mmap
import os
import platform
import struct
import threading

import pytest

from support.aio import SYSTEM_CALL_NUMBERS, call_kernel
from support.errors import get_errno
from support.files import KIB, MIB, assert_same_bytes
from support.io_uring import IoUring
from support.marks import requires_root
from support.waiting import start_call

IOCB_CMD_PREAD = 0
READ_SIZE = 64 * KIB


def read_with_aio(descriptor, buffer):
    io_setup, io_submit, io_getevents, io_destroy = SYSTEM_CALL_NUMBERS[platform.machine()]
    fields = (IOCB_CMD_PREAD, descriptor, ctypes.addressof(buffer), len(buffer))
    request = ctypes.create_string_buffer(struct.pack("=16xH2xIQQ24x", *fields))
    context = ctypes.c_ulong()
    event = (ctypes.c_int64 * 4)()
    call_kernel(io_setup, 1, context)
    call_kernel(io_submit, context.value, 1, ctypes.pointer(request))
    call_kernel(io_getevents, context.value, 1, 1, event, 0)
    call_kernel(io_destroy, context.value)
    return event[2]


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
