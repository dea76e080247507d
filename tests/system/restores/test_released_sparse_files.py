"""A released file shows its true block count. See docs/users/using-firn.md."""

import os

import pytest

from support.files import KIB, MIB, write_file


@pytest.mark.parametrize("hole_size", [0, 64 * MIB])
def test_release_keeps_the_block_count(shared_cluster, directory, hole_size):
    path = directory / "file"
    write_file(path, 64 * KIB)
    os.truncate(path, 64 * KIB + hole_size)
    block_count = path.stat().st_blocks
    shared_cluster.archive_and_release(path)
    assert path.stat().st_blocks == block_count
