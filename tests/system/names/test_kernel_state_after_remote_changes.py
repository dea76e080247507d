"""Dentries and owners in the kernel after another mount's change, beside blocked or concurrent callers."""

import contextlib
import fcntl
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from support.errors import get_errno
from support.evaluator import start_evaluator
from support.marks import requires_root
from support.users import OWNER
from support.waiting import start_call, wait_until

pytestmark = [requires_root, pytest.mark.xdist_group("kernel_state_after_remote_changes")]

WITHOUT_CAPABILITIES = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
KERNEL_TIMEOUT = 1
PARALLEL_CHOWN_COUNT = 300
CREATE_COUNT = 300
OPEN_UNTIL_STOPPED = """
import contextlib, os, select, sys
owners = set()
print(flush=True)
while not select.select([sys.stdin], [], [], 0)[0]:
    with contextlib.suppress(OSError), open("file", "a+") as file:
        owners.add(os.fstat(file.fileno()).st_uid)
print(*owners)
"""


@contextlib.contextmanager
def block_after_lookup(path, lock_path):
    """A process looks up `path`, and then waits for a lock on `lock_path`, which is on another mount."""
    with start_evaluator("/") as evaluate_expression, lock_path.open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        pid = evaluate_expression("os.getpid()")
        descriptor = evaluate_expression(f"os.open('{lock_path}', os.O_RDONLY)")
        time.sleep(KERNEL_TIMEOUT + 0.2)
        lock_expression = f"__import__('fcntl').flock({descriptor}, {fcntl.LOCK_EX})"
        call = start_call(evaluate_expression, f"os.access('{path}', os.F_OK) and {lock_expression}")
        wait_until(lambda: "flock" in Path(f"/proc/{pid}/stack").read_text(), "the wait for the lock", interval=0.01)
        yield
        lock_file.close()
        call.result(30)


def test_chmod_beside_a_blocked_caller_keeps_the_working_directory(directories):
    remote_path, local_path = (directory / "work" for directory in directories[:2])
    remote_path.mkdir()
    with start_evaluator(local_path) as evaluate_expression, block_after_lookup(local_path, directories[0] / "lock"):
        remote_path.chmod(0o775)
        assert evaluate_expression("os.getcwd()") == str(local_path)


def count_denied_mode_changes(descriptors):
    return sum(get_errno(os.fchmod, descriptor, 0o600) != 0 for descriptor in descriptors)


def test_new_owner_changes_modes_after_parallel_chowns(directories):
    barrier = threading.Barrier(PARALLEL_CHOWN_COUNT)

    def change_owner(descriptor):
        barrier.wait(30)
        os.fchown(descriptor, OWNER.uid, OWNER.gid)

    with contextlib.ExitStack() as stack:
        remote_descriptors, local_descriptors = [], []
        for index in range(PARALLEL_CHOWN_COUNT):
            os.mknod(directories[0] / str(index))
            for descriptors, directory in zip((remote_descriptors, local_descriptors), directories, strict=False):
                descriptors.append(os.open(directory / str(index), os.O_RDONLY))
                stack.callback(os.close, descriptors[-1])
        for call in [start_call(change_owner, descriptor) for descriptor in remote_descriptors]:
            call.result(60)
        time.sleep(KERNEL_TIMEOUT)
        assert OWNER.call(count_denied_mode_changes, local_descriptors) == 0


def create_and_remove_private_files(path):
    for _ in range(CREATE_COUNT):
        with contextlib.suppress(FileExistsError):
            os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600))
        os.unlink(path)


def test_root_without_capabilities_cannot_open_a_private_file_during_its_creation(directories):
    directories[0].chmod(0o777)
    command = [*WITHOUT_CAPABILITIES, sys.executable, "-Ic", OPEN_UNTIL_STOPPED]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=directories[1], text=True, **pipes) as process:
        process.stdout.readline()
        OWNER.call(create_and_remove_private_files, directories[0] / "file")
        opened_owners = process.communicate("\n", timeout=30)[0].split()
    assert str(OWNER.uid) not in opened_owners
