"""Results of a local disk on descriptors that bypass the kernel's page cache."""

import os
import signal
import subprocess
import sys
import time

import pytest

from support.files import MIB
from support.marks import requires_root

# os.pread would repeat the call after EINTR.
READ_WITH_HANDLER = """
import ctypes, os, signal, sys
signal.signal(signal.SIGTERM, lambda *_: None)
signal.siginterrupt(signal.SIGTERM, False)
descriptor = os.open(sys.argv[1], os.O_RDONLY)
os.pread(descriptor, 1, 0)
pread = ctypes.CDLL(None).pread
print(flush=True)
input()
print(pread(descriptor, ctypes.create_string_buffer(100), ctypes.c_long(100), ctypes.c_long(7 * 2**20)))
"""

pytestmark = requires_root


@pytest.mark.parametrize("truncating_mount_index", [0, 1])
def test_position_after_an_append_follows_a_truncation(directories, truncating_mount_index):
    with open(directories[0] / "log", "ab", buffering=0) as log:
        log.write(b"a" * 1000)
        os.truncate(directories[truncating_mount_index] / "log", 0)
        for _ in range(3):
            os.fsync(log.fileno())
            log.write(b"b" * 10)
        assert log.tell() == 30


@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
@pytest.mark.parametrize("is_released", [False, True])
def test_handled_signal_does_not_interrupt_a_read_of_resident_data(cluster, is_released):
    cluster.create_released_file("file", 8 * MIB)
    if not is_released:
        cluster.run_firn("hsm", "restore", "--wait", cluster.mounts[0] / "file")
    command = [sys.executable, "-c", READ_WITH_HANDLER, cluster.mounts[1] / "file"]
    reader = cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    assert reader.stdout.readline() == b"\n"
    with cluster.pause(*cluster.list_processes("data")):
        reader.stdin.write(b"\n")
        time.sleep(0.5)
        reader.send_signal(signal.SIGTERM)
        time.sleep(0.5)
    assert reader.communicate(timeout=20)[0] == b"100\n"
