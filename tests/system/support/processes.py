"""Process state from /proc."""

import contextlib
import os
from pathlib import Path


def get_thread_states(pid):
    """Returns the scheduler state letter of each thread of `pid`; empty if the process does not exist."""
    states = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                states.append(Path(f"/proc/{pid}/task/{thread}/stat").read_text().rpartition(") ")[2][0])
    return states


def has_exited(pid):
    return set(get_thread_states(pid)) <= {"Z", "X"}


def is_stopped(pid):
    return set(get_thread_states(pid)) == {"T"}


def send_signal(pid, signal_number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


def get_resident_bytes(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
