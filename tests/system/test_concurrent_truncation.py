"""Cached reads while a truncate or fallocate on their own mount keeps the kernel from lowering its size."""

import os
import time

import pytest

from support.marks import requires_visible_callers
from support.waiting import start_call


@requires_visible_callers
@pytest.mark.parametrize(
    "resize",
    [lambda descriptor: os.ftruncate(descriptor, 50), lambda descriptor: os.posix_fallocate(descriptor, 0, 200)],
    ids=["truncate", "fallocate"],
)
def test_read_during_size_change_shows_no_zeros_beyond_the_size(cluster, disk_faults, resize):
    for index in range(3):
        local, remote = (mount / f"file{index}" for mount in cluster.mounts)
        remote.write_bytes(b"x" * 3000)
        with local.open("r+b", buffering=0) as writer:
            assert len(writer.read()) == 3000
            os.truncate(remote, 100)
            with (
                local.open("rb", buffering=0) as reader,
                disk_faults.inject("slow_sync", 300, *cluster.list_processes("meta")),
            ):
                size_change = start_call(resize, writer.fileno())
                time.sleep(0.05)
                content = os.pread(reader.fileno(), 4096, 0)
                size_change.result()
        # The truncation may zero what it removes.
        assert len(content) in (100, remote.stat().st_size)
        assert content[:50] == b"x" * 50
