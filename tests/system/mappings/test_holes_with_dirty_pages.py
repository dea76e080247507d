"""A hole that has a dirty page is data, also while that page cannot be written back."""

import mmap
import os

from support.files import KIB, MIB


def test_dirty_pages_are_data_while_data_nodes_are_down(cluster):
    data_nodes = cluster.list_processes("data")  # A subprocess's close would write back the dirty pages.
    path = cluster.mounts[0] / "file"
    with path.open("w+b", buffering=0) as file:
        file.truncate(4 * MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[MIB : MIB + 64 * KIB] = b"a" * 64 * KIB
            with cluster.pause(*data_nodes):
                assert path.stat().st_blocks > 0
                assert file.seek(0, os.SEEK_DATA) <= MIB
                assert file.seek(MIB, os.SEEK_HOLE) >= MIB + 64 * KIB
