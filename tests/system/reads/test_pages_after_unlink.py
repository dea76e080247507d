"""The cached pages of an open file, after their mount has removed one of the file's names."""

import mmap
import os

import pytest

from support.files import KIB


@pytest.mark.parametrize("unlinking_mount_index", [0, 1])
def test_mapping_shows_a_write_that_follows_an_unlink(directories, unlinking_mount_index):
    paths = [directory / "file" for directory in directories]
    with open(paths[1], "w+b", buffering=0) as reader, open(paths[0], "r+b", buffering=0) as writer:
        writer.write(b"a" * 8 * KIB)
        assert reader.read() == b"a" * 8 * KIB
        with mmap.mmap(reader.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
            assert mapping[:1] == b"a"
            paths[unlinking_mount_index].unlink()
            os.pwrite(writer.fileno(), b"b", 0)
            os.fsync(writer.fileno())
            assert mapping[:1] == b"b"
