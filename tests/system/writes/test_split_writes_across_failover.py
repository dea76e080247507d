"""A failover must not shorten a write whose later bytes another mount has changed before the write reached them."""

import os
import threading

import pytest

from support.files import MIB
from support.waiting import call_within, start_call, wait_until

FILE_COUNT = 4
BLOCK = b"A" * (2 * MIB)


@pytest.mark.cluster_options(shards=1, movers=1)
@pytest.mark.parametrize(
    ("kills_leader", "record_offset", "record_size"),
    [(False, MIB + 5000, 10), (True, MIB + 5000, 10), (True, MIB, 2 * MIB)],
)
def test_write_is_complete_beside_a_write_ahead_of_it(cluster, kills_leader, record_offset, record_size):
    leader = cluster.find_leader()
    stop = threading.Event()
    block_counts, record_counts = [], []

    def write_until_stopped(path, data, offset, counts):
        with path.open("r+b", buffering=0) as file:
            while not stop.is_set():
                counts.append(os.pwrite(file.fileno(), data, offset))

    writers = []
    try:
        for index in range(FILE_COUNT):
            first_path, second_path = (mount / f"file-{index}" for mount in cluster.mounts)
            with first_path.open("wb") as file:
                file.truncate(2 * len(BLOCK))
            writers.append(start_call(write_until_stopped, first_path, BLOCK, 0, block_counts))
            writers.append(
                start_call(write_until_stopped, second_path, b"B" * record_size, record_offset, record_counts)
            )
        wait_until(lambda: len(block_counts) >= 4 * FILE_COUNT, "the first writes")
        if kills_leader:
            cluster.kill(leader)
        call_within(30, (cluster.mounts[1] / "other").mkdir)
    finally:
        stop.set()
    for writer in writers:
        writer.result(60)
    assert (set(block_counts), set(record_counts)) == ({len(BLOCK)}, {record_size})
