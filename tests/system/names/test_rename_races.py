"""Renames and rmdirs that race between mounts, where the kernel acts on dentries that have just become wrong."""

import contextlib
import errno
import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from support.errors import get_errno, raises_errno
from support.rename import rename_noreplace
from support.worker_isolation import get_starvation_core

UNLINK_AT_IDLE_PRIORITY = (
    "import os, sys; os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0)); os.unlink(sys.argv[1]); os._exit(0)"
)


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
@pytest.mark.parametrize("is_directory", [False, True], ids=["file", "directory"])
def test_only_one_of_two_equal_renames_succeeds(directories, has_target, is_directory):
    """The loser must look up the source before, and the target after, the winner's rename."""
    create, remove = (Path.mkdir, Path.rmdir) if is_directory else (Path.touch, Path.unlink)
    for name in ("queued", "claimed"):
        (directories[0] / name).mkdir()

    def claim_job(directory, delay):
        time.sleep(delay)
        os.rename(directory / "queued/job", directory / "claimed/job")

    for index in range(400):
        create(directories[0] / "queued/job")
        if has_target:
            create(directories[1] / "claimed/job")
        delay = index % 40 * 0.0001
        successes = race(lambda: claim_job(directories[0], 0), lambda delay=delay: claim_job(directories[1], delay))
        assert successes.count(True) == 1, f"round {index}"
        remove(directories[0] / "claimed/job")


@pytest.mark.parametrize("target_name", ["renamed", "claimed/job"])
@pytest.mark.parametrize("is_same_inode", [True, False], ids=["same_inode", "new_inode"])
def test_rename_noreplace_reports_no_target_that_appeared_after_the_source_had_gone(
    directories, target_name, is_same_inode
):
    first, second = directories[:2]
    for name in ("queued", "claimed"):
        (first / name).mkdir()

    def move_source():
        if is_same_inode:
            os.rename(first / "queued/job", first / target_name)
        else:
            os.unlink(first / "queued/job")
            (first / target_name).touch()

    def claim_job(delay):
        time.sleep(delay)
        rename_noreplace(second / "queued/job", second / target_name)

    for index in range(200):
        (first / "queued/job").touch()
        assert race(move_source, partial(claim_job, index % 40 * 0.0001)).count(True) == 1, f"round {index}"
        (first / target_name).unlink()


def test_rename_after_a_refused_retry_in_the_other_direction_finds_its_source(directories):
    """The mount retries a rename whose equal names it cannot tell apart, and the kernel then fails it by itself."""
    first, second = directories[:2]
    paths = ["left/name", "right/name"]
    for path in paths:
        (first / path).parent.mkdir()
        (first / path).touch()
    with ThreadPoolExecutor(1) as renamer:
        for index in range(20):
            for path in paths:
                # This ends the lease on the name, and the stat spares the renamer a lookup of its parent.
                os.rename(first / path, first / f"{path}-moved")
                os.rename(first / f"{path}-moved", first / path)
                (second / path).parent.stat()
            source, target = (second / path for path in (paths if index // 2 % 2 == 0 else reversed(paths)))
            assert renamer.submit(get_errno, rename_noreplace, source, target).result() == errno.EEXIST, index


def race_escape_with_replacement(directories, index, create_inode, open_flags, delay):
    """Moves a target away on one mount while the other renames over it.

    Returns a descriptor of the target on the second mount, and whether the target escaped.
    """
    first, second = directories[:2]
    source, target, escaped = (f"{name}{index}" for name in ("source", "target", "escaped"))
    create_inode(first / source)
    create_inode(first / target)
    descriptor = os.open(second / target, open_flags)
    inode = os.fstat(descriptor).st_ino

    def replace_target():
        time.sleep(delay)
        os.rename(second / source, second / target)

    race(partial(os.rename, first / target, first / escaped), replace_target)
    return descriptor, (first / escaped).stat().st_ino == inode


def test_directory_that_escapes_a_rename_over_it_stays_usable(directories):
    """The kernel marks the directory that it took for the target as dead, and then refuses to create anything in it."""
    for index in range(12):
        delay = index * 0.0002
        descriptor, has_escaped = race_escape_with_replacement(directories, index, Path.mkdir, os.O_RDONLY, delay)
        if has_escaped:
            os.mkdir("child", dir_fd=descriptor)
        os.close(descriptor)


def test_file_that_escapes_a_rename_over_it_can_be_linked(directories):
    """The kernel lowers the link count of the file that it took for the target, and refuses to link it at 0."""
    for index in range(200):
        delay = index % 20 * 0.0001
        descriptor, has_escaped = race_escape_with_replacement(directories, index, Path.touch, os.O_PATH, delay)
        if has_escaped:
            link_path = directories[1] / f"link{index}"
            os.link(f"/proc/self/fd/{descriptor}", link_path, src_dir_fd=descriptor, follow_symlinks=True)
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


def test_lookup_of_moved_open_directory_during_unrelated_renames(directories):
    """The kernel cannot free the old dentry of an open directory, and cannot move it while a rename holds its lock."""
    first, second = directories[:2]
    for name in ("old", "new", "left", "right"):
        (second / name).mkdir()
    (second / "left/file").touch()
    is_done = threading.Event()

    def rename_until_done(source, target):
        while not is_done.is_set():
            with contextlib.suppress(FileNotFoundError):
                os.rename(second / source / "file", second / target / "file")

    with ThreadPoolExecutor(4) as executor, contextlib.ExitStack() as cleanup:
        cleanup.callback(is_done.set)
        for parents in [("left", "right"), ("right", "left")] * 2:
            executor.submit(rename_until_done, *parents)
        for index in range(60):
            (second / f"old/{index}/child").mkdir(parents=True)
            descriptor = os.open(second / f"old/{index}/child", os.O_RDONLY)
            cleanup.callback(os.close, descriptor)
            os.rename(first / f"old/{index}", first / f"new/{index}")
            assert (second / f"new/{index}/child").stat().st_ino == os.fstat(descriptor).st_ino


def test_moved_directory_is_coherent_between_its_old_and_new_name(directories):
    """A process that has the directory open uses another inode of the kernel than the new path does."""
    first, second = directories[:2]
    (second / "old/child").mkdir(parents=True)
    descriptor = os.open(second / "old", os.O_RDONLY)
    os.rename(first / "old", first / "new")
    for _ in range(5):
        assert (second / "new/child").is_dir()
        os.rename("child", "renamed", src_dir_fd=descriptor, dst_dir_fd=descriptor)
        assert not (second / "new/child").exists()
        assert os.stat("renamed", dir_fd=descriptor)
        os.rename(first / "new/renamed", first / "new/child")
        assert not os.access("renamed", os.F_OK, dir_fd=descriptor)
    os.fstat(descriptor)
    (second / "new").chmod(0o750)
    assert os.fstat(descriptor).st_mode & 0o777 == 0o750
    os.close(descriptor)


@pytest.mark.parametrize("operation", ["rename", "rmdir"])
def test_mount_does_not_find_a_directory_whose_removal_another_mount_has_seen(directories, operation):
    """The removal has committed, but has not returned, so its own mount's kernel still has the dentry."""
    first, second = directories[:2]
    for name in ("source", "target"):
        (first / name).mkdir()
    observer = """
import os, sys
for line in sys.stdin:
    own_path, other_path = line.split()
    os.stat(own_path)
    print("ready", flush=True)
    while os.access(other_path, os.F_OK):
        pass
    print(os.access(own_path, os.F_OK), flush=True)
"""
    command = [sys.executable, "-c", observer]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        for index in range(300):
            name = f"source/{index}"
            (first / name).mkdir()
            print(first / name, second / name, file=process.stdin, flush=True)
            assert process.stdout.readline() == "ready\n"
            if operation == "rename":
                os.rename(first / name, first / f"target/{index}")
            else:
                (first / name).rmdir()
            assert process.stdout.readline() == "False\n", f"round {index}"


def test_only_one_of_two_equal_directory_renames_succeeds(directories):
    for name in ("queued", "claimed"):
        (directories[0] / name).mkdir()

    def claim_job(directory, index, delay):
        time.sleep(delay)
        os.rename(directory / f"queued/{index}", directory / f"claimed/{index}")

    for index in range(40):
        (directories[0] / f"queued/{index}").mkdir()
        if index % 2 == 0:
            (directories[1] / f"queued/{index}").stat()
        successes = race(
            partial(claim_job, directories[0], index, 0), partial(claim_job, directories[1], index, index * 0.0002)
        )
        assert successes.count(True) == 1, f"round {index}"


def test_file_can_be_linked_while_its_other_name_is_removed(directories):
    """The kernel subtracts an unlink from its link count only when the caller runs again, here after a long delay."""
    directory, other_directory = directories[:2]
    for name in ("removed", "added"):
        (directory / name).mkdir()
    (directory / "file").touch()
    pin = ["taskset", "--cpu-list", str(get_starvation_core())]
    with subprocess.Popen([*pin, "sh", "-c", "while :; do :; done"]) as busy_loop, contextlib.ExitStack() as cleanup:
        cleanup.callback(busy_loop.kill)
        for _ in range(10):
            os.link(directory / "file", directory / "removed/link")
            with subprocess.Popen([*pin, sys.executable, "-Sc", UNLINK_AT_IDLE_PRIORITY, directory / "removed/link"]):
                while (other_directory / "removed/link").exists():
                    pass
                os.link(directory / "file", directory / "added/link")
            os.unlink(directory / "added/link")
    assert (other_directory / "file").stat().st_nlink == 1


def test_working_directory_survives_failed_removals_and_follows_a_rename(directories):
    directory = directories[0]
    for name in ("old/job/sub", "new", "other"):
        (directory / name).mkdir(parents=True)
    script = """
import contextlib, os, sys
old, new, other = sys.argv[1:]
for call in (lambda: os.rmdir(old), lambda: os.rename(other, old), lambda: os.rename(old, new)):
    with contextlib.suppress(OSError):
        call()
    print(os.getcwd())
"""
    old, new = str(directory / "old/job"), str(directory / "new/job")
    output = subprocess.check_output([sys.executable, "-c", script, old, new, directory / "other"], cwd=old, text=True)
    assert output.splitlines() == [old, old, new]


def test_calls_do_not_queue_behind_the_timeouts_of_cached_directories(directories):
    """Each change could wait 1 s for a dentry of the other mount, with its directory locked."""
    end_time = time.monotonic() + 12

    def make_calls(directory, seed):
        generator = random.Random(seed)
        while time.monotonic() < end_time:
            function = generator.choice((os.mkdir, os.mkdir, os.rmdir, os.rename, os.rename, os.stat))
            path_count = 2 if function is os.rename else 1
            paths = [directory.joinpath(*generator.sample("abc", generator.randint(1, 2))) for _ in range(path_count)]
            start_time = time.monotonic()
            assert get_errno(function, *paths) not in (errno.EAGAIN, errno.ETIMEDOUT)
            assert time.monotonic() - start_time < 10

    with ThreadPoolExecutor(64) as executor:
        list(executor.map(make_calls, directories[:2] * 32, range(64)))


def test_calls_on_a_path_treat_a_removed_inode_as_a_local_disk_does(directories):
    """The paths below /proc lead to the same inode in the kernel's repeat of the call."""
    first, second = directories[:2]
    (first / "directory").mkdir()
    (first / "file").touch()
    directory, file, parent = (os.open(first / name, os.O_PATH) for name in ("directory", "file", "."))
    (second / "directory").rmdir()
    (second / "file").unlink()
    assert os.listdir(f"/proc/self/fd/{directory}") == []
    with raises_errno(errno.ENOENT):
        os.link(f"/proc/self/fd/{file}", "link", dst_dir_fd=parent, follow_symlinks=True)
    for descriptor in (directory, file, parent):
        os.close(descriptor)


def test_rename_over_a_non_empty_directory_that_keeps_moving(directories):
    first, second = directories[:2]
    for name in ("target/child", "other/child"):
        (first / name).mkdir(parents=True)
    end_time = time.monotonic() + 5

    def rotate_directories():
        while time.monotonic() < end_time:
            for source, target in (("target", "spare"), ("other", "target"), ("spare", "other")):
                assert get_errno(os.rename, second / source, second / target) in (0, errno.ENOENT, errno.ENOTEMPTY)

    with ThreadPoolExecutor(1) as executor:
        rotation = executor.submit(rotate_directories)
        while time.monotonic() < end_time:
            (first / "source").mkdir(exist_ok=True)
            assert get_errno(os.rename, first / "source", first / "target") in (0, errno.ENOTEMPTY)
        rotation.result()


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_open_file_can_be_linked_after_a_link_on_another_mount_raced_with_its_removal(directories, removal):
    """The kernel subtracts the removal from a link count that lacks the other mount's link."""
    first, second = directories[:2]
    for index in range(150):
        removed, source = first / f"removed{index}", first / f"source{index}"
        removed.touch()
        source.touch()
        descriptors = [os.open(directory / removed.name, os.O_PATH) for directory in (first, second)]

        def link(mount_index, index=index, descriptors=descriptors):
            source_path = f"/proc/self/fd/{descriptors[mount_index]}"
            link_path = directories[mount_index] / f"link{index}-{mount_index}"
            os.link(source_path, link_path, src_dir_fd=descriptors[mount_index], follow_symlinks=True)

        def remove(removed=removed, source=source, delay=index % 15 * 0.0001):
            time.sleep(delay)
            removed.unlink() if removal == "unlink" else source.rename(removed)

        if race(partial(link, 1), remove)[0]:
            link(0)
        for descriptor in descriptors:
            os.close(descriptor)


def test_directory_that_keeps_being_replaced_can_always_be_opened(directories):
    first, second = directories[:2]
    (first / "name").mkdir()

    def replace_directory():
        for _ in range(100):
            (first / "new").mkdir()
            os.rename(first / "new", first / "name")

    with ThreadPoolExecutor(1) as executor:
        replacements = executor.submit(replace_directory)
        while not replacements.done():
            os.close(os.open(second / "name", os.O_RDONLY | os.O_DIRECTORY))
        replacements.result()
