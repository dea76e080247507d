"""Ignored signals for a process whose main thread waits for a restore."""

import subprocess
import sys
import time

import pytest

from support.files import MIB
from support.marks import expect_failure, requires_root

BUG = "while the main thread waits in a page fault, an ignored signal shortens another thread's write to a pipe"
WRITE_BESIDE_WAIT = """
import mmap, os, subprocess, sys, threading, time
threading.Thread(target=os.write, args=(1, bytes(2**20))).start()
time.sleep(0.2)
child = subprocess.Popen(["sleep", "1"])
descriptor = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY)
os.read(descriptor, 1) if sys.argv[2] == "read" else mapping[0]
"""


@requires_root
@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
@pytest.mark.parametrize(
    "wait_kind",
    [
        "read",
        pytest.param("open", marks=pytest.mark.cluster_options(restore_on_open=True)),
        pytest.param("fault", marks=expect_failure(BUG, raises=AssertionError)),
    ],
)
def test_exit_of_a_child_interrupts_no_other_thread(cluster, wait_kind):
    cluster.create_released_file("file", MIB)
    path = cluster.mounts[1] / "file"
    with cluster.pause_archive():
        program = cluster.spawn(sys.executable, "-c", WRITE_BESIDE_WAIT, path, wait_kind, stdout=subprocess.PIPE)
        cluster.wait_until_restoring(path)
        time.sleep(2)
    assert len(program.communicate(timeout=60)[0]) == MIB
