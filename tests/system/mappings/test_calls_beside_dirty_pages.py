"""Stores and calls on a file whose mapping has dirty pages."""

import errno
import mmap
import os
import subprocess
import sys
import time

import pytest

from support.errors import get_errno
from support.files import KIB, MIB
from support.waiting import call_within, start_blocking_call


@pytest.mark.parametrize("dirty_size", [0, 4 * KIB, 4 * MIB])
def test_store_replaces_an_earlier_write_of_another_mount(directories, dirty_size):
    paths = [directory / "file" for directory in directories]
    offset = dirty_size + 64 * KIB
    paths[0].write_bytes(b"." * offset + b"1000")
    with (
        paths[1].open("r+b", buffering=0) as other_file,
        paths[0].open("r+b", buffering=0) as file,
        mmap.mmap(file.fileno(), 0) as mapping,
    ):
        for round_index in range(10):
            mapping[offset:] = b"1000"
            mapping.flush()
            mapping[:dirty_size] = bytes([round_index]) * dirty_size
            os.pwrite(other_file.fileno(), b"2999", offset)
            mapping[offset:] = b"3000"
            mapping.flush()
            assert os.pread(other_file.fileno(), 4, offset) == b"3000"


def test_link_does_not_block_its_directory_while_data_nodes_are_down(cluster):
    path = cluster.mounts[0] / "file"
    path.write_bytes(bytes(MIB))
    data_nodes = cluster.list_processes("data")  # A subprocess's close would write back the dirty pages.
    with path.open("r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        assert mapping[:] == bytes(MIB)
        file.write(b"header")
        os.fsync(file.fileno())
        for offset in range(0, MIB, 64 * KIB):
            mapping[offset : offset + 16 * KIB] = b"a" * 16 * KIB
        with cluster.pause(*data_nodes):
            start_blocking_call(get_errno, os.link, path, path.with_name("link"))
            time.sleep(3)
            call_within(30, get_errno, os.stat, path.with_name("other"))


def test_growing_a_file_with_many_dirty_pages_is_bounded(cluster):
    size = 128 * MIB
    with (cluster.mounts[0] / "file").open("w+b", buffering=0) as file:
        file.truncate(size)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"a" * size
            call_within(30, file.truncate, 2 * size)


@pytest.mark.parametrize(("old_factor", "new_factor", "flush_errno"), [(1, 2, 0), (2, 1, errno.ETIMEDOUT)])
def test_resizing_a_file_with_scattered_dirty_pages_ends_while_data_nodes_are_down(
    cluster, old_factor, new_factor, flush_errno
):
    """The kernel writes back all pages only after a truncation that lowers its size."""
    size = 512 * MIB
    data_nodes = cluster.list_processes("data")
    descriptor = os.open(cluster.mounts[0] / "file", os.O_CREAT | os.O_RDWR)
    os.ftruncate(descriptor, old_factor * size)
    with mmap.mmap(descriptor, size) as mapping:
        for offset in range(0, size, 64 * MIB):
            mapping[offset] = 1
        with cluster.pause(*data_nodes):
            call_within(30, os.ftruncate, descriptor, new_factor * size)
        time.sleep(3)
        assert get_errno(mapping.flush) == flush_errno
        mapping[1] = 1
        mapping.flush()
    os.close(descriptor)
    with (cluster.mounts[1] / "file").open("rb") as file:
        assert {os.pread(file.fileno(), 1, offset) for offset in range(0, size, 64 * MIB)} == {b"\1"}


def test_growing_a_file_with_dirty_pages_keeps_its_lease(directory):
    """An open by the mount would break the lease, and SIGIO would kill its holder."""
    program = """
import fcntl, mmap, os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
os.ftruncate(descriptor, 65536)
mapping = mmap.mmap(descriptor, 0)
mapping[:] = b"a" * 65536
os.ftruncate(descriptor, 100000)
time.sleep(1)
"""
    subprocess.run([sys.executable, "-c", program, directory / "file"], check=True)
