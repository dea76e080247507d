"""A mapping under a byte-range lock, beside another mount that writes without a lock."""

import fcntl
import mmap
import os
import resource

import pytest

from support.files import MIB


@pytest.mark.parametrize("is_locked", [False, True])
def test_writeback_keeps_the_bytes_of_another_mount(directories, is_locked):
    paths = [directory / "file" for directory in directories]
    paths[0].write_bytes(b"." * 2 * mmap.PAGESIZE)
    with paths[0].open("r+b") as file, paths[1].open("r+b") as other_file:
        if is_locked:
            fcntl.lockf(file, fcntl.LOCK_EX, mmap.PAGESIZE)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:2] = b"AA"
            os.pwrite(other_file.fileno(), b"BB", 4)
            os.fsync(other_file)
            mapping.flush()
    assert paths[1].read_bytes()[:8] == b"AA..BB.."


def test_lock_of_the_only_writer_does_not_limit_the_cached_pages(directories):
    path = directories[0] / "file"
    size = 64 * MIB
    path.write_bytes(b"." * size)
    with path.open("r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, size)
        with mmap.mmap(file.fileno(), 0) as mapping:
            assert mapping.find(b"x") == -1
            fault_count = resource.getrusage(resource.RUSAGE_THREAD).ru_majflt
            assert mapping[size // 2] == ord(".")
            assert resource.getrusage(resource.RUSAGE_THREAD).ru_majflt == fault_count
