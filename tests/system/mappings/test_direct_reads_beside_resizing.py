"""O_DIRECT reads into a shared mapping of a file whose size keeps changing beyond the mapped range."""

import os
import sys
import time

import pytest

from support.errors import get_errno
from support.files import append_bytes
from support.timed_calls import time_calls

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


@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1)
def test_direct_read_fills_a_mapping_beside_appends_and_truncations(cluster):
    local, remote = cluster.mounts
    for name in ("source", "output"):
        (local / name).write_bytes(os.urandom(MAPPING_SIZE))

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
