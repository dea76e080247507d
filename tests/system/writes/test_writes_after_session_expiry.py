"""A write to a shared file by a mount whose session has expired under an earlier leader."""

import os
import time

import pytest

from support.timed_calls import time_calls
from support.waiting import call_within

SESSION_TIMEOUT = 30
FILE_COUNT = 8


@pytest.mark.cluster_options(shards=1, movers=1)
def test_shared_write_succeeds_after_a_session_expiry_and_a_failover(cluster):
    """The mount has no buffered write during its pause, so no read can have missed one."""
    mount, leader = cluster.get_process("mount-0"), cluster.find_leader()
    with time_calls(cluster) as calls:
        descriptors = []
        for index in range(FILE_COUNT):
            descriptors.append(calls.open_file(cluster.mounts[0] / str(index), os.O_RDWR | os.O_CREAT))
            calls.open_file(cluster.mounts[1] / str(index), os.O_RDWR)
            os.write(descriptors[-1], b"before")
            os.fsync(descriptors[-1])
        with cluster.pause(mount):
            time.sleep(SESSION_TIMEOUT + 3)
            cluster.kill(leader)
            call_within(10, (cluster.mounts[1] / "other").mkdir)
            for descriptor in descriptors:
                calls.start_call(os.write, descriptor, b"after", interval=0.05)
        assert calls.wait_for_errnos() == [0] * FILE_COUNT
