"""The 30 s bound of a system call includes its wait for the kernel's locks on inodes and pages."""

import errno
import os
import threading
import time

import pytest

from support.errors import get_errno
from support.files import KIB, MIB, write_file
from support.marks import requires_root
from support.partition import create_network_namespace, get_port, slow_down_packets
from support.processes import throttle_process
from support.timed_calls import START_INTERVAL, time_calls
from support.waiting import start_call

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, mounts=1, movers=1)]

SLOW_ARCHIVE = {"archive_bandwidth": "256KiB", "data_nodes": 1}


def create_directory(mount):
    (mount / "run").mkdir()
    return mount / "run"


def fill_tier(mount, mebibyte_count):
    with (mount / "earlier-output").open("wb", buffering=0) as file:
        for _ in range(mebibyte_count):
            file.write(b"x" * MIB)


def test_unlink_during_large_writes(stopped_cluster):
    cluster = stopped_cluster
    create_network_namespace(cluster)
    cluster.start_all(data_nodes=1)
    directory = create_directory(cluster.mounts[0])
    link = slow_down_packets(cluster, f"tcp dport {get_port(cluster.get_process('data-0'))}", bits_per_second=120e6)
    block = b"y" * (24 * MIB)
    with link, time_calls(cluster) as calls:
        descriptors = [calls.open_file(directory / "checkpoint", os.O_CREAT | os.O_WRONLY) for _ in range(48)]
        for rank, descriptor in enumerate(descriptors):
            start_call(os.pwrite, descriptor, block, rank % 8 * len(block))
        time.sleep(0.5)
        calls.start_call(os.unlink, directory / "checkpoint")
        calls.start_calls_on_other_names(directory)
        assert calls.wait_for_errnos() == [0, errno.ENOENT, 0]


@pytest.mark.cluster_options(fast_tier_capacity="640MiB", **SLOW_ARCHIVE)
def test_rename_during_throttled_write(cluster):
    directory = create_directory(cluster.mounts[0])
    fill_tier(cluster.mounts[0], 550)
    with time_calls(cluster) as calls:
        descriptor = calls.open_file(directory / "output.tmp", os.O_CREAT | os.O_WRONLY)
        start_call(os.write, descriptor, b"y" * (85 * MIB))
        time.sleep(0.5)
        calls.start_call(os.rename, directory / "output.tmp", directory / "output")
        calls.start_calls_on_other_names(directory)
        assert calls.wait_for_errnos() == [0, errno.ENOENT, 0]


def test_unlink_behind_fsync_queue(cluster):
    directory = create_directory(cluster.mounts[0])
    write_file(directory / "job.log", 100 * KIB)
    data_nodes = cluster.list_processes("data")
    with cluster.pause(*data_nodes[:2]), time_calls(cluster) as calls:
        descriptors = [calls.open_file(directory / "job.log", os.O_WRONLY | os.O_APPEND) for _ in range(4)]
        for descriptor in descriptors:
            os.write(descriptor, b"step done\n")
        for descriptor in descriptors:
            start_call(os.fsync, descriptor)
            time.sleep(START_INTERVAL)
        calls.start_call(os.unlink, directory / "job.log")
        calls.start_calls_on_other_names(directory)
        assert calls.wait_for_errnos() == [0, errno.ENOENT, 0]


def test_fsync_queue_without_servers(cluster):
    path = cluster.mounts[0] / "file"
    write_file(path, 100 * KIB)
    servers = cluster.list_processes("meta") + cluster.list_processes("data")
    with time_calls(cluster) as calls:
        *descriptors, late_descriptor = [calls.open_file(path, os.O_WRONLY) for _ in range(4)]
        for index, descriptor in enumerate(descriptors):
            os.pwrite(descriptor, b"x" * 100, 100 * index)
        with cluster.pause(*servers):
            for descriptor in descriptors:
                calls.start_call(os.fsync, descriptor)
            calls.start_call(os.pwrite, late_descriptor, b"x" * 100, 300)
            assert len(calls.wait_for_errnos()) == 4


@pytest.mark.cluster_options(fast_tier_capacity="32MiB", archive_mount_latency="5m")
def test_unlinks_behind_writers_on_full_tier(cluster):
    directory = create_directory(cluster.mounts[0])
    paths = [directory / f"rank-{index}" for index in range(8)]

    def write_log(descriptor):
        while get_errno(os.write, descriptor, b"x" * 200_000) in (0, errno.ENOSPC, errno.ETIMEDOUT):
            time.sleep(0.001)

    with time_calls(cluster) as calls:
        descriptors = [calls.open_file(path, os.O_CREAT | os.O_WRONLY | os.O_APPEND) for path in paths]
        fill_tier(cluster.mounts[0], 31)
        for descriptor in reversed(descriptors):
            start_call(write_log, descriptor)
            time.sleep(0.1)
        time.sleep(3)
        for path in paths:
            calls.start_call(os.unlink, path, interval=0.01)
        calls.start_calls_on_other_names(directory)
        assert calls.wait_for_errnos()[: len(paths)] == [0] * len(paths)


@pytest.mark.cluster_options(mounts=2)
def test_unlink_behind_page_fills(cluster):
    remote_path = create_directory(cluster.mounts[1]) / "input"
    write_file(remote_path, 4 * MIB)
    path = cluster.mounts[0] / "run/input"
    cluster.kill(*cluster.list_processes("data"))
    with time_calls(cluster) as calls:
        for index, descriptor in enumerate([calls.open_file(path, os.O_RDONLY) for _ in range(6)]):
            start_call(os.pread, descriptor, 100, index // 2 * MIB)
            time.sleep(START_INTERVAL)
        os.truncate(remote_path, 3 * MIB)
        calls.start_call(os.stat, path, interval=0.7)
        calls.start_call(os.unlink, path)
        calls.start_calls_on_other_names(path.parent)
        assert calls.wait_for_errnos() == [0, 0, errno.ENOENT, 0]


@pytest.mark.cluster_options(mounts=2)
def test_readers_of_unreachable_page(cluster):
    write_file(cluster.mounts[1] / "input", MIB)
    cluster.kill(*cluster.list_processes("data"))
    with time_calls(cluster) as calls:
        for descriptor in [calls.open_file(cluster.mounts[0] / "input", os.O_RDONLY) for _ in range(4)]:
            calls.start_call(os.pread, descriptor, 64 * KIB, 0, interval=0)
        assert calls.wait_for_errnos() == [errno.ETIMEDOUT] * 4


@pytest.mark.cluster_options(meta_nodes=1)
def test_series_of_idle_threads_is_not_taken_for_a_queue(cluster):
    """Each thread makes its only call when the previous one has returned."""
    turns = [threading.Event() for _ in range(200)]
    end_time = time.monotonic() + 15

    def create_directory_in_turn(index):
        turns[index].wait()
        error_number = get_errno(os.mkdir, cluster.mounts[0] / str(index)) if time.monotonic() < end_time else 0
        turns[(index + 1) % len(turns)].set()
        return error_number

    calls = [start_call(create_directory_in_turn, index) for index in range(len(turns))]
    with throttle_process(cluster.get_process("meta-0").pid, 0.15, 0.001):
        turns[0].set()
        assert {call.result() for call in calls} == {0}


@pytest.mark.cluster_options(meta_nodes=1)
def test_untraceable_callers_queue_without_capability(stopped_cluster):
    cluster = stopped_cluster
    cluster.denies_tracing = True
    cluster.launcher = ["setpriv", "--bounding-set", "-dac_read_search"]
    cluster.start_all()
    with throttle_process(cluster.get_process("meta-0").pid, 0.15, 0.001), time_calls(cluster) as calls:
        for index in range(400):
            calls.start_call(os.mkdir, cluster.mounts[0] / str(index), interval=0)
        assert 0 in calls.wait_for_errnos()


@pytest.mark.cluster_options(fast_tier_capacity="200MiB", **SLOW_ARCHIVE)
def test_throttled_writers_of_one_file(cluster):
    fill_tier(cluster.mounts[0], 172)
    block = b"y" * (512 * KIB)
    with time_calls(cluster) as calls:
        descriptors = [calls.open_file(cluster.mounts[0] / "output", os.O_CREAT | os.O_WRONLY) for _ in range(32)]
        for rank, descriptor in enumerate(descriptors):
            calls.start_call(os.pwrite, descriptor, block, rank * len(block), interval=0)
        assert calls.wait_for_errnos() == [0] * len(descriptors)
