"""System calls that must each return within the promised bound, although they may block for ever."""

import concurrent.futures
import contextlib
import ctypes
import os
import signal
import time

from support.errors import get_errno
from support.processes import open_process
from support.waiting import start_blocking_call, start_call

CALL_TIMEOUT = 30
# Counts from a call's first wait in the kernel, which may be a lookup. Lets it reach the lock before the next one.
START_INTERVAL = 0.2
MNT_FORCE = 1


class TimedCalls:
    """System calls that run in parallel, each with its own deadline."""

    def __init__(self):
        self._calls = []
        self.descriptors = []

    def open_file(self, path, flags):
        self.descriptors.append(os.open(path, flags))
        return self.descriptors[-1]

    def start_call(self, function, *arguments, interval=START_INTERVAL, description=None):
        def run_call():
            return get_errno(function, *arguments), time.monotonic()

        start = start_blocking_call if interval else start_call
        self._calls.append((description or function.__name__, time.monotonic() + CALL_TIMEOUT, start(run_call)))
        time.sleep(interval)

    def start_calls_on_other_names(self, directory):
        self.start_call(os.stat, directory / "absent")
        self.start_call(os.mknod, directory / "new")

    def wait_for_errnos(self):
        """Fails the test as soon as a call has exceeded its deadline."""
        for name, deadline, future in self._calls:
            concurrent.futures.wait([future], max(0, deadline - time.monotonic()))
            assert future.done(), f"{name} did not return within {CALL_TIMEOUT} s"
            assert future.result()[1] <= deadline, f"{name} took over {CALL_TIMEOUT} s"
        return [future.result()[0] for _, _, future in self._calls]


@contextlib.contextmanager
def time_calls(cluster):
    """Yields TimedCalls. Afterwards kills the mounts, which ends the calls that are still blocked."""
    mounts = cluster.list_processes("mount")
    calls = TimedCalls()
    stack = contextlib.ExitStack()
    senders = {mount.name: stack.enter_context(open_process(mount.pid)) for mount in mounts}
    try:
        yield calls
    finally:
        with stack:
            for name, send_to_mount in senders.items():
                cluster.expected_down.add(name)
                send_to_mount(signal.SIGKILL)
        # A mount cannot exit while one of its threads waits for a page. A child process would block in its own close.
        for mount_point in cluster.mounts:
            ctypes.CDLL(None).umount2(bytes(mount_point), MNT_FORCE)
        for descriptor in calls.descriptors:
            get_errno(os.close, descriptor)
