"""A released file shows its true block count. See docs/mount.md."""

import os

import pytest

from support.files import KIB, MIB, write_file
from support.marks import expect_failure


@pytest.mark.parametrize(
    "hole_size", [0, pytest.param(64 * MIB, marks=expect_failure("the holes of a released file count as blocks"))]
)
def test_release_keeps_the_block_count(shared_cluster, directory, hole_size):
    path = directory / "file"
    write_file(path, 64 * KIB)
    os.truncate(path, 64 * KIB + hole_size)
    block_count = path.stat().st_blocks
    shared_cluster.archive_and_release(path)
    assert path.stat().st_blocks == block_count
