"""Calls on a file whose buffering mount answers the shard, but has not stored its writes yet."""

import concurrent.futures
import contextlib
import os
import subprocess
import sys
import time

import pytest

from support import partition
from support.errors import get_errno
from support.files import MIB, append_bytes, assert_same_bytes, make_content
from support.marks import requires_root
from support.waiting import start_call

# Longer than the 0.5 s after which an open gets the attributes from the buffering mount, and than a session lease.
STALL_SECONDS = 3

WRITER_SCRIPT = """
import sys
with open(sys.argv[1], "ab", buffering=0) as file:
    file.write(b"first")
    print("written", flush=True)
    sys.stdin.read()
"""


def sync_file(path):
    with path.open("rb") as file:
        os.fsync(file)
        return os.fstat(file.fileno()).st_size


@pytest.mark.parametrize("mount_index", [pytest.param(0, id="same_mount"), pytest.param(1, id="other_mount")])
def test_synced_file_survives_the_mount_of_its_writer(cluster, mount_index):
    mount, data_nodes = cluster.get_process("mount-0"), cluster.list_processes("data")
    content = make_content(1, MIB)
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    try:
        with cluster.pause(*data_nodes):
            os.write(descriptor, content)
            sync = start_call(sync_file, cluster.mounts[mount_index] / "file")
            has_returned = bool(concurrent.futures.wait([sync], timeout=STALL_SECONDS).done)
            if has_returned:
                cluster.kill(mount)
        assert sync.result(timeout=30) == MIB
        if not has_returned:
            cluster.kill(mount)
    finally:
        get_errno(os.close, descriptor)
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), content)


@pytest.mark.parametrize("has_report", [pytest.param(False, id="unreported"), pytest.param(True, id="reported")])
def test_size_matches_the_content_after_the_buffering_mount_is_killed(cluster, has_report):
    mount, data_nodes = cluster.get_process("mount-0"), cluster.list_processes("data")
    path, other_path = (mount_point / "file" for mount_point in cluster.mounts)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    try:
        with cluster.pause(*data_nodes):
            os.write(descriptor, bytes(MIB))
            if has_report:
                other_path.stat()
            cluster.kill(mount)
    finally:
        get_errno(os.close, descriptor)
    time.sleep(STALL_SECONDS)
    assert other_path.stat().st_size == len(other_path.read_bytes())


@contextlib.contextmanager
def stall_buffered_write(cluster):
    """Starts `cluster`. Yields the second mount's path of a file whose writer's mount cannot reach the data nodes."""
    partition.start_isolatable(cluster, "mount-0")
    ports = ", ".join(map(partition.get_port, cluster.list_processes("data")))
    rule = f"meta skgid {partition.ISOLATED_GID} tcp dport {{ {ports} }} counter drop"
    path, other_path = (mount / "log" for mount in cluster.mounts)
    # In this process, the descriptor's implicit close would block the start of nft.
    with partition.drop_packets(cluster, [rule]):
        writer = cluster.spawn(sys.executable, "-c", WRITER_SCRIPT, path, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert writer.stdout.readline() == b"written\n"
        yield other_path
    writer.communicate()


@requires_root
@pytest.mark.parametrize("has_append", [False, True], ids=["unchanged", "appended"])
def test_stat_succeeds_beside_a_mount_without_data_nodes(stopped_cluster, has_append):
    with stall_buffered_write(stopped_cluster) as other_path:
        if has_append:
            append_bytes(other_path, b"second")
        error_number = get_errno(os.stat, other_path)
    assert error_number == 0
