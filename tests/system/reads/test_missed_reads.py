"""A writer learns that another mount has read the file without its buffer, even if the shard has lost its handle."""

import errno
import os
import time

import pytest

from support.errors import get_errno
from support.waiting import call_within

SESSION_TIMEOUT = 30
CONTENT = b"content"

pytestmark = [pytest.mark.cluster_options(shards=1), pytest.mark.timeout(120)]


def is_content_outdated(path):
    return path.read_bytes() != CONTENT


def is_size_outdated(path):
    return path.stat().st_size != len(CONTENT)


@pytest.mark.parametrize(
    ("event", "is_outdated"),
    [
        ("none", is_content_outdated),
        ("failover_before_read", is_content_outdated),
        ("failover_before_read", is_size_outdated),
        ("failover_after_read", is_content_outdated),
        ("session_expiry_before_read", is_content_outdated),
        ("session_expiry_before_read", is_size_outdated),
        ("session_expiry_after_read", is_content_outdated),
        ("session_expiry_and_failover_after_read", is_content_outdated),
    ],
)
def test_paused_writer_learns_of_a_missed_read(cluster, event, is_outdated):
    writer_path, reader_path = (mount / "file" for mount in cluster.mounts)
    # A subprocess would flush the inherited descriptor, and wait for the paused mount.
    mount, leader = cluster.get_process("mount-0"), cluster.find_leader()

    def cause_event(moment):
        if event.startswith("session_expiry") and event.endswith(f"{moment}_read"):
            time.sleep(SESSION_TIMEOUT + 5)
        if event.endswith(f"failover_{moment}_read"):
            cluster.kill(leader)
            call_within(30, (cluster.mounts[1] / "other").mkdir)

    with writer_path.open("wb", buffering=0) as file:
        file.write(CONTENT)
        with cluster.pause(mount):
            cause_event("before")
            is_missed = call_within(20, is_outdated, reader_path)
            cause_event("after")
        error = get_errno(os.fsync, file.fileno())
    if not is_missed:
        pytest.skip("the buffer was committed before the pause")
    assert error in (errno.ETIMEDOUT, errno.ESTALE)
