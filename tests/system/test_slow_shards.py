"""The 30 s bound at its worst: calls in one directory queue on a kernel lock that the mount cannot see."""

import errno
import os
from pathlib import Path

import pytest

from support.errors import get_errno
from support.waiting import call_within, map_in_parallel

CALL_TIMEOUT = 30
CALLER_COUNT = 200
KINDS = ["stat", "create", "unlink", "rename", "move"]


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
