"""A paused mount delays the calls of other mounts by at most 1.1 s."""

import os
import threading
import time

from support.errors import get_errno
from support.files import MIB
from support.waiting import start_call

MAX_DELAY = 1.1
SCHEDULING_MARGIN = 0.5


def test_stat_is_bounded_beside_a_mount_that_is_paused_during_an_upload(cluster):
    mount = cluster.get_process("mount-0")
    data_nodes = cluster.list_processes("data")
    is_buffered = threading.Event()

    def write_file():
        with (cluster.mounts[0] / "file").open("wb", buffering=0) as file:
            file.write(b"a" * 20 * MIB)
            is_buffered.set()

    with cluster.pause(*data_nodes):  # Keeps the upload running.
        writer = start_call(get_errno, write_file)
        assert is_buffered.wait(10)
        time.sleep(1.5)
        with cluster.pause(mount):
            start_time = time.monotonic()
            os.stat(cluster.mounts[1] / "file")
            duration = time.monotonic() - start_time
    writer.result()
    assert duration < MAX_DELAY + SCHEDULING_MARGIN
