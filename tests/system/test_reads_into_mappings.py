"""Uncached reads whose buffer is a shared mapping of another file. The kernel pins that buffer's pages."""

import os
import sys

import pytest

from support.files import MIB, assert_same_bytes
from support.marks import expect_failure, requires_visible_callers

BUG = "an invalidation drops the pages that a waiting read has pinned, so its bytes never reach the mapped file"
READ_INTO_MAPPING = """
import mmap, os, sys
with open(sys.argv[1], "rb", buffering=0) as source, open(sys.argv[2], "w+b", buffering=0) as output:
    output.truncate(4 * 2**20)
    with mmap.mmap(output.fileno(), 2**20) as mapping:
        assert source.readinto(mapping) == len(mapping)
        mapping.flush()
    os.fsync(output.fileno())
"""


def write_other_range(path):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"x", 3 * MIB)


CALLS = {
    "none": lambda _: None,
    "local_stat": lambda paths: paths[0].stat(),
    "remote_stat": lambda paths: paths[1].stat(),
    "remote_write": lambda paths: write_other_range(paths[1]),
}
FAILING_CALLS = [pytest.param(name, marks=expect_failure(BUG, strict=False)) for name in CALLS if name != "none"]


@requires_visible_callers
@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
@pytest.mark.parametrize("call_name", ["none", *FAILING_CALLS])
def test_released_data_reaches_a_mapped_buffer(cluster, call_name):
    content = cluster.create_released_file("source", MIB)
    source_path = cluster.mounts[0] / "source"
    output_paths = [mount / "output" for mount in cluster.mounts]
    with cluster.pause_archive():
        reader = cluster.spawn(sys.executable, "-c", READ_INTO_MAPPING, source_path, output_paths[0])
        cluster.wait_until_restoring(source_path)
        CALLS[call_name](output_paths)
    assert reader.wait(timeout=60) == 0
    assert_same_bytes(output_paths[1].read_bytes()[:MIB], content)
