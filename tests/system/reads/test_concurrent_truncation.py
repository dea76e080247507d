"""Cached reads of a file that another mount has shortened, beside calls that change its size on their own mount."""

import contextlib
import errno
import fcntl
import json
import os
import struct
import subprocess
import sys
import termios
import time

import pytest

from permissions.test_caller_inspection import run_mount
from support.cluster import UNTRACING_LAUNCHER
from support.errors import get_errno
from support.files import MIB, append_bytes
from support.marks import requires_root
from support.processes import throttle_process
from support.waiting import call_within, start_call

STRESS_SECONDS = 5
SIZE_CALLS = ["truncate", "fallocate", "chmod", "seek", "stat", "rewrite"]
# Each process repeats one call. No byte of the file is ever zero, and its size is never below 100.
REPEAT_CALL = """
import collections, json, os, random, sys, time
path, call_name, end_time = sys.argv[1], sys.argv[2], time.monotonic() + float(sys.argv[3])
descriptor = os.open(path, os.O_RDWR)

def check_content(content):
    return "zeros" if 0 in content else "short" if len(content) < 100 else "ok"

def reopen_file():
    reader = os.open(path, os.O_RDONLY)
    try:
        return check_content(os.read(reader, 2000))
    finally:
        os.close(reader)

def rewrite_file():
    with open(path, "ab", buffering=0) as file:
        file.write(b"x" * random.choice([2900, 20000]))
    time.sleep(random.uniform(0, 0.01))
    os.truncate(path, 100)

calls = {
    "read": lambda: check_content(os.pread(descriptor, 1 << 20, 0)),
    "reopen": reopen_file,
    "rewrite": rewrite_file,
    "overwrite": lambda: os.pwrite(descriptor, b"x" * 10, 5) and None,
    "truncate": lambda: os.ftruncate(descriptor, 100),
    "fallocate": lambda: os.posix_fallocate(descriptor, 0, 100),
    "chmod": lambda: os.fchmod(descriptor, 0o644),
    "seek": lambda: os.lseek(descriptor, 0, os.SEEK_END) and None,
    "stat": lambda: os.stat(path) and None,
}
outcomes = collections.Counter()
while time.monotonic() < end_time:
    try:
        outcome = calls[call_name]()
    except OSError as error:
        outcome = os.strerror(error.errno)
    outcomes[outcome or "ok"] += 1
    if outcome is None:
        time.sleep(random.uniform(0, 0.01))
print(json.dumps(outcomes))
"""


@pytest.mark.parametrize(
    ("is_stalling", "other_calls"),
    [(False, SIZE_CALLS), (True, SIZE_CALLS), (False, ["overwrite"] * 2)],
    ids=["running", "stalling", "overwriting"],
)
def test_readers_get_no_zeros_while_both_mounts_change_the_size(
    request, shared_cluster, directories, is_stalling, other_calls
):
    """A cached write waits for a page fill while it holds the inode's lock, which that fill's ResizeCall needs."""
    remote, local = (directory / "file" for directory in directories[:2])
    remote.write_bytes(b"x" * 100)
    local_calls = ["read", "reopen"] * 3 + other_calls
    calls = [(remote, "rewrite")] * 2 + [(local, call_name) for call_name in local_calls]
    mount = shared_cluster.list_processes("mount")[1]
    stalls = throttle_process(mount.pid, stop_seconds=0.02, run_seconds=0.005)
    with stalls if is_stalling else contextlib.nullcontext():
        commands = [[sys.executable, "-c", REPEAT_CALL, path, name, str(STRESS_SECONDS)] for path, name in calls]
        processes = [subprocess.Popen(command, stdout=subprocess.PIPE) for command in commands]
        outcomes = [json.loads(process.communicate()[0]) for process in processes]
    can_restart = os.geteuid() == 0
    allowed_outcomes = {"ok"} if can_restart else {"ok", os.strerror(errno.ESTALE)}
    summary = str([(name, counts) for (_, name), counts in zip(calls, outcomes, strict=True)])
    assert set().union(*outcomes) <= allowed_outcomes, summary
    assert all("ok" in counts for counts in outcomes), summary


def test_open_lowers_the_size_of_an_earlier_lookup(directories):
    """sendfile does not ask for the size, and a path descriptor keeps the kernel from looking the file up again."""
    remote, local = (directory / "file" for directory in directories[:2])
    remote.write_bytes(b"x" * 3000)
    path_descriptor = os.open(local, os.O_PATH)
    os.truncate(remote, 100)
    descriptor = os.open(f"/proc/self/fd/{path_descriptor}", os.O_RDONLY)
    try:
        with local.with_name("copy").open("wb") as target:
            assert os.sendfile(target.fileno(), descriptor, 0, MIB) == 100
    finally:
        os.close(descriptor)
        os.close(path_descriptor)


@requires_root
def test_read_follows_a_truncation_on_a_read_only_mount(cluster):
    remote, local = (mount / "file" for mount in cluster.mounts)
    remote.write_bytes(b"x" * 3000)
    subprocess.run(["mount", "--internal-only", "-o", "remount,ro", cluster.mounts[1]], check=True)
    with local.open("rb", buffering=0) as reader:
        for _ in range(3):
            os.truncate(remote, 100)
            os.posix_fadvise(reader.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            assert os.pread(reader.fileno(), 2000, 0) == b"x" * 100
            append_bytes(remote, b"x" * 2900)
            assert os.pread(reader.fileno(), MIB, 0) == b"x" * 3000


@requires_root
def test_calls_fail_if_the_mount_cannot_lower_the_size(cluster):
    """The mount is covered, and may not search the descriptors of its caller."""
    mount_point = cluster.scratch_directory / "mount"
    remote, local = cluster.mounts[0] / "file", mount_point / "file"
    remote.write_bytes(b"x" * 3000)
    with run_mount(cluster, UNTRACING_LAUNCHER, mount_point), local.open("rb", buffering=0) as reader:
        subprocess.run(["mount", "-t", "tmpfs", "cover", mount_point], check=True)
        try:
            os.truncate(remote, 100)
            for call in (lambda: os.pread(reader.fileno(), 2000, 0), lambda: reader.seek(0, os.SEEK_END)):
                assert call_within(10, get_errno, call) in (errno.EIO, errno.ESTALE)
        finally:
            subprocess.run(["umount", mount_point], check=True)
        assert os.pread(reader.fileno(), 2000, 0) == b"x" * 100


@pytest.mark.parametrize(
    "resize",
    [lambda descriptor: os.ftruncate(descriptor, 50), lambda descriptor: os.posix_fallocate(descriptor, 0, 200)],
    ids=["truncate", "fallocate"],
)
def test_read_during_size_change_shows_no_zeros_beyond_the_size(cluster, disk_faults, resize):
    for index in range(3):
        local, remote = (mount / f"file{index}" for mount in cluster.mounts)
        remote.write_bytes(b"x" * 3000)
        with local.open("r+b", buffering=0) as writer:
            assert len(writer.read()) == 3000
            os.truncate(remote, 100)
            with (
                local.open("rb", buffering=0) as reader,
                disk_faults.inject("slow_sync", 300, *cluster.list_processes("meta")),
            ):
                size_change = start_call(resize, writer.fileno())
                time.sleep(0.05)
                content = os.pread(reader.fileno(), 4096, 0)
                size_change.result()
        # The truncation may zero what it removes.
        assert len(content) in (100, remote.stat().st_size)
        assert content[:50] == b"x" * 50


@pytest.mark.parametrize("has_pages", [False, True])
def test_kernel_size_follows_a_truncation_without_a_request(directories, has_pages):
    """The kernel answers FIONREAD alone."""
    remote, local = (directory / "file" for directory in directories)
    remote.write_bytes(b"x" * 9000)
    with local.open("rb", buffering=0) as reader:
        for size in (5000, 100, 3000, 0):
            if has_pages:
                os.pread(reader.fileno(), 10, 0)
            os.truncate(remote, size)
            assert struct.unpack("i", fcntl.ioctl(reader, termios.FIONREAD, bytes(4))) == (size,)
