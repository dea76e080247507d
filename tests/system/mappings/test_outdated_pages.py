"""Once a change has returned, mappings on other mounts have none of its former pages, even behind dirty ones."""

import mmap
import os

import pytest

from support.files import KIB, MIB


@pytest.mark.parametrize("dirty_size", [4 * KIB, 512 * KIB])
def test_mapping_shows_a_write_that_begins_in_dirty_pages(directories, dirty_size):
    paths = [directory / "file" for directory in directories]
    paths[0].write_bytes(bytes(MIB))
    with (
        paths[1].open("r+b", buffering=0) as other_file,
        paths[0].open("r+b", buffering=0) as file,
        mmap.mmap(file.fileno(), 0) as mapping,
    ):
        end = dirty_size + 64 * KIB
        for round_index in range(10):
            mapping[end - 4 : end] = b"1000"
            mapping.flush()
            mapping[:dirty_size] = bytes([round_index + 1]) * dirty_size
            os.pwrite(other_file.fileno(), b"2999".rjust(end), 0)
            assert mapping[end - 4 : end] == b"2999"
            mapping[end - 4 : end] = b"3000"
            mapping.flush()
            assert os.pread(other_file.fileno(), 4, end - 4) == b"3000"
