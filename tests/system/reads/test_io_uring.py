"""io_uring at the file position, which some kernels do not advance for a descriptor that bypasses the page cache."""

import errno
import os

import pytest

from support.errors import get_errno
from support.files import MIB, assert_same_bytes
from support.io_uring import IoUring

FILE_POSITION = -1


@pytest.mark.parametrize("length", [100, 3 * MIB])
@pytest.mark.parametrize("second_call", ["io_uring", "write"])
def test_write_at_the_file_position_never_overwrites_the_previous_one(directory, length, second_call):
    first, second = b"a" * length, b"b" * length
    with IoUring() as ring, (directory / "file").open("wb", buffering=0) as file:
        file.write(b"header")
        assert ring.write(file.fileno(), first, FILE_POSITION) == length
        if second_call == "io_uring":
            error_number = get_errno(ring.write, file.fileno(), second, FILE_POSITION)
        else:
            error_number = get_errno(file.write, second)
    assert error_number in (0, errno.EINVAL)
    assert_same_bytes((directory / "file").read_bytes(), b"header" + first + (b"" if error_number else second))


def test_read_at_the_file_position_never_repeats_the_previous_one(directory):
    (directory / "file").write_bytes(b"aaabbb")
    with IoUring() as ring, (directory / "file").open("r+b", buffering=0) as file:
        blocks = [ring.read(file.fileno(), 3, FILE_POSITION)]
        error_number = get_errno(lambda: blocks.append(ring.read(file.fileno(), 3, FILE_POSITION)))
    assert (error_number, blocks) in [(0, [b"aaa", b"bbb"]), (errno.EINVAL, [b"aaa"])]


def test_explicit_offsets_may_repeat(directory):
    with IoUring() as ring, (directory / "file").open("w+b", buffering=0) as file:
        for content in (b"aaa", b"bbb"):
            assert ring.write(file.fileno(), content, 0) == 3
            assert ring.read(file.fileno(), 3, 0) == content


@pytest.mark.parametrize("mode", ["wb", "w+b"])
def test_file_position_advances_on_a_resident_file(directory, mode):
    with IoUring() as ring, (directory / "file").open(mode, buffering=0) as file:
        file.write(b"head")
        if file.readable():
            assert os.pread(file.fileno(), 4, 0) == b"head"
        assert [ring.write(file.fileno(), record, FILE_POSITION) for record in (b"aaaa", b"bbbb")] == [4, 4]
    with IoUring() as ring, (directory / "file").open("rb", buffering=0) as file:
        assert [ring.read(file.fileno(), 4, FILE_POSITION) for _ in range(4)] == [b"head", b"aaaa", b"bbbb", b""]


def test_file_position_never_repeats_silently_on_a_released_file(shared_cluster, directory):
    path = directory / "file"
    path.write_bytes(b"head")
    shared_cluster.archive_and_release(path)
    with IoUring() as ring, path.open("r+b", buffering=0) as file:
        assert file.read() == b"head"
        assert os.pread(file.fileno(), 4, 0) == b"head"
        records = [
            record
            for record in (b"aaaa", b"bbbb", b"cccc")
            if get_errno(ring.write, file.fileno(), record, FILE_POSITION) == 0
        ]
    assert records
    assert path.read_bytes() == b"".join([b"head", *records])
