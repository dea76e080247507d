"""A mount that cannot see its callers refuses a write that could silently replace other data."""

import errno
import os

import pytest

from support.errors import get_errno
from support.io_uring import IoUring
from support.marks import requires_root

pytestmark = requires_root


@pytest.fixture
def isolated_cluster(stopped_cluster):
    stopped_cluster.isolates_mounts = True
    stopped_cluster.start_all()
    return stopped_cluster


def test_append_flag_replaces_no_record_and_positioned_writes_succeed(isolated_cluster):
    paths = [mount / "file" for mount in isolated_cluster.mounts]
    records = [bytes([letter]) * size for letter, size in zip(b"abcdef", (4, 4, 5000, 9000, 4, 4), strict=True)]
    with paths[0].open("wb", buffering=0) as first, paths[1].open("r+b", buffering=0) as second:
        os.fsync(first.fileno())
        for file, record in zip([first, second] * 3, records, strict=True):
            arguments = (file.fileno(), [record], 0, os.RWF_APPEND)
            if (error_number := get_errno(os.pwritev, *arguments)) != 0:
                assert (error_number, os.pwritev(*arguments)) == (errno.ESTALE, len(record))
            os.fsync(file.fileno())
        size = sum(map(len, records))
        for file, offset in ((first, size + 4), (second, size)):
            os.pwrite(file.fileno(), b"tail", offset)
            os.fsync(file.fileno())
    assert paths[0].read_bytes() == b"".join(records) + b"tail" * 2


def test_io_uring_replaces_no_record_of_a_released_file(isolated_cluster):
    path = isolated_cluster.mounts[0] / "file"
    content = isolated_cluster.create_released_file(path.name, 10)
    with IoUring() as ring, path.open("r+b", buffering=0) as file:
        file.seek(0, os.SEEK_END)
        records = [record for record in (b"aa", b"bb", b"cc") if get_errno(ring.write, file.fileno(), record, -1) == 0]
    assert records
    assert path.read_bytes() == b"".join([content, *records])
