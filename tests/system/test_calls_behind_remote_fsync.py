"""Calls that need the kernel's lock of a file while an fsync waits for another mount's buffer."""

import os
import subprocess
import sys
import time

import pytest

from support import partition
from support.errors import get_errno
from support.marks import requires_root
from support.waiting import start_call
from test_calls_beside_uncommitted_buffers import STALL_SECONDS, WRITER_SCRIPT, sync_file


@requires_root
@pytest.mark.cluster_options(shards=1, meta_threads=1)
def test_chmod_succeeds_behind_an_fsync_of_another_mounts_buffer(stopped_cluster):
    cluster = stopped_cluster
    partition.create_network_namespace(cluster)
    cluster.start_all()
    partition.restart_isolatable(cluster, cluster.get_process("mount-0"))
    ports = ", ".join(map(partition.get_port, cluster.list_processes("data")))
    rule = f"meta skgid {partition.ISOLATED_GID} tcp dport {{ {ports} }} counter drop"
    path, other_path = (mount / "log" for mount in cluster.mounts)
    with partition.drop_packets(cluster, [rule]):
        writer = cluster.spawn(sys.executable, "-c", WRITER_SCRIPT, path, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert writer.stdout.readline() == b"written\n"
        sync = start_call(get_errno, sync_file, other_path)
        time.sleep(STALL_SECONDS)
        error_number = get_errno(os.chmod, other_path, 0o600)
    writer.communicate()
    sync.result()
    assert error_number == 0
