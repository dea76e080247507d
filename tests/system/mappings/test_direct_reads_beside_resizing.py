"""O_DIRECT reads into a shared mapping of a file whose size keeps changing beyond the mapped range."""

import os
import sys
import time

import pytest

from support.errors import get_errno
from support.files import append_bytes
from support.timed_calls import time_calls
from support.worker_isolation import get_starvation_core

MAPPING_SIZE = 300_000
RACE_SECONDS = 15
READ_REPEATEDLY = """
import mmap, os, sys, time
os.chdir(sys.argv[1])
size, end_time = int(sys.argv[2]), time.monotonic() + float(sys.argv[3])
content = open("source", "rb").read()
source = os.open("source", os.O_RDONLY | os.O_DIRECT)
mapping = mmap.mmap(os.open("output", os.O_RDWR), size)
while time.monotonic() < end_time:
    assert os.preadv(source, [mapping], 0) == size
    mapping.flush()
    with open(sys.argv[4], "rb") as remote_output:
        assert remote_output.read(size) == content
"""
APPEND_AT_IDLE_PRIORITY = """
import contextlib, os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
while True:
    with contextlib.suppress(OSError):
        os.write(descriptor, b"x" * 100)
    time.sleep(0.002)
"""


@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
@pytest.mark.parametrize("starved_appender_count", [0, 3])
def test_direct_read_fills_a_mapping_beside_appends_and_truncations(cluster, starved_appender_count):
    """A starved appender holds the inode's lock, and gets the last page only if that stays unlocked for a while."""
    local, remote = cluster.mounts
    for name in ("source", "output"):
        (local / name).write_bytes(os.urandom(MAPPING_SIZE))
    pin = ["taskset", "--cpu-list", get_starvation_core()]
    if starved_appender_count:
        cluster.spawn(*pin, "sh", "-c", "while :; do :; done")
    for _ in range(starved_appender_count):
        cluster.spawn(*pin, sys.executable, "-Sc", APPEND_AT_IDLE_PRIORITY, local / "output")

    def repeat_call(function, *arguments):
        while reader.poll() is None:
            get_errno(function, *arguments)
            time.sleep(0.002)

    with time_calls(cluster) as calls:
        reader = cluster.spawn(
            sys.executable, "-c", READ_REPEATEDLY, local, MAPPING_SIZE, RACE_SECONDS, remote / "output"
        )
        calls.start_call(repeat_call, append_bytes, local / "output", b"x" * 100, interval=0)
        calls.start_call(repeat_call, os.truncate, remote / "output", MAPPING_SIZE, interval=0)
        assert reader.wait(timeout=RACE_SECONDS + 30) == 0
