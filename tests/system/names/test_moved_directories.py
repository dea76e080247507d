"""Working directories and open directories that another mount moves. The kernel answers for them without a request."""

import contextlib
import errno
import fcntl
import itertools
import os
import signal
import subprocess
import time

import pytest

from support.errors import get_errno, raises_errno
from support.evaluator import start_evaluator
from support.waiting import wait_until


def wait_for_path(evaluate_expression, path):
    wait_until(lambda: evaluate_expression("os.getcwd()") == str(path), f"getcwd returns {path}")


@contextlib.contextmanager
def open_directory(path, flags=os.O_RDONLY):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@pytest.mark.parametrize(
    ("source", "target", "expected"),
    [
        ("old/job/run", "old/job/renamed", "old/job/renamed"),
        ("old/job/run", "new/renamed", "new/renamed"),
        ("old/job", "new/job", "new/job/run"),
    ],
    ids=["same_parent", "other_parent", "ancestor"],
)
def test_working_directory_follows_a_move_on_another_mount(directories, source, target, expected):
    first, second = directories[:2]
    for name in ("old/job/run", "new"):
        (first / name).mkdir(parents=True)
    with start_evaluator(second / "old/job/run") as evaluate_expression:
        os.rename(first / source, first / target)
        (first / source).mkdir()
        wait_for_path(evaluate_expression, second / expected)
        assert int(evaluate_expression("os.stat('..').st_ino")) == (first / expected).parent.stat().st_ino


def test_directory_follows_a_move_before_its_chdir_has_returned(directories):
    """The mount cannot tell access(X_OK) from a chdir whose thread has not run since the reply. It allows that 1 s."""
    first, second = directories[:2]
    indexes = itertools.count()

    def move_after_access_request():
        old_name, new_name = f"old{next(indexes)}", f"new{next(indexes)}"
        (first / old_name).mkdir()
        with open_directory(second / old_name, os.O_PATH) as descriptor:
            assert os.access(second / old_name, os.X_OK)
            os.rename(first / old_name, first / new_name)
            time.sleep(0.5)
            return os.readlink(f"/proc/self/fd/{descriptor}") == str(second / new_name)

    wait_until(move_after_access_request, "a directory that follows")


def test_inherited_working_directory_follows_after_the_parent_process_has_exited(directories):
    first, second = directories[:2]
    (first / "old").mkdir()
    command = ["sh", "-c", "sleep 600 >/dev/null & echo $!"]
    process_id = int(subprocess.check_output(command, cwd=second / "old"))
    try:
        os.rename(first / "old", first / "new")
        wait_until(lambda: os.readlink(f"/proc/{process_id}/cwd") == str(second / "new"), "the directory has moved")
    finally:
        os.kill(process_id, signal.SIGKILL)


def test_processes_that_entered_before_and_after_a_move_both_follow_the_next(directories):
    first, second = directories[:2]
    for name in ("old/job", "new", "final"):
        (first / name).mkdir(parents=True)
    with start_evaluator(second / "old/job") as early_process:
        os.rename(first / "old/job", first / "new/job")
        with start_evaluator(second / "new/job") as late_process:
            assert early_process("os.getcwd()") == late_process("os.getcwd()") == str(second / "new/job")
            os.rename(first / "new/job", first / "final/job")
            wait_for_path(early_process, second / "final/job")
            assert late_process("os.getcwd()") == str(second / "final/job")


def test_lock_on_a_directory_still_excludes_after_a_move_on_another_mount(directories):
    first, second = directories[:2]
    for name in ("old/job", "new"):
        (first / name).mkdir(parents=True)
    with open_directory(second / "old/job") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        os.rename(first / "old/job", first / "new/job")
        with open_directory(second / "new/job") as contender, raises_errno(errno.EWOULDBLOCK):
            fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_former_ancestor_can_be_moved_into_an_open_directory(directories):
    first, second = directories[:2]
    (first / "outer/inner").mkdir(parents=True)
    with open_directory(second / "outer/inner") as inner:
        os.rename(first / "outer/inner", first / "inner")
        wait_until(lambda: os.stat("..", dir_fd=inner).st_ino == first.stat().st_ino, "`..` is the new parent")
        os.rename(second / "outer", "outer", dst_dir_fd=inner)
    assert (first / "inner/outer").is_dir()


def test_fchdir_succeeds_while_the_directory_is_open_under_its_old_name(directories):
    """The kernel does not repeat fchdir after ESTALE."""
    first, second = directories[:2]
    (first / "old").mkdir()
    with open_directory(second / "old"), start_evaluator("/") as evaluate_expression:
        os.rename(first / "old", first / "new")
        assert evaluate_expression(f"os.fchdir(os.open('{second}/new', os.O_PATH))") == "None"


def test_working_directory_recovers_its_name_after_a_move_and_its_reversal(directories):
    first, second = directories[:2]
    (first / "job").mkdir()
    with start_evaluator(second / "job") as evaluate_expression:
        os.rename(first / "job", first / "moved")
        assert get_errno(os.stat, second / "job") == errno.ENOENT
        os.rename(first / "moved", first / "job")
        wait_for_path(evaluate_expression, second / "job")


@pytest.mark.parametrize("delay", [0, 1.5], ids=["cached", "expired"])
@pytest.mark.parametrize("target_name", ["outer", "target", "existing"])
def test_former_ancestor_can_be_moved_below_an_outdated_descriptor(directories, delay, target_name):
    first, second = directories[:2]
    (first / "outer/inner/child/existing").mkdir(parents=True)
    with open_directory(second / "outer/inner/child", os.O_PATH) as child:
        with raises_errno(errno.EINVAL):
            os.rename(second / "outer", target_name, dst_dir_fd=child)
        os.rename(first / "outer/inner", first / "inner")
        time.sleep(delay)
        os.rename(second / "outer", target_name, dst_dir_fd=child)
    for directory in (first, second):
        assert (directory / "inner/child" / target_name).is_dir()
        assert not (directory / "outer").exists()


@pytest.mark.parametrize("delay", [0, 1.5], ids=["cached", "expired"])
def test_former_ancestor_can_be_replaced_from_an_outdated_descriptor(directories, delay):
    first, second = directories[:2]
    (first / "outer/inner/source").mkdir(parents=True)
    inode = (second / "outer/inner/source").stat().st_ino
    with open_directory(second / "outer/inner", os.O_PATH) as inner:
        os.rename(first / "outer/inner", first / "inner")
        time.sleep(delay)
        os.rename("source", second / "outer", src_dir_fd=inner)
    assert (first / "outer").stat().st_ino == (second / "outer").stat().st_ino == inode


def test_former_ancestor_can_be_renamed_to_its_own_name(directories):
    """The kernel has two inodes for `inner`, and believes that the target is above the source's."""
    first, second = directories[:2]
    (first / "outer/inner").mkdir(parents=True)
    (first / "outer/entry").mkdir()
    with open_directory(second / "outer/inner", os.O_PATH) as inner:
        os.rename(first / "outer/inner", first / "inner")
        os.rename(second / "outer", second / "inner/outer")
        os.rename("outer", second / "inner/outer", src_dir_fd=inner)
    assert (second / "inner/outer/entry").is_dir()


def test_directory_stays_usable_after_a_rename_to_its_own_name(directories):
    """The kernel has two inodes for the parent and for the child, so it does not see that nothing is replaced."""
    first, second = directories[:2]
    (first / "old/child/entry").mkdir(parents=True)
    with open_directory(second / "old", os.O_PATH) as parent:
        os.rename(first / "old", first / "new")
        with open_directory(second / "new/child", os.O_PATH) as child:
            os.rename("child", second / "new/child", src_dir_fd=parent)
            os.mkdir("created", dir_fd=child)
    assert (first / "new/child/created").is_dir()


@pytest.mark.parametrize("target", ["job", "renamed", "other/job", "other/other"])
def test_entry_with_the_name_of_a_former_ancestor_can_be_renamed(directories, target):
    first, second = directories[:2]
    for name in ("job/inner/job", "job/inner/other"):
        (first / name).mkdir(parents=True)
    with open_directory(second / "job/inner", os.O_PATH) as inner:
        os.rename(first / "job/inner", first / "inner")
        os.rename("job", target, src_dir_fd=inner, dst_dir_fd=inner)
    assert (first / "inner" / target).is_dir()


@pytest.mark.parametrize(
    ("working_directory", "path"), [("job", "../result"), ("job/run", "../../result"), ("job", "parent/result")]
)
def test_removal_through_dot_dot_follows_a_move_at_once(directories, working_directory, path):
    for index in range(5):
        first, second = (directory / str(index) for directory in directories[:2])
        (first / "old/job/run").mkdir(parents=True)
        (first / "old/job/parent").symlink_to("..")
        (first / "new").mkdir()
        for parent in ("old", "new"):
            (first / parent / "result").touch()
        with contextlib.chdir(second / "old" / working_directory):
            os.rename(first / "old/job", first / "new/job")
            os.unlink(path)
        assert (os.listdir(first / "old"), os.listdir(first / "new")) == (["result"], ["job"])


def test_one_thread_locks_several_moved_directories_in_a_row(directories):
    """The mount has the kernel repeat each open, and must not take the next open for that repeat."""
    for index in range(4):
        (directories[0] / str(index)).mkdir()
        subdirectories = [directory / str(index) for directory in directories]
        test_lock_on_a_directory_still_excludes_after_a_move_on_another_mount(subdirectories)


def test_former_ancestor_can_be_moved_to_a_name_on_its_own_path(directories):
    first, second = directories[:2]
    (first / "top/outer/inner/child").mkdir(parents=True)
    with open_directory(second / "top/outer/inner/child", os.O_PATH) as child:
        time.sleep(4)  # Until then the mount follows a traversed directory.
        os.rename(first / "top/outer/inner", first / "inner")
        os.rename(second / "top/outer", "top", dst_dir_fd=child)
    assert (first / "inner/child/top").is_dir()
