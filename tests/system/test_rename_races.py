"""Renames and rmdirs that race between mounts, where the kernel acts on dentries that have just become wrong."""

import contextlib
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest


def race(*functions):
    """Returns whether each function succeeded. Only a missing name is an acceptable failure."""
    barrier = threading.Barrier(len(functions))

    def run_function(function):
        barrier.wait()
        with contextlib.suppress(FileNotFoundError):
            function()
            return True
        return False

    with ThreadPoolExecutor(len(functions)) as executor:
        return list(executor.map(run_function, functions))


@pytest.mark.parametrize("has_target", [False, True], ids=["new_target", "existing_target"])
def test_only_one_of_two_equal_renames_succeeds(directories, has_target):
    """The loser must look up the source before, and the target after, the winner's rename."""
    for name in ("queued", "claimed"):
        (directories[0] / name).mkdir()

    def claim_job(directory, delay):
        time.sleep(delay)
        os.rename(directory / "queued/job", directory / "claimed/job")

    for index in range(400):
        (directories[0] / "queued/job").touch()
        if has_target:
            (directories[1] / "claimed/job").touch()
        delay = index % 40 * 0.0001
        successes = race(lambda: claim_job(directories[0], 0), lambda delay=delay: claim_job(directories[1], delay))
        assert successes.count(True) == 1, f"round {index}"
        (directories[0] / "claimed/job").unlink()


def test_directory_that_escapes_a_rename_over_it_stays_usable(directories):
    """The kernel marks the directory that it took for the target as dead, and then refuses to create anything in it."""
    first, second = directories[:2]
    for index in range(12):
        source, target, escaped = (f"{name}{index}" for name in ("source", "target", "escaped"))
        (first / source).mkdir()
        (first / target).mkdir()
        descriptor = os.open(second / target, os.O_RDONLY)

        def replace_target(source=source, target=target, delay=index * 0.0002):
            time.sleep(delay)
            os.rename(second / source, second / target)

        inode = os.fstat(descriptor).st_ino
        race(lambda target=target, escaped=escaped: os.rename(first / target, first / escaped), replace_target)
        if (first / escaped).stat().st_ino == inode:
            os.mkdir("child", dir_fd=descriptor)
        os.close(descriptor)


def test_file_that_escapes_a_rename_over_it_can_be_linked(directories):
    """The kernel lowers the link count of the file that it took for the target, and refuses to link it at 0."""
    first, second = directories[:2]
    for index in range(200):
        source, target, escaped = (f"{name}{index}" for name in ("source", "target", "escaped"))
        (first / source).touch()
        (first / target).touch()
        descriptor = os.open(second / target, os.O_PATH)
        inode = os.fstat(descriptor).st_ino

        def replace_target(source=source, target=target, delay=index % 20 * 0.0001):
            time.sleep(delay)
            os.rename(second / source, second / target)

        race(lambda target=target, escaped=escaped: os.rename(first / target, first / escaped), replace_target)
        if (first / escaped).stat().st_ino == inode:
            os.link(f"/proc/self/fd/{descriptor}", second / f"link{index}", src_dir_fd=descriptor, follow_symlinks=True)
        os.close(descriptor)


def test_rename_of_directory_that_another_mount_has_moved(directories):
    """The rename holds the lock that the kernel needs to move the directory's old dentry."""
    first, second = directories[:2]
    for name in ("old/directory", "new", "final"):
        (second / name).mkdir(parents=True)
    time.sleep(2.2)  # The mount invalidates only dentries that have not expired.
    os.rename(first / "old/directory", first / "new/directory")
    os.rename(second / "new/directory", second / "final/directory")
    assert (second / "final/directory").is_dir()


def test_lookup_of_moved_directory_during_unrelated_renames(directories):
    first, second = directories[:2]
    for name in ("old", "new", "left", "right"):
        (second / name).mkdir()
    (second / "left/file").touch()
    for index in range(30):
        (second / f"old/{index}").mkdir()

    def move_and_look_up():
        for index in range(30):
            os.rename(first / f"old/{index}", first / f"new/{index}")
            (second / f"new/{index}").stat()

    with ThreadPoolExecutor(1) as executor:
        lookups = executor.submit(move_and_look_up)
        while not lookups.done():
            os.rename(second / "left/file", second / "right/file")
            os.rename(second / "right/file", second / "left/file")
        lookups.result()
