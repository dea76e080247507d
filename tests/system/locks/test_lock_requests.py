"""Lock requests that are relative to the end of the file, or that a handled signal meets."""

import ctypes
import errno
import fcntl
import os
import signal
import subprocess

import pytest

from support.errors import get_errno
from support.marks import requires_root
from support.users import ROOT

SIGNAL_COUNT = 30


def lock_next_record(file):
    fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 100, 0, os.SEEK_END)


@pytest.mark.parametrize("has_seek", [True, False], ids=["after_seek", "alone"])
def test_locks_at_the_end_of_the_file_exclude_each_other(directories, has_seek):
    path, other_path = (directory / "file" for directory in directories)
    with path.open("ab") as file, other_path.open("ab", buffering=0) as other_file:
        other_file.write(bytes(100))
        lock_next_record(other_file)
        if has_seek:
            os.lseek(file.fileno(), 0, os.SEEK_END)
        assert get_errno(lock_next_record, file) == errno.EAGAIN


def count_failed_lock_calls(path, signal_number):
    """Calls libc, because Python repeats a call after EINTR."""
    libc = ctypes.CDLL(None)
    signal.signal(signal_number, lambda *_: None)
    script = f"for _ in $(seq {SIGNAL_COUNT}); do kill -{signal_number:d} {os.getpid()}; sleep 0.02; done"
    failure_count = 0
    with path.open("wb") as file, subprocess.Popen(["sh", "-c", script]) as sender:
        while sender.poll() is None:
            for operation in (fcntl.LOCK_EX | fcntl.LOCK_NB, fcntl.LOCK_UN):
                failure_count += libc.flock(file.fileno(), operation) != 0
    return failure_count


@requires_root
@pytest.mark.parametrize("signal_name", ["SIGUSR1", "SIGTERM"])
def test_handled_signal_does_not_interrupt_an_uncontended_lock(directory, signal_name):
    assert ROOT.call(count_failed_lock_calls, directory / "file", signal.Signals[signal_name]) == 0
