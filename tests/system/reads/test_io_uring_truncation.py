"""IORING_OP_FTRUNCATE behaves as ftruncate does."""

import os

import pytest

from support.errors import get_errno
from support.io_uring import IoUring
from support.marks import KERNEL_VERSION, reproduces_open_bug


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="needs Linux 6.9")
@reproduces_open_bug("a truncation by io_uring to the end of the last write gives ESTALE")
def test_io_uring_truncates_a_preallocated_file(cluster):
    with (cluster.mounts[0] / "file").open("wb", buffering=0) as file, IoUring() as ring:
        os.posix_fallocate(file.fileno(), 0, 100_000)
        file.write(bytes(100))

        assert get_errno(ring.truncate, file.fileno(), 100) == 0

    assert (cluster.mounts[1] / "file").stat().st_size == 100
