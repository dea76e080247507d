"""A restore that is cancelled between the log entries of its swap."""

import os
import time

import pytest

EXTENT_COUNT = 30_000
STRIDE = 300


@pytest.mark.cluster_options(archive_seek_time="50ms")
def test_release_frees_the_part_that_a_cancelled_restore_has_swapped(cluster):
    path = cluster.mounts[0] / "sparse"
    with path.open("wb", buffering=0) as file:
        for index in range(EXTENT_COUNT):
            os.pwrite(file.fileno(), b"x" * (STRIDE // 2), index * STRIDE)
    cluster.archive_and_release(path)
    for index in range(20):
        cluster.run_firn("hsm", "restore", path)
        time.sleep(index * 0.02)
        cluster.run_firn("hsm", "cancel", path)
        cluster.run_firn("hsm", "release", path)
        assert cluster.get_status()["fast_tier"]["resident_bytes"] == 0
