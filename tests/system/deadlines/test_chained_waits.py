"""A call can wait for one stalled or slow request after another, behind locks that their holders do not show."""

import errno
import os
import threading
import time

import pytest

from support import partition
from support.errors import get_errno
from support.marks import requires_root
from support.partial_outage import ROOT_SHARD, choose_dead_shard, create_directory_on_shard
from support.timed_calls import CALL_TIMEOUT, time_calls
from support.waiting import start_call

STAT_COUNT = 20
SYNC_DURATION_MS = 100_000
JOB_COUNT = 8
JOB_INTERVAL = 1.2
RETRY_DELAY = 0.3


@pytest.mark.cluster_options(shards=1, leader_balancing_delay="0s")
def test_stats_of_one_name_end_while_its_create_cannot_commit(disk_faults, cluster):
    first_directory, second_directory = (mount / "run" for mount in cluster.mounts)
    first_directory.mkdir()
    second_directory.stat()
    leader = cluster.get_status()["shards"][0]["leader"]
    followers = [process for process in cluster.list_processes("meta") if process.name != leader]
    with disk_faults.inject("slow_sync", SYNC_DURATION_MS, *followers), time_calls(cluster) as calls:
        assert get_errno(os.mknod, first_directory / "done") in (errno.ETIMEDOUT, errno.EAGAIN)
        for _ in range(STAT_COUNT):
            calls.start_call(os.stat, second_directory / "done", interval=0)
        assert set(calls.wait_for_errnos()) <= {errno.EAGAIN, errno.ENOENT}
        cluster.kill(*followers)


@pytest.mark.cluster_options(meta_nodes=6, mounts=1)
def test_create_ends_behind_removals_that_wait_for_busy_directories(cluster):
    (mount,) = cluster.mounts
    dead_shard, victims = choose_dead_shard(cluster)
    parent = create_directory_on_shard(mount, mount / "runs", ROOT_SHARD)
    directories = [create_directory_on_shard(mount, parent / str(index), ROOT_SHARD) for index in range(JOB_COUNT)]
    outputs = [create_directory_on_shard(mount, directory / "output", dead_shard) for directory in directories]
    cluster.kill(*victims)
    stop_event = threading.Event()

    def repeat_removal(path):
        while not stop_event.wait(RETRY_DELAY):
            get_errno(os.rmdir, path)

    with time_calls(cluster) as calls:
        try:
            # Each removal of a job's directory then arrives just after that job has begun another attempt.
            for output in reversed(outputs):
                start_call(repeat_removal, output)
                time.sleep(JOB_INTERVAL)
            for directory in directories:
                calls.start_call(os.rmdir, directory, interval=0.05)
            calls.start_call(os.mknod, parent / "new", interval=0)
            assert set(calls.wait_for_errnos()[:JOB_COUNT]) <= {errno.ENOTEMPTY, errno.EAGAIN, errno.ETIMEDOUT}
        finally:
            stop_event.set()


@requires_root
@pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, movers=1, mounts=1, lease_duration="100ms")
def test_stats_of_an_absent_name_end_on_a_slow_link(stopped_cluster):
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    # A lease has ended when it arrives, so each lookup asks the shard.
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), delay=0.4), time_calls(cluster) as calls:
        for _ in range(100):
            calls.start_call(os.stat, cluster.mounts[0] / "absent", interval=0)
        assert set(calls.wait_for_errnos()) <= {errno.EAGAIN, errno.ENOENT}


@pytest.mark.cluster_options(data_nodes=3, mounts=1)
def test_calls_on_names_succeed_beside_copies_that_wait_for_data_nodes(cluster):
    (mount,) = cluster.mounts

    def copy_file(path):
        with path.open("wb", buffering=0) as file:
            file.write(bytes(200_000))
            os.utime(file.fileno(), (1, 1))

    copies = []
    with cluster.pause(*cluster.list_processes("data")[:2]):
        end_time = time.monotonic() + CALL_TIMEOUT
        while time.monotonic() < end_time:
            copies.append(start_call(get_errno, copy_file, mount / f"copy-{len(copies)}"))
            os.mknod(mount / "empty")
            os.unlink(mount / "empty")
            time.sleep(0.5)
    assert {errno.EAGAIN, errno.ETIMEDOUT} & {copy.result() for copy in copies}
