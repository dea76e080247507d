"""A mapping can use the bytes that another mount has added, as soon as that write has returned."""

import subprocess
import sys

import pytest

from support.files import KIB, MIB

# Python's mmap refuses a length beyond the end of the file.
READ_NEW_PAGES = """
import ctypes, mmap, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
descriptor, other_descriptor = (os.open(path, os.O_RDWR) for path in sys.argv[1:3])
dirty_size = int(sys.argv[3])
address = libc.mmap(None, 1 << 30, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
size = os.fstat(descriptor).st_size
for round_index in range(10):
    ctypes.memset(address + size - dirty_size, round_index, dirty_size)
    os.pwrite(other_descriptor, b"b" * 65536, size)
    size += 65536
    assert ctypes.string_at(address + size - 1, 1) == b"b"
"""
READ_AFTER_FIRST_STORE = """
import ctypes, mmap, os, pathlib, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
pathlib.Path(sys.argv[1]).write_bytes(b"." * 12000)
other_descriptor, descriptor = (os.open(path, os.O_RDWR) for path in sys.argv[1:])
address = libc.mmap(None, 1 << 20, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
ctypes.memset(address + 11000, 1, 1)
os.pwrite(other_descriptor, b"b", 17000)
assert ctypes.string_at(address + 17000, 1) == b"b"
"""


@pytest.mark.parametrize("dirty_size", [0, 4 * KIB, 4 * MIB])
def test_mapping_reads_the_bytes_that_another_mount_has_added(directories, dirty_size):
    paths = [directory / "file" for directory in directories]
    paths[0].write_bytes(b"." * (4 * MIB + 100))
    assert subprocess.run([sys.executable, "-c", READ_NEW_PAGES, *paths, str(dirty_size)], timeout=60).returncode == 0


def test_mapping_of_a_new_file_reads_the_added_bytes(directories):
    """The first page fault gets a lease on the layout, whose revocation follows that of the pages."""
    for index in range(5):
        paths = [directory / f"file{index}" for directory in directories[:2]]
        assert subprocess.run([sys.executable, "-c", READ_AFTER_FIRST_STORE, *paths], timeout=60).returncode == 0
