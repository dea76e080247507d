"""A write that the kernel splits into requests, beside a fault and another mount's write of the same bytes."""

import os

import pytest

from support.files import MIB
from support.waiting import start_call, wait_until

RECORD_SIZE = 16 * MIB


@pytest.mark.cluster_options(shards=1)
@pytest.mark.parametrize("pauses_during_write", [False, True], ids=["after", "during"])
def test_paused_write_is_not_mixed_with_another(cluster, pauses_during_write):
    paths = [mount / "record" for mount in cluster.mounts[:2]]
    first_mount = cluster.get_process("mount-0")
    with paths[0].open("wb", buffering=0) as first, paths[1].open("r+b", buffering=0) as second:
        first.truncate(2 * RECORD_SIZE)
        first_write = start_call(os.pwrite, first.fileno(), b"A" * RECORD_SIZE, 0)
        wait_until(lambda: os.pread(second.fileno(), 1, 0) == b"A", "the first request's commit", interval=0.001)
        if not pauses_during_write:
            first_write.result(60)
        with cluster.pause(first_mount):
            assert os.pwrite(second.fileno(), b"B" * RECORD_SIZE, 0) == RECORD_SIZE
            os.fsync(second.fileno())
        first_count = first_write.result(60)
        os.fsync(first.fileno())
    content = paths[1].read_bytes()
    byte_counts = [content.count(b"A"), content.count(b"B")]
    assert RECORD_SIZE in byte_counts, f"the first write returned {first_count}"
