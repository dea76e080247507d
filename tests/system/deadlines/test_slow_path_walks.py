"""The 30 s bound is for a system call, however many requests its path or its queue needs."""

import errno
import os
import time

import pytest

from support.errors import get_errno
from support.marks import requires_root
from support.processes import throttle_process
from support.timed_calls import time_calls
from support.waiting import start_call

pytestmark = [requires_root, pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, shards=1, mounts=2, movers=1)]


def slow_down_shard(cluster):
    return throttle_process(cluster.get_process("meta-0").pid, 0.15, 0.0005)


@pytest.mark.parametrize("callers", ["traceable", "untraceable"])
def test_deep_path_ends_in_time_and_series_of_calls_does_not_fail(stopped_cluster, callers):
    cluster = stopped_cluster
    cluster.denies_tracing = callers == "untraceable"
    cluster.start_all()
    depth = 700
    paths = [os.path.join(name, *"d" * depth) for name in ("stat", "create")]
    for path in paths:
        cluster.spawn("mkdir", "-p", cluster.mounts[1] / path).wait()
    end_time = time.monotonic() + 28

    def repeat_stat(get_name):
        while time.monotonic() < end_time:
            assert get_errno(os.stat, cluster.mounts[0] / get_name()) == errno.ENOENT

    with slow_down_shard(cluster), time_calls(cluster) as calls:
        calls.start_call(os.stat, cluster.mounts[0] / paths[0], interval=0)
        calls.start_call(os.mkdir, cluster.mounts[0] / paths[1] / "new", interval=0)
        series = [start_call(repeat_stat, get_name) for get_name in (lambda: str(time.monotonic()), lambda: "absent")]
        assert set(calls.wait_for_errnos()) <= {0, errno.EAGAIN}
        for future in series:
            future.result()


def test_seeks_to_the_end_of_one_file_end_in_time(cluster):
    """Each reads the size with the inode locked, and another mount's writer keeps that from being cached."""
    with time_calls(cluster) as calls:
        writer = calls.open_file(cluster.mounts[1] / "file", os.O_CREAT | os.O_WRONLY)
        descriptors = [calls.open_file(cluster.mounts[0] / "file", os.O_RDONLY) for _ in range(400)]

        def repeat_write():
            while True:
                os.write(writer, b"x")

        with slow_down_shard(cluster):
            start_call(repeat_write)
            time.sleep(1)
            for descriptor in descriptors:
                calls.start_call(os.lseek, descriptor, 0, os.SEEK_END, interval=0)
            assert 0 in calls.wait_for_errnos()
