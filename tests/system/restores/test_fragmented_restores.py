"""The restore of sparse files with many ranges does not stall their shard."""

import multiprocessing
import os
import time

import pytest

from support.waiting import call_within

FILE_COUNT = 28
RANGE = b"12345678"
RANGE_COUNT = 250_000
CALL_TIMEOUT = 10
PROBE_DURATION = 40

pytestmark = [pytest.mark.timeout(500), pytest.mark.cluster_options(shards=1, archive_volume_size="4MiB", movers=4)]


def write_ranges(path, stride):
    with path.open("wb", buffering=0) as file:
        if stride == len(RANGE):
            file.write(RANGE * RANGE_COUNT)
            return
        for index in range(RANGE_COUNT):
            os.pwrite(file.fileno(), RANGE, index * stride)


@pytest.mark.parametrize("stride", [len(RANGE), 4 * len(RANGE)], ids=["dense", "sparse"])
def test_calls_succeed_during_the_restore_of_fragmented_files(cluster, stride, is_full_size):
    if not is_full_size:
        pytest.skip("writing the files takes minutes")
    directory = cluster.mounts[0] / "files"
    directory.mkdir()
    paths = [cluster.mounts[index % 2] / directory.name / str(index) for index in range(FILE_COUNT)]
    with multiprocessing.get_context("fork").Pool(4) as pool:
        pool.starmap(write_ranges, [(path, stride) for path in paths])
    cluster.archive_and_release(directory)
    cluster.run_firn("hsm", "restore", "-r", directory)
    end_time = time.monotonic() + PROBE_DURATION
    while (start_time := time.monotonic()) < end_time:
        call_within(CALL_TIMEOUT, (cluster.mounts[1] / f"probe{start_time}").mkdir)
        time.sleep(0.2)
