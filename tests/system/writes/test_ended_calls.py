"""A call that has failed, because it has timed out or its mount has ended, changes nothing later."""

import errno
import os
import signal
import subprocess
import sys

import pytest

from support.errors import get_errno
from support.marks import reproduces_open_bug, requires_root
from support.partition import cut_off, start_isolatable
from support.processes import has_exited
from support.waiting import start_call, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1)]

OLD_CONTENT = b"old content"
NEW_CONTENT = b"new content"

# Prints the number of calls that have succeeded, and the errno of the next. Call n changes the number to n + 1.
COUNTING_PROGRAM = """
import itertools, os, sys
operation, directory = sys.argv[1:]
log = os.open(f"{directory}/log", os.O_WRONLY | os.O_APPEND)
calls = {
    "append": lambda count: os.write(log, b"x"),
    "truncate": lambda count: os.ftruncate(log, count + 1),
    "rename": lambda count: os.rename(f"{directory}/{count}", f"{directory}/{count + 1}"),
}
for count in itertools.count():
    try:
        calls[operation](count)
    except OSError as error:
        print(count, error.errno)
        break
"""

WRITING_PROGRAM = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
print(flush=True)
input()
os.pwrite(descriptor, b"late", 0)
"""


def read_count(directory):
    return (directory / "log").stat().st_size + sum(int(name) for name in os.listdir(directory) if name.isdigit())


def test_stopping_mount_fails_only_calls_that_are_not_applied(cluster, disk_faults):
    """ECONNABORTED is the kernel's error for a request that the mount has not read."""
    programs = {}
    for operation in ("append", "truncate", "rename"):
        directory = cluster.mounts[1] / operation
        directory.mkdir()
        (directory / "0").touch()
        (directory / "log").touch()
        cluster.spawn("sh", "-c", 'exec sleep infinity 3>>"$0"', directory / "log")
        command = (sys.executable, "-c", COUNTING_PROGRAM, operation, cluster.mounts[0] / operation)
        programs[directory] = cluster.spawn(*command, stdout=subprocess.PIPE)
    mount = cluster.get_process("mount-0")
    cluster.expected_down.add(mount.name)
    with disk_faults.inject("slow_sync", 50, *cluster.list_processes("meta")):
        wait_until(lambda: all(read_count(directory) > 0 for directory in programs), "a call of each program")
        os.kill(mount.pid, signal.SIGTERM)
        wait_until(lambda: has_exited(mount.pid), "the exit of the mount", 60)
    for directory, program in programs.items():
        success_count, error_number = map(int, program.communicate(timeout=30)[0].split())
        assert read_count(directory) == success_count, f"{directory.name} gave {errno.errorcode[error_number]}"


def test_aborted_mount_does_not_store_a_failed_write(stopped_cluster):
    cluster = stopped_cluster
    start_isolatable(cluster, "mount-0")
    mount = cluster.get_process("mount-0")
    cluster.expected_down.add(mount.name)
    with (cluster.mounts[1] / "file").open("wb", buffering=0) as file:
        command = (sys.executable, "-c", WRITING_PROGRAM, cluster.mounts[0] / "file")
        writer = cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        writer.stdout.readline()
        with cut_off(cluster, mount):
            with pytest.raises(subprocess.TimeoutExpired):
                writer.communicate(b"\n", timeout=2)
            subprocess.run(["umount", "--force", "--lazy", "--no-canonicalize", cluster.mounts[0]], check=True)
            assert writer.wait(30) != 0
            file.write(NEW_CONTENT)
            os.fsync(file.fileno())
    wait_until(lambda: has_exited(mount.pid), "the exit of the mount", 60)
    assert (cluster.mounts[1] / "file").read_bytes() == NEW_CONTENT


@pytest.mark.cluster_options(shards=1, meta_nodes=3)
def test_checks_after_a_write_has_timed_out_are_final(cluster, disk_faults):
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(OLD_CONTENT)

    def find_by_size():
        return cluster.run_firn("find", cluster.mounts[1], "--min-size", len(OLD_CONTENT) + 1).stdout

    with paths[0].open("r+b", buffering=0) as writer, paths[1].open("r+b", buffering=0) as reader:
        checks = [lambda: os.pread(reader.fileno(), 100, 0), lambda: os.fstat(reader.fileno()).st_size, find_by_size]
        leader_name = cluster.get_status()["shards"][0]["leader"]
        followers = [node for node in cluster.list_processes("meta") if node.name != leader_name]
        with disk_faults.inject("slow_sync", 14_000, *followers):
            assert get_errno(os.pwrite, writer.fileno(), 2 * NEW_CONTENT, 0) in (errno.ETIMEDOUT, 0)
            early_results = [start_call(check) for check in checks]
        wait_until(lambda: get_errno(os.mkdir, cluster.mounts[0] / "later") in (0, errno.EEXIST), "a commit")
        for check, early_result in zip(checks, early_results, strict=True):
            assert early_result.exception(30) or early_result.result() == check()
        get_errno(os.fsync, writer.fileno())


@reproduces_open_bug("a check right after the death of a mount misses a call that is applied a moment later")
def test_check_right_after_a_killed_mount_is_final(cluster, disk_faults):
    paths = [mount / "file" for mount in cluster.mounts]
    paths[1].write_bytes(OLD_CONTENT)
    command = (sys.executable, "-c", WRITING_PROGRAM, paths[0])
    with paths[1].open("r+b", buffering=0) as reader:
        writer = cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        writer.stdout.readline()
        with disk_faults.inject("slow_sync", 400, *cluster.list_processes("meta")):
            with pytest.raises(subprocess.TimeoutExpired):
                writer.communicate(b"\n", timeout=0.1)
            os.kill(cluster.get_process("mount-0").pid, signal.SIGKILL)
            cluster.expected_down.add("mount-0")
            writer.wait(30)
            early_content = os.pread(reader.fileno(), 100, 0)
        (cluster.mounts[1] / "later").mkdir()
        assert os.pread(reader.fileno(), 100, 0) == early_content
