"""Reads of a released file into a shared mapping, where the mount cannot find the address of the buffer."""

import ctypes
import mmap
import os
import platform
import struct
import threading
import time

import pytest

from support.aio import SYSTEM_CALL_NUMBERS, call_kernel
from support.files import KIB, MIB, assert_same_bytes
from support.io_uring import IoUring
from support.marks import expect_failure, requires_root
from support.waiting import start_call

IOCB_CMD_PREAD = 0
READ_SIZE = 64 * KIB

LOST_READ_BUG = expect_failure(
    "an invalidation loses a read into a mapping by AIO, io_uring or an untraceable caller", strict=False
)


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
    # Without O_APPEND, an untraceable caller's read pins no page while it waits for the restore.
    mode = "a+b" if method == "untraceable_caller" else "rb"
    with source_path.open(mode, buffering=0) as source, output_path.open("w+b", buffering=0) as output:
        output.truncate(4 * MIB)
        with mmap.mmap(output.fileno(), READ_SIZE) as mapping:
            mapped_event.set()
            byte_count = READ_FUNCTIONS[method](source.fileno(), (ctypes.c_char * READ_SIZE).from_buffer(mapping))
            mapping.flush()
        os.fsync(output)
    return byte_count


@requires_root
@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
@pytest.mark.parametrize("method", READ_FUNCTIONS)
@pytest.mark.parametrize(
    "has_write", [pytest.param(False, id="control"), pytest.param(True, id="remote_write", marks=LOST_READ_BUG)]
)
def test_uninspected_read_reaches_a_mapped_buffer(stopped_cluster, method, has_write):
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
            time.sleep(0.5)  # For an untraceable caller the open starts the restore, before the read pins its pages.
            with remote_path.open("r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"x", 3 * MIB)
            output_path.stat()
    assert reader.result(timeout=60) == READ_SIZE
    assert_same_bytes(remote_path.read_bytes()[:READ_SIZE], content)
