"""The 30 s bound at its worst: calls in one directory queue on a kernel lock that the mount cannot see."""

import collections
import contextlib
import errno
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest

from support.errors import get_errno
from support.marks import expect_failure, requires_root
from support.processes import prioritize_session
from support.waiting import call_within, map_in_parallel, start_call

CALL_TIMEOUT = 30
CALLER_COUNT = 200
KINDS = ["stat", "create", "unlink", "rename", "move"]


@pytest.fixture(params=["traceable_callers", "untraceable_callers"], autouse=True)
def select_caller_access(request, stopped_cluster):
    stopped_cluster.denies_tracing = request.param == "untraceable_callers"


def create_files(directory):
    (directory / "subdirectory").mkdir(parents=True)
    map_in_parallel(Path.touch, [directory / f"old{index}" for index in range(CALLER_COUNT)])


def get_kind(index):
    return KINDS[index % len(KINDS)]


def get_new_path(directory, index):
    return directory / ("subdirectory" if get_kind(index) == "move" else "") / f"new{index}"


def make_call(directory, index):
    old_path, new_path = directory / f"old{index}", get_new_path(directory, index)
    match get_kind(index):
        case "stat":
            old_path.stat()
        case "create":
            os.close(os.open(new_path, os.O_CREAT | os.O_EXCL | os.O_WRONLY))
        case "unlink":
            old_path.unlink()
        case "rename" | "move":
            old_path.rename(new_path)


def make_concurrent_calls(directory):
    """Returns the errno of each call, or 0."""

    def make_timed_call(index):
        return call_within(CALL_TIMEOUT, get_errno, make_call, directory, index)

    return map_in_parallel(make_timed_call, range(CALLER_COUNT), CALLER_COUNT)


def assert_outcomes_match(directory, error_numbers):
    """Success means applied, EAGAIN not applied, and ETIMEDOUT either; nothing is applied in part."""
    unchanged = (True, False)
    applied_by_kind = {"stat": unchanged, "create": (True, True), "unlink": (False, False)}
    for index, error_number in enumerate(error_numbers):
        applied = applied_by_kind.get(get_kind(index), (False, True))
        allowed = {0: [applied], errno.EAGAIN: [unchanged], errno.ETIMEDOUT: [applied, unchanged]}[error_number]
        existence = ((directory / f"old{index}").exists(), get_new_path(directory, index).exists())
        assert existence in allowed, f"{get_kind(index)} {index} returned errno {error_number}"


@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "paused"])
def test_every_caller_gets_answer_without_majority(cluster, is_killed):
    first, second = (mount / "directory" for mount in cluster.mounts)
    create_files(first)
    majority = cluster.list_processes("meta")[:2]
    with cluster.pause(*majority):
        if is_killed:
            cluster.kill(*majority)
        error_numbers = make_concurrent_calls(first)
    assert all(error_number != 0 for index, error_number in enumerate(error_numbers) if get_kind(index) != "stat")
    cluster.start_all()
    cluster.assert_fsck_passes()
    assert_outcomes_match(second, error_numbers)


def test_every_caller_gets_answer_on_slow_disks(cluster, disk_faults):
    first, second = (mount / "directory" for mount in cluster.mounts)
    create_files(first)
    with disk_faults.inject("slow_sync", 500, *cluster.list_processes("meta")):
        error_numbers = make_concurrent_calls(first)
    assert any(error_number == 0 for index, error_number in enumerate(error_numbers) if get_kind(index) != "stat")
    assert errno.ETIMEDOUT not in error_numbers, "a majority was reachable, so each outcome must be definite"
    assert_outcomes_match(second, error_numbers)
    cluster.assert_fsck_passes()


@contextlib.contextmanager
def throttle_metadata_servers(cluster, stop_duration, run_duration):
    """Stops and continues the servers in a cycle, so that they are slow but miss no heartbeat."""
    pids = [process.pid for process in cluster.list_processes("meta")]
    is_done = threading.Event()

    def run_cycles():
        while not is_done.is_set():
            for signal_number, duration in ((signal.SIGSTOP, stop_duration), (signal.SIGCONT, run_duration)):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(duration)

    with contextlib.ExitStack() as stack:
        for pid in pids:
            stack.enter_context(prioritize_session(pid))
        stack.callback(start_call(run_cycles).result)
        stack.callback(is_done.set)
        yield


def test_concurrent_lookups_on_slow_servers_cause_no_failure(cluster):
    """Thread 0 is idle until the others have kept the directory busy for longer than any call may queue."""
    directory = cluster.mounts[0]
    end_time = time.monotonic() + 14

    def make_calls(index):
        time.sleep(index * 0.013 or 12)
        outcomes = collections.Counter()
        while (now := time.monotonic()) < end_time:
            outcomes[get_errno(os.stat if index else os.unlink, directory / f"absent-{index}-{now}")] += 1
        return outcomes

    with throttle_metadata_servers(cluster, 0.1, 0.002):
        outcomes = sum(map_in_parallel(make_calls, range(9)), collections.Counter())
    assert set(outcomes) == {errno.ENOENT}, outcomes


@pytest.mark.parametrize("operation", ["rename", "unlink"])
def test_calls_that_end_after_a_slow_lookup_return_in_time(cluster, operation):
    """The lookups hold the rename lock or the directory's, and no later request shows that."""
    root = cluster.mounts[0]
    caller_count = 800
    for index in range(caller_count if operation == "rename" else 0):
        (root / str(index)).mkdir()
    time.sleep(4)  # The leases on the new directories expire.

    def make_timed_call(index):
        if operation == "rename":
            return call_within(CALL_TIMEOUT, get_errno, os.rename, root / f"{index}/absent", root / f"target{index}")
        return call_within(CALL_TIMEOUT, get_errno, os.unlink, root / f"absent{index}")

    with throttle_metadata_servers(cluster, 0.15, 0.0005):
        error_numbers = map_in_parallel(make_timed_call, range(caller_count), caller_count)
    assert errno.ENOENT in error_numbers
    assert set(error_numbers) <= {errno.ENOENT, errno.EAGAIN}


@pytest.mark.parametrize("operation", ["chmod", "move"])
def test_series_of_slow_calls_is_not_taken_for_a_queue(cluster, disk_faults, operation):
    """One thread keeps the file's lock, or the directories' and the rename lock, for longer than any call may queue."""
    paths = [cluster.mounts[0] / name / "file" for name in ("first", "second")]
    for path in paths:
        path.parent.mkdir()
    paths[0].touch()
    end_time = time.monotonic() + 14
    with disk_faults.inject("slow_sync", 100, *cluster.list_processes("meta")):
        while time.monotonic() < end_time:
            if operation == "chmod":
                paths[0].chmod(0o600)
            else:
                paths[0].rename(paths[1])
                paths.reverse()
    assert [path.exists() for path in paths] == [True, False]


@requires_root
@expect_failure("the rename lock of a covered mount has no probe, so slow renames count as a queue", raises=OSError)
def test_series_of_slow_renames_succeeds_on_a_covered_mount(cluster, disk_faults):
    mount_point = cluster.mounts[0]
    (mount_point / "directory").mkdir()
    paths = [Path("file"), Path("directory/file")]
    with contextlib.chdir(mount_point), disk_faults.inject("slow_sync", 100, *cluster.list_processes("meta")):
        paths[0].touch()
        subprocess.run(["mount", "-t", "tmpfs", "cover", mount_point], check=True)
        try:
            end_time = time.monotonic() + 20
            while time.monotonic() < end_time:
                call_within(CALL_TIMEOUT, paths[0].rename, paths[1])
                paths.reverse()
        finally:
            subprocess.run(["umount", mount_point], check=True)


def test_changes_of_one_file_return_in_time(cluster, disk_faults):
    path = cluster.mounts[0] / "file"
    path.touch()

    def make_timed_call(index):
        return call_within(CALL_TIMEOUT, get_errno, os.utime, path, (index, index))

    with disk_faults.inject("slow_sync", 500, *cluster.list_processes("meta")):
        error_numbers = map_in_parallel(make_timed_call, range(CALLER_COUNT), CALLER_COUNT)
    assert set(error_numbers) == {0, errno.EAGAIN}


@pytest.mark.load  # The servers run for 0.5 ms at a time, so they make progress only if a core is free at once.
@pytest.mark.parametrize("operation", ["setxattr", "touch", "mkdir"])
def test_permission_checks_under_a_lock_count_toward_its_queue(cluster, operation):
    """Each call sends a GETATTR while it holds the lock, because the previous call has revoked the attributes."""
    path = cluster.mounts[0] / "file"
    path.touch()
    calls = {
        "setxattr": lambda index: os.setxattr(path, "user.name", b"value"),
        "touch": lambda index: os.utime(path),
        "mkdir": lambda index: os.mkdir(cluster.mounts[0] / str(index)),
    }

    def make_timed_call(index):
        return call_within(CALL_TIMEOUT, get_errno, calls[operation], index)

    with throttle_metadata_servers(cluster, 0.15, 0.0005):
        error_numbers = map_in_parallel(make_timed_call, range(CALLER_COUNT), CALLER_COUNT)
    assert 0 in error_numbers
