"""A write to a shared file from anonymous memory whose pages have never been accessed."""

import mmap
import os

import pytest

from support import partition
from support.files import MIB
from support.marks import requires_root
from support.timed_calls import time_calls

# A large block from calloc follows a header, so only its first page is resident.
HEADER_SIZE = 16

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_threads=1, movers=1)]


def test_shared_write_of_untouched_memory_ends_on_a_high_latency_link(stopped_cluster):
    """The kernel ends a request at each page that is not resident."""
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    (cluster.mounts[0] / "file").write_bytes(os.urandom(2 * MIB))  # Opens the connections.
    memory = mmap.mmap(-1, MIB, flags=mmap.MAP_PRIVATE)
    memory[:HEADER_SIZE] = bytes(HEADER_SIZE)
    buffer = memoryview(memory)[HEADER_SIZE:]
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), delay=0.3), time_calls(cluster) as calls:
        calls.open_file(cluster.mounts[1] / "file", os.O_RDWR)
        descriptor = calls.open_file(cluster.mounts[0] / "file", os.O_RDWR)
        calls.start_call(os.write, descriptor, buffer)
        assert calls.wait_for_errnos() == [0]
