"""Locks and buffered writes during outages that outlast the session timeout."""

import contextlib
import fcntl
import os
import subprocess
import time

import pytest

from support.files import KIB, assert_same_bytes, make_content, write_file
from support.marks import requires_root
from support.partition import cut_off, start_isolatable
from support.waiting import start_call, wait_until

pytestmark = pytest.mark.cluster_options(shards=1)

# Above the session timeout of 30 s.
OUTAGE_DURATION = 35


def test_lock_survives_a_cold_start_with_late_storage_nodes(cluster):
    holder_path, other_path = (mount / "lock" for mount in cluster.mounts)
    write_file(holder_path, 100 * KIB)
    with holder_path.open("rb") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        storage_nodes = cluster.list_processes("data") + cluster.list_processes("archive")
        meta_nodes = cluster.list_processes("meta")
        cluster.kill(*storage_nodes, *meta_nodes)
        for node in meta_nodes:
            cluster.start(node)
        time.sleep(OUTAGE_DURATION)
        for node in storage_nodes:
            cluster.start(node)
        wait_until(lambda: cluster.run_firn("status", cluster.mounts[1], check=False).returncode == 0, "the shard")
        with other_path.open("rb") as other, pytest.raises(BlockingIOError):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_lock_of_a_dead_mount_ends_despite_failovers(cluster):
    holder_path, other_path = (mount / "lock" for mount in cluster.mounts)
    holder_path.touch()
    cluster.spawn("flock", "--no-fork", holder_path, "sleep", "infinity")
    wait_until(lambda: subprocess.run(["flock", "--nonblock", other_path, "true"]).returncode == 1, "the lock")
    cluster.kill(cluster.get_process("mount-0"))
    waiter = start_call(subprocess.check_call, ["flock", other_path, "true"])
    for _ in range(2):
        time.sleep(18)
        leader = cluster.get_process(cluster.get_status(mount_index=1)["shards"][0]["leader"])
        cluster.kill(leader)
        cluster.start(leader)
    waiter.result(timeout=10)


@requires_root
def test_failed_writes_do_not_replace_later_data(stopped_cluster):
    cluster = stopped_cluster
    start_isolatable(cluster, "mount-0")
    isolated_path, other_path = (mount / "result" for mount in cluster.mounts)
    write_file(isolated_path, 200 * KIB)
    content = make_content("rerun", 200 * KIB)

    descriptor = os.open(isolated_path, os.O_WRONLY)
    with cut_off(cluster, cluster.get_process("mount-0")):
        end_time = time.monotonic() + OUTAGE_DURATION
        os.write(descriptor, bytes(100 * KIB))
        with pytest.raises(TimeoutError):
            os.close(descriptor)
        time.sleep(max(0, end_time - time.monotonic()))
        with other_path.open("wb", buffering=0) as file:
            file.write(content)
            os.fsync(file.fileno())

    wait_until(lambda: os.path.exists(isolated_path), "the mount to reconnect")
    # Waits until the mount has committed or discarded its buffer.
    with contextlib.suppress(OSError), isolated_path.open("r+b", buffering=0) as file:
        os.fsync(file.fileno())
    assert_same_bytes(other_path.read_bytes(), content)
