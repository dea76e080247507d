"""A slow, dead or replaced mount may delay the calls of other mounts only briefly."""

import errno
import os
import shutil
import subprocess
import sys
import time

import pytest

from support.commands import SINGLE_NODE_OPTIONS
from support.errors import get_errno
from support.marks import reproduces_open_bug, requires_root
from support.partition import slow_down_link, start_isolatable
from support.waiting import wait_until

pytestmark = requires_root

MAX_DELAY = 1.1


def measure_call(function, *arguments):
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


@pytest.mark.load
@pytest.mark.cluster_options(shards=16)
@reproduces_open_bug("a slow mount delays the chmod of a split directory once for each partition")
def test_slow_mount_delays_the_chmod_of_a_split_directory_only_once(stopped_cluster):
    start_isolatable(cluster := stopped_cluster, "mount-1")
    directory, slow_directory = (mount / "directory" for mount in cluster.mounts)
    directory.mkdir()
    cluster.run_firn("directory", "split", directory)
    for index in range(64):
        os.mknod(directory / str(index))
    poller = "import os, sys, time\nwhile os.stat(sys.argv[1]): time.sleep(0.02)"
    cluster.spawn(sys.executable, "-c", poller, slow_directory, stderr=subprocess.DEVNULL)
    time.sleep(3)  # The poller takes its leases.
    base_seconds = measure_call(directory.chmod, 0o775)
    time.sleep(8)  # A late acknowledgement of that call may have started probes.

    with slow_down_link(cluster, cluster.get_process("mount-1"), delay=0.4):
        time.sleep(3)
        slow_seconds = measure_call(directory.chmod, 0o755)

    assert slow_seconds - base_seconds <= MAX_DELAY


@pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)
@reproduces_open_bug("a program that ran on a dead host gives ETXTBSY until that mount's session expires")
def test_program_of_a_dead_mount_can_be_written(cluster):
    path = shutil.copy("/bin/sleep", cluster.mounts[1] / "program")
    program = cluster.spawn(cluster.mounts[0] / "program", 100)
    wait_until(lambda: get_errno(lambda: open(path, "ab").close()) == errno.ETXTBSY, "ETXTBSY for the running program")

    cluster.kill(cluster.get_process("mount-0"))
    program.kill()
    program.wait()

    wait_until(lambda: get_errno(lambda: open(path, "ab").close()) == 0, "a successful open for writing", 5)


@pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)
@reproduces_open_bug("after the takeover of a mount that may not trace, truncations of its open files take 5 s")
def test_takeover_of_an_untracing_mount_delays_no_truncation(stopped_cluster):
    cluster = stopped_cluster
    cluster.denies_tracing = True
    cluster.start_all()
    durations = []
    with open(cluster.mounts[0] / "output", "wb", buffering=0) as writer:
        cluster.reload_mount(cluster.mounts[0])
        for _ in range(3):
            os.pwrite(writer.fileno(), b"line\n", 0)
            durations.append(measure_call(os.truncate, cluster.mounts[1] / "output", 0))
    assert min(durations) <= MAX_DELAY
