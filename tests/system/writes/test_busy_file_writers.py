"""Writes on a healthy cluster with a slow link, while another call uses their file."""

import os
import time

import pytest

from support.errors import get_errno
from support.files import KIB, MIB
from support.marks import requires_root
from support.partition import create_network_namespace, get_port, slow_down_packets
from support.waiting import start_call

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=2, movers=1)]

# 1 MiB/s, so each test writes for about 20 s.
BITS_PER_SECOND = 8 * MIB
BYTE_COUNT = 19 * MIB


def start_with_slow_link(cluster):
    create_network_namespace(cluster)
    cluster.start_all()
    match = f"tcp dport {get_port(cluster.get_process('data-0'))}"
    return slow_down_packets(cluster, match, bits_per_second=BITS_PER_SECOND)


def test_stat_of_an_untraceable_caller_leaves_a_large_write_complete(stopped_cluster):
    stopped_cluster.denies_tracing = True
    with start_with_slow_link(stopped_cluster):
        path, other_path = (mount / "checkpoint" for mount in stopped_cluster.mounts)
        with path.open("wb", buffering=0) as file, other_path.open("rb"):
            write = start_call(file.write, b"y" * BYTE_COUNT)
            time.sleep(0.5)
            path.stat()
            assert write.result() == BYTE_COUNT


def test_queued_writes_succeed_beside_a_chmod(stopped_cluster):
    block = b"y" * (512 * KIB)
    with start_with_slow_link(stopped_cluster):
        path, other_path = (mount / "checkpoint" for mount in stopped_cluster.mounts)
        with path.open("wb", buffering=0) as file, other_path.open("rb"):
            offsets = range(0, BYTE_COUNT, len(block))
            writes = [start_call(get_errno, os.pwrite, file.fileno(), block, offset) for offset in offsets]
            time.sleep(0.5)
            path.chmod(0o640)
            assert [write.result() for write in writes] == [0] * len(writes)
