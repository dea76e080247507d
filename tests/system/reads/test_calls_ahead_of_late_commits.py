"""A call sees another mount's buffer, or else the writer gets an error."""

import concurrent.futures
import contextlib
import os

import pytest

from support.errors import get_errno
from support.files import MIB
from support.waiting import start_call


@pytest.mark.parametrize("is_buffered", [False, True])
def test_late_append_precedes_a_later_write(cluster, is_buffered):
    path, other_path = (mount / "log" for mount in cluster.mounts)
    mount = cluster.get_process("mount-0")
    with path.open("ab", buffering=0) as file:
        file.write(b"first\n")
        if not is_buffered:
            os.fsync(file)
        with cluster.pause(mount):
            # Python's open would call fstat, which the writer learns of.
            descriptor = os.open(other_path, os.O_WRONLY)
            os.pwrite(descriptor, b"second\n", len(b"first\n"))
            os.close(descriptor)
        error_number = get_errno(os.fsync, file)
    assert error_number != 0 or other_path.read_bytes() == b"first\nsecond\n"


@pytest.mark.parametrize("is_buffered", [False, True])
def test_writer_learns_of_a_stat_that_has_shown_only_a_hole(cluster, is_buffered):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    mount = cluster.get_process("mount-0")
    with path.open("wb", buffering=0) as file:
        file.truncate(MIB)
        file.write(b"x" * MIB)
        if not is_buffered:
            os.fsync(file)
        with cluster.pause(mount):
            block_count = other_path.stat().st_blocks
        error_number = get_errno(os.fsync, file)
    assert error_number != 0 or block_count > 0


def count_sent_bytes(file):
    byte_count = 0
    with open(os.devnull, "wb") as output:
        while length := os.sendfile(output.fileno(), file.fileno(), byte_count, MIB):
            byte_count += length
    return byte_count


@pytest.mark.parametrize("has_link", [False, True])
def test_link_keeps_the_size_of_another_mounts_buffer(cluster, has_link):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    data_nodes = cluster.list_processes("data")
    with path.open("wb", buffering=0) as file, contextlib.ExitStack() as stack:
        with cluster.pause(*data_nodes):
            file.write(b"x" * MIB)
            reader = stack.enter_context(other_path.open("rb"))
            if has_link:
                os.link(other_path, other_path.with_name("link"))
            copy = start_call(count_sent_bytes, reader)
            concurrent.futures.wait([copy], timeout=1)
        byte_count = copy.result(timeout=30)
        error_number = get_errno(os.fsync, file)
    assert error_number != 0 or byte_count == MIB
