"""Stores into a shared mapping, beside another mount's writes to the same file."""

import contextlib
import ctypes
import mmap
import os

import pytest

from support.errors import get_errno
from support.marks import KERNEL_VERSION

SIZE = 2 * mmap.PAGESIZE


@contextlib.contextmanager
def map_file(file):
    """Yields the address of a shared mapping. Python's mmap would close a descriptor at the end, which commits."""
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = libc.mmap(None, ctypes.c_size_t(SIZE), protection, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
    try:
        yield address
    finally:
        libc.munmap(ctypes.c_void_p(address), ctypes.c_size_t(SIZE))


@pytest.mark.skipif(KERNEL_VERSION < (6, 16), reason="munmap does not wait for the writeback")
def test_unmapped_store_does_not_replace_a_later_write(directories):
    paths = [directory / "file" for directory in directories]
    paths[0].write_bytes(b"." * SIZE)
    with paths[1].open("r+b", buffering=0) as other, paths[0].open("r+b") as file:
        with map_file(file) as address:
            ctypes.memset(address, ord("A"), 4)
            os.pwrite(other.fileno(), b"x", SIZE - 1)
        os.pwrite(other.fileno(), b"BBBB", 0)
        os.fsync(other)
    assert [path.read_bytes()[:4] for path in paths] == [b"BBBB"] * 2


def test_page_of_a_paused_mount_does_not_undo_a_write(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    mount = cluster.get_process("mount-0")
    paths[0].write_bytes(b"." * 8)
    with paths[0].open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:4] = b"AAAA"
        with cluster.pause(mount), paths[1].open("r+b", buffering=0) as other:
            os.pwrite(other.fileno(), b"BBBB", 4)
            os.fsync(other)
        get_errno(mapping.flush)
    assert paths[1].read_bytes()[4:] == b"BBBB"


@pytest.mark.parametrize("uses_mapping", [False, True])
def test_pages_of_a_paused_mount_survive_scattered_writes_to_other_pages(cluster, uses_mapping):
    paths = [mount / "file" for mount in cluster.mounts]
    mount = cluster.get_process("mount-0")
    offsets = range(0, 200 * mmap.PAGESIZE, mmap.PAGESIZE)
    paths[0].write_bytes(bytes(offsets.stop))
    with paths[0].open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        for offset in offsets[1::2]:
            mapping[offset] = ord("A")
        with cluster.pause(mount), paths[1].open("r+b", buffering=0) as other:
            with mmap.mmap(other.fileno(), 0) as other_mapping:
                for offset in offsets[::2]:
                    if uses_mapping:
                        other_mapping[offset] = ord("B")
                    else:
                        os.pwrite(other.fileno(), b"B", offset)
            os.fsync(other)
        mapping.flush()
    assert paths[1].read_bytes()[:: mmap.PAGESIZE] == b"BA" * 100


def test_read_succeeds_beside_dirty_pages_and_another_writer(directories):
    paths = [directory / "file" for directory in directories]
    size = 4096 * mmap.PAGESIZE
    paths[1].write_bytes(bytes(size + 1))
    with (
        paths[1].open("r+b", buffering=0) as other,
        paths[0].open("r+b") as file,
        mmap.mmap(file.fileno(), size) as mapping,
    ):
        mapping[:] = b"A" * size
        os.pwrite(other.fileno(), b"x", size)
        assert os.pread(file.fileno(), 4, 0) == b"AAAA"
