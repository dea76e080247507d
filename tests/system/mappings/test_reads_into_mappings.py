"""Uncached reads whose buffer is a shared mapping of another file. The kernel pins that buffer's pages."""

import os
import sys

import pytest

from support.files import MIB, assert_same_bytes

READ_INTO_MAPPING = """
import mmap, os, sys
with open(sys.argv[1], "rb", buffering=0) as source, open(sys.argv[2], "w+b", buffering=0) as output:
    output.truncate(4 * 2**20)
    with mmap.mmap(output.fileno(), 2**20) as mapping:
        assert source.readinto(mapping) == len(mapping)
        mapping.flush()
    os.fsync(output.fileno())
"""
READ_SEGMENTS = """
import mmap, os, sys
os.chdir(sys.argv[1])
source, output = os.open("source", os.O_RDONLY), os.open("output", os.O_RDWR | os.O_CREAT)
os.ftruncate(output, 4 * 2**20)
mapping = mmap.mmap(output, 0)
view = memoryview(mapping)
assert os.preadv(source, [view[3_000_000:3_000_100], view[5:2_500_005]], 7) == 2_500_100
os.lseek(source, -50, os.SEEK_END)
assert os.readv(source, [view[4_000_000:]]) == 50
mapping.flush()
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


@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
@pytest.mark.parametrize("call_name", CALLS)
def test_released_data_reaches_a_mapped_buffer(cluster, call_name):
    check_read_into_mapping(cluster, cluster.mounts[0], call_name)


@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
@pytest.mark.parametrize("call_name", ["local_stat", "remote_write"])
def test_released_data_reaches_a_mapped_buffer_on_another_mount(cluster, call_name):
    check_read_into_mapping(cluster, cluster.mounts[1], call_name)


def check_read_into_mapping(cluster, source_mount, call_name):
    content = cluster.create_released_file("source", MIB)
    source_path = source_mount / "source"
    output_paths = [mount / "output" for mount in cluster.mounts]
    with cluster.pause_archive():
        reader = cluster.spawn(sys.executable, "-c", READ_INTO_MAPPING, source_path, output_paths[0])
        cluster.wait_until_restoring(source_path)
        CALLS[call_name](output_paths)
    assert reader.wait(timeout=60) == 0
    assert_same_bytes(output_paths[1].read_bytes()[:MIB], content)


@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
def test_split_reads_change_only_their_mapped_buffers(cluster):
    content = cluster.create_released_file("source", 3 * MIB)
    reader = cluster.spawn(sys.executable, "-c", READ_SEGMENTS, cluster.mounts[0])
    assert reader.wait(timeout=60) == 0
    expected = bytearray(4 * MIB)
    expected[3_000_000:3_000_100] = content[7:107]
    expected[5:2_500_005] = content[107:2_500_107]
    expected[4_000_000:4_000_050] = content[-50:]
    assert_same_bytes((cluster.mounts[1] / "output").read_bytes(), bytes(expected))
