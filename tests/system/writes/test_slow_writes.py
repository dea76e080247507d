"""Buffered writes beside a slow link, a shard that is down, and the end of the mount."""

import ctypes
import errno
import os
import signal
import time

import pytest

from support import partition
from support.errors import get_errno
from support.files import MIB, assert_same_bytes, create_directories, make_content, write_file
from support.marks import requires_root
from support.processes import has_exited
from support.waiting import call_within, map_in_parallel, wait_until

pytestmark = requires_root


@pytest.mark.parametrize(("mode", "size"), [("wb", 60 * MIB), ("ab", 100 * MIB)])
def test_large_file_is_committed_over_a_slow_link(stopped_cluster, mode, size):
    """The append is one commit, whose chunks take longer than data nodes keep them without a request."""
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    content = make_content("file", size)
    with (
        partition.slow_down_link(cluster, cluster.get_process("mount-0"), bits_per_second=100e6),
        (cluster.mounts[0] / "file").open(mode) as file,
    ):
        file.write(content)
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), content)


@pytest.mark.cluster_options(shards=6, meta_nodes=6, meta_threads=1, mounts=1)
def test_shard_that_is_down_does_not_block_writes_to_others(cluster):
    directories = {path.stat().st_ino >> 48: path for path in create_directories(cluster.mounts[0], 24)}
    nodes = [cluster.get_process(name) for name in ("meta-3", "meta-4")]  # A majority of shard 4, and none of shard 1.
    descriptors = [os.open(directories[4] / f"file{index}", os.O_WRONLY | os.O_CREAT) for index in range(5)]

    def write_until_error(descriptor):
        while (error_number := get_errno(os.write, descriptor, bytes(MIB))) == 0:
            pass
        return error_number

    with cluster.pause(*nodes):
        assert set(map_in_parallel(write_until_error, descriptors)) == {errno.ETIMEDOUT}
        content = call_within(30, write_file, directories[1] / "file", 20 * MIB)
        assert_same_bytes((directories[1] / "file").read_bytes(), content)
    for descriptor in descriptors:
        get_errno(os.close, descriptor)


def terminate_with_buffered_writes(cluster, wait):
    """Returns the size that another mount sees. `wait` gets the mount's pid, while the data nodes are paused."""
    mount, data_nodes = cluster.get_process("mount-0"), cluster.list_processes("data")
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    with cluster.pause(*data_nodes):
        os.write(descriptor, bytes(MIB))
        cluster.expected_down.add(mount.name)
        os.kill(mount.pid, signal.SIGTERM)
        wait(mount.pid)
    wait_until(lambda: has_exited(mount.pid), "the exit of the mount")
    get_errno(os.close, descriptor)
    return (cluster.mounts[1] / "file").stat().st_size


def test_sigterm_waits_for_buffered_writes(cluster):
    assert terminate_with_buffered_writes(cluster, lambda _: time.sleep(7)) == MIB


def test_sigterm_reports_the_writes_that_it_cannot_commit(cluster):
    def wait_for_exit(pid):
        wait_until(lambda: has_exited(pid), "the exit of the mount", timeout=45)

    assert terminate_with_buffered_writes(cluster, wait_for_exit) == 0
    assert "the buffered writes to 1 files were not committed" in cluster.read_logs()["mount-0"]


def test_syncfs_commits_no_buffered_write(cluster):
    mount = cluster.get_process("mount-0")
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"data")
    result = ctypes.CDLL(None).syncfs(descriptor)
    cluster.kill(mount)
    get_errno(os.close, descriptor)
    assert (result, (cluster.mounts[1] / "file").read_bytes()) == (0, b"")
