"""io_uring reads that the kernel splits into several requests."""

import pytest

from support.files import MIB, assert_same_bytes, write_file
from support.io_uring import IoUring


@pytest.mark.parametrize("buffer_size", [MIB, 4 * MIB])
def test_large_read_across_the_end_returns_each_byte_once(directory, buffer_size):
    content = write_file(directory / "file", 50000)
    with IoUring() as ring, (directory / "file").open("a+b", buffering=0) as file:
        assert_same_bytes(ring.read(file.fileno(), buffer_size, 0), content)
