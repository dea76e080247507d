"""Bind mounts, chroots and mounts on top of Firn's, in a mount namespace of their own."""

import contextlib
import errno
import os
import time

import pytest

from support.errors import get_errno
from support.evaluator import MOUNT_NAMESPACE_LAUNCHER, start_evaluator
from support.marks import requires_root
from support.users import OTHER_USER
from support.waiting import start_call, wait_until

# For this long the mount takes a traversed directory for a possible working directory.
MAX_TRAVERSAL_USE = 4

pytestmark = [requires_root, pytest.mark.xdist_group("containers")]


@contextlib.contextmanager
def start_container(working_directory, *commands):
    with start_evaluator(working_directory, MOUNT_NAMESPACE_LAUNCHER) as evaluate_expression:
        for command in commands:
            assert evaluate_expression(f"os.system({command!r})") == "0"
        yield evaluate_expression


@pytest.fixture
def job(directories):
    """The path on the second mount of a directory with `work`, `scratch` and `input`."""
    for name in ("work", "scratch"):
        (directories[0] / "old/job" / name).mkdir(parents=True)
    (directories[0] / "old/job/input").touch()
    return directories[1] / "old/job"


@pytest.fixture(params=["itself", "ancestor"])
def move_job(request, directories, job):
    """A function that moves `job` on the first mount, and returns when the second has followed."""
    source, target, new_path = ("old/job", "job", "job") if request.param == "itself" else ("old", "new", "new/job")

    def move_directory():
        with start_evaluator(job / "work") as evaluate_expression:
            os.rename(directories[0] / source, directories[0] / target)
            expected = str(directories[1] / new_path / "work")
            wait_until(lambda: evaluate_expression("os.getcwd()") == expected, f"getcwd returns {expected}")

    return move_directory


def test_bind_mount_survives_a_move_on_another_mount(job, move_job, tmp_path):
    with start_container("/", f"mount --bind {job} {tmp_path}") as evaluate_expression:
        evaluate_expression(f"os.chdir('{tmp_path}/work')")
        move_job()
        assert evaluate_expression("os.getcwd()") == str(tmp_path / "work")
        assert evaluate_expression("os.path.exists('../input')") == "True"


def test_dot_dot_stays_in_a_chroot_after_a_move_on_another_mount(job, move_job):
    with start_container(job / "work") as evaluate_expression:
        evaluate_expression("os.chroot('..')")
        move_job()
        assert evaluate_expression("os.getcwd()") == "/work"
        assert evaluate_expression("sorted(os.listdir('../..'))") == str(["input", "scratch", "work"])


def test_inner_mount_survives_a_move_on_another_mount(job, move_job):
    commands = ("mount -t tmpfs -o size=1m tmpfs ../scratch", "touch ../scratch/restart")
    with start_container(job / "work", *commands) as evaluate_expression:
        move_job()
        assert evaluate_expression("os.listdir('../scratch')") == str(["restart"])


@pytest.mark.parametrize("call", ["unlink", "rename"])
def test_denied_removal_keeps_the_mounts_on_its_name(job, call):
    os.link(job / "input", job / "link")
    commands = ("mount --bind /etc/passwd input", "mount -t tmpfs -o size=1m tmpfs scratch")
    arguments = (os.unlink, job / "input") if call == "unlink" else (os.rename, job / "work", job / "scratch")
    with start_container(job, *commands) as evaluate_expression:
        assert OTHER_USER.call(get_errno, *arguments) == errno.EACCES
        assert evaluate_expression(f"open('/proc/self/mountinfo').read().count(' {job}/')") == "2"


def test_inner_mount_follows_a_move_while_nothing_below_is_in_use(directories, job):
    with start_container("/", f"mount -t tmpfs -o size=1m tmpfs {job}/scratch") as evaluate_expression:
        time.sleep(MAX_TRAVERSAL_USE)
        os.rename(directories[0] / "old", directories[0] / "new")
        expression = f"' {directories[1]}/new/job/scratch ' in open('/proc/self/mountinfo').read()"
        wait_until(lambda: evaluate_expression(expression) == "True", "the mount's new path", timeout=10)
        assert evaluate_expression(f"os.path.ismount('{directories[1]}/new/job/scratch')") == "True"


@pytest.mark.parametrize("holds_parent_lock", [False, True], ids=["stat", "rmdir"])
def test_inner_mount_survives_a_lookup_of_its_old_path(cluster, holds_parent_lock):
    first, second = cluster.mounts
    (first / "old/job/scratch").mkdir(parents=True)
    job = second / "old/job"
    with start_container("/", f"mount -t tmpfs -o size=1m tmpfs {job}/scratch") as evaluate_expression:
        with cluster.pause(cluster.get_process("mount-1")):
            os.rename(first / "old", first / "new")
            lookup = start_call(get_errno, *((os.rmdir, second / "old") if holds_parent_lock else (os.stat, job)))
            time.sleep(0.1)
        assert lookup.result(30) == errno.ENOENT
        expression = f"os.path.ismount('{second}/new/job/scratch')"
        wait_until(lambda: evaluate_expression(expression) == "True", "the mount at its new path", timeout=3)


@pytest.mark.parametrize("mount_age", [0, 1.2], ids=["new_mount", "reused_name"])
def test_inner_mounts_survive_the_moves_of_successive_directories(cluster, mount_age):
    first, second = cluster.mounts
    for index in range(4):
        old_name, new_name = "job" if mount_age else f"job-{index}", f"done-{index}"
        (second / old_name / "scratch").mkdir(parents=True)
        with start_container("/", f"mount -t tmpfs -o size=1m tmpfs {second / old_name}/scratch") as evaluate:
            time.sleep(mount_age)
            os.rename(first / old_name, first / new_name)
            assert not (second / old_name).exists()
            expression = f"os.path.ismount('{second / new_name}/scratch')"
            wait_until(lambda expression=expression: evaluate(expression) == "True", "the mount at its new path", 10)
        time.sleep(0 if mount_age else 2.3)
