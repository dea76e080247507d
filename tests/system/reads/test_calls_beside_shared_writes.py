"""Calls on the mount of a running write to a file that another mount has open."""

import os
import time

import pytest

from support.files import KIB, MIB
from support.waiting import start_blocking_call


@pytest.mark.parametrize("has_write", [False, True])
def test_stat_beside_a_write_shows_a_truncation(cluster, has_write):
    paths = [mount / "file" for mount in cluster.mounts]
    paths[1].write_bytes(bytes(MIB))
    data_nodes = cluster.list_processes("data")
    with paths[1].open("r+b") as other_file, paths[0].open("r+b") as file:
        with cluster.pause(*data_nodes):
            write = start_blocking_call(os.pwrite, file.fileno(), b"x" if has_write else b"", 0)
            time.sleep(0.5)
            other_file.truncate(64 * KIB)
            size = paths[0].stat().st_size
        write.result(timeout=30)
    assert size == 64 * KIB
