"""A write that the kernel splits into requests, beside a fault and another mount's write of the same bytes."""

import os

import pytest

from support.files import MIB
from support.marks import requires_root
from support.waiting import call_within, start_call, wait_until

RECORD_SIZE = 16 * MIB

pytestmark = pytest.mark.cluster_options(shards=1)


def check_paused_write(cluster, pauses_during_write=True, failover=None):
    paths = [mount / "record" for mount in cluster.mounts[:2]]
    first_mount, leader = cluster.get_process("mount-0"), cluster.find_leader()

    def cause_failover(moment):
        if moment == failover:
            cluster.kill(leader)
            call_within(30, (cluster.mounts[1] / "other").mkdir)

    with paths[0].open("wb", buffering=0) as first, paths[1].open("r+b", buffering=0) as second:
        first.truncate(2 * RECORD_SIZE)
        first_write = start_call(os.pwrite, first.fileno(), b"A" * RECORD_SIZE, 0)
        wait_until(lambda: os.pread(second.fileno(), 1, 0) == b"A", "the first request's commit", interval=0.001)
        if not pauses_during_write:
            first_write.result(60)
        with cluster.pause(first_mount):
            cause_failover("before")
            assert os.pwrite(second.fileno(), b"B" * RECORD_SIZE, 0) == RECORD_SIZE
            os.fsync(second.fileno())
            cause_failover("after")
        first_count = first_write.result(60)
        os.fsync(first.fileno())
    content = paths[1].read_bytes()
    byte_counts = [content.count(b"A"), content.count(b"B")]
    assert RECORD_SIZE in byte_counts, f"the first write returned {first_count}"


@pytest.mark.parametrize("pauses_during_write", [False, True], ids=["after", "during"])
def test_paused_write_is_not_mixed_with_another(cluster, pauses_during_write):
    check_paused_write(cluster, pauses_during_write)


@pytest.mark.parametrize("failover", ["before", "after"])
def test_write_that_is_paused_across_a_failover_is_not_mixed(cluster, failover):
    check_paused_write(cluster, failover=failover)


@requires_root
def test_paused_write_of_an_untraceable_caller_is_not_mixed(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    check_paused_write(stopped_cluster)


@pytest.mark.cluster_options(mounts=4)
def test_failover_shortens_no_disjoint_write(cluster):
    block_size, round_count = 4 * MIB, 12
    leader = cluster.find_leader()
    descriptors = [os.open(mount / "file", os.O_WRONLY | os.O_CREAT) for mount in cluster.mounts]
    counts = []

    def write_blocks(rank):
        for round_index in range(round_count):
            offset = (round_index * len(descriptors) + rank) * block_size
            counts.append(os.pwrite(descriptors[rank], b"A" * block_size, offset))
        os.close(descriptors[rank])

    writers = [start_call(write_blocks, rank) for rank in range(len(descriptors))]
    wait_until(lambda: len(counts) >= 2 * len(descriptors), "the first writes", interval=0.001)
    cluster.kill(leader)
    for writer in writers:
        writer.result(60)
    assert set(counts) == {block_size}
