"""Changes of a holder that has lost its lock, calls that have timed out, and sessions across an outage."""

import errno
import fcntl
import os
import subprocess
import time

import pytest

from support.errors import get_errno
from support.marks import requires_root
from support.partition import ISOLATED_GID, create_network_namespace, drop_packets, get_port, restart_isolatable
from support.waiting import call_within, map_in_parallel, start_call, wait_until

SESSION_TIMEOUT = 30
OLD_CONTENT = b"old"
NEW_CONTENT = b"synced by the other mount"


def create_open_file(path):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    os.write(descriptor, OLD_CONTENT)
    os.fsync(descriptor)
    return descriptor


def punch_hole(descriptor):
    command = ["fallocate", "--punch-hole", "--length=4096", f"/proc/{os.getpid()}/fd/{descriptor}"]
    if b"Input/output error" in subprocess.run(command, capture_output=True, env={"LC_ALL": "C"}).stderr:
        raise OSError(errno.EIO, "fallocate")


def test_holder_that_has_lost_its_lock_changes_nothing(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    former = create_open_file(paths[0])
    fcntl.flock(former, fcntl.LOCK_EX)
    with paths[1].open("r+b", buffering=0) as holder:
        with cluster.pause(cluster.list_processes("mount")[0]):
            call_within(2 * SESSION_TIMEOUT, fcntl.flock, holder, fcntl.LOCK_EX)
            holder.write(NEW_CONTENT)
            os.fsync(holder)
        expected_status = os.fstat(holder.fileno())
        changes = {
            "ftruncate": lambda: os.ftruncate(former, 0),
            "punch": lambda: punch_hole(former),
            "fallocate": lambda: os.posix_fallocate(former, 0, 4096),
            "O_TRUNC": lambda: os.close(os.open(paths[0], os.O_WRONLY | os.O_TRUNC)),
            "futimens": lambda: os.utime(former, (1, 1)),
            "fchmod": lambda: os.fchmod(former, 0),
            "fsetxattr": lambda: os.setxattr(former, "user.owner", b"former"),
        }
        assert {name: get_errno(change) for name, change in changes.items()} == dict.fromkeys(changes, errno.EIO)
        assert os.fstat(holder.fileno()).st_ctime_ns == expected_status.st_ctime_ns
    get_errno(os.close, former)
    assert paths[1].read_bytes() == NEW_CONTENT
    wait_until(lambda: get_errno(os.truncate, paths[0], 0) == 0, "a truncation after the close", 5)


@requires_root
@pytest.mark.cluster_options(shards=1)
def test_truncation_is_not_applied_after_its_timeout(stopped_cluster):
    """The kernel goes on retransmitting the request from the closed socket, with a backoff."""
    cluster = stopped_cluster
    create_network_namespace(cluster)
    cluster.start_all()
    restart_isolatable(cluster, cluster.list_processes("mount")[0])
    paths = [mount / "file" for mount in cluster.mounts]
    descriptor = create_open_file(paths[0])
    ports = ", ".join(map(get_port, cluster.list_processes("meta")))
    # A socket that its process has closed has no group.
    closed_socket_rules = ["meta skgid 0 accept", f"tcp dport {{ {ports} }} tcp flags & psh == psh drop"]
    with drop_packets(cluster, [f"meta skgid {ISOLATED_GID} counter drop", *closed_socket_rules]):
        end_time = time.monotonic() + SESSION_TIMEOUT
        assert get_errno(os.ftruncate, descriptor, 0) in (errno.ETIMEDOUT, errno.EAGAIN)
        assert paths[1].read_bytes() == OLD_CONTENT
        paths[1].write_bytes(NEW_CONTENT)
    while time.monotonic() < end_time:
        assert paths[1].stat().st_size == len(NEW_CONTENT)
        time.sleep(0.5)
    os.close(descriptor)


@pytest.mark.cluster_options(shards=1, meta_nodes=3)
def test_check_after_timeout_is_final_while_entry_is_uncommitted(cluster, disk_faults):
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(OLD_CONTENT)
    with disk_faults.inject("slow_sync", 14_000, *cluster.list_processes("meta")):
        assert get_errno(os.truncate, paths[0], 0) == errno.ETIMEDOUT
        checks = [start_call(os.stat, path) for path in paths]
    statuses = [check.result() for check in checks if not check.exception(30)]
    wait_until(lambda: get_errno(os.mkdir, cluster.mounts[0] / "later") in (0, errno.EEXIST), "a commit")
    assert all(status.st_size == paths[1].stat().st_size for status in statuses)


def test_pause_of_all_servers_ends_no_session(cluster):
    def open_files(index):
        directory = cluster.mounts[0] / str(index)
        directory.mkdir()
        descriptors = [create_open_file(directory / name) for name in ("locked", "unlinked")]
        fcntl.flock(descriptors[0], fcntl.LOCK_EX)
        (directory / "unlinked").unlink()
        return descriptors

    files = map_in_parallel(open_files, range(8), thread_count=1)
    with cluster.pause(*cluster.list_processes("meta")):
        time.sleep(SESSION_TIMEOUT + 2)
    for index, (locked, unlinked) in enumerate(files):
        with (cluster.mounts[1] / str(index) / "locked").open("rb") as file:
            assert get_errno(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB) == errno.EWOULDBLOCK
        os.pwrite(unlinked, NEW_CONTENT, 0)
        os.fsync(unlinked)
        assert os.pread(unlinked, 100, 0) == NEW_CONTENT
        os.close(locked)
        os.close(unlinked)
