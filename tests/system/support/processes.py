"""Process state from /proc."""

import contextlib
import itertools
import os
import random
import signal
import threading
import time
from pathlib import Path

# Among the fields of `stat` that follow the command name.
CPU_TICK_INDEXES = (11, 12)
THREAD_COUNT_INDEX = 17
MIN_NICE_VALUE = -20
# Of a starved process, in seconds. The longest stall stays below the shortest silence that counts as a failure.
MEAN_RUN_DURATION = 0.1
STALL_DURATIONS = (0.001, 0.003, 0.01, 0.03, 0.1, 0.3)


def read_stat_fields(directory):
    """Returns the fields of `stat` in a process's or thread's `directory`, starting with the state."""
    return Path(directory, "stat").read_text(errors="replace").rpartition(") ")[2].split()


def get_thread_states(pid):
    """Returns the scheduler state letter of each thread of `pid`; empty if the process does not exist."""
    states = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                states.append(read_stat_fields(f"/proc/{pid}/task/{thread}")[0])
    return states


def has_exited(pid):
    """Also checks the thread count, because a listing of the threads can end early while they exit."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        fields = read_stat_fields(f"/proc/{pid}")
        return fields[0] in ("Z", "X") and int(fields[THREAD_COUNT_INDEX]) <= 1
    return True


def is_stopped(pid):
    """A mount's thread that waits for an inode's lock or for the mount itself stops only when that call returns."""
    states = get_thread_states(pid)
    return "T" in states and len(states) - states.count("T") <= count_threads_in_own_calls(pid)


def count_threads_in_own_calls(pid):
    count = 0
    for thread in Path(f"/proc/{pid}/task").glob("*"):
        # Such a thread sends notifications, or has closed its copies of the descriptors.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            state = read_stat_fields(thread)[0]
            name = (thread / "comm").read_text().strip()
            is_blocked_notifier = state == "D" and name in ("firn-notify", "firn-probe")
            count += is_blocked_notifier or (state in "SD" and len(list((thread / "fd").iterdir())) <= 1)
    return count


def send_signal(pid, signal_number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


@contextlib.contextmanager
def open_process(pid):
    """Yields send_signal for a process that may exit meanwhile. A whole run can reuse a pid within one test."""

    def send_to_process(signal_number):
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(descriptor, signal_number)

    try:
        descriptor = os.pidfd_open(pid)
    except ProcessLookupError:
        descriptor = None
    if descriptor is None:
        yield lambda _signal_number: None
        return
    try:
        yield send_to_process
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def prioritize_session(pid):
    """Lets the session of `pid` preempt other tests, to run as on an idle machine. Does nothing without root."""

    def set_nice_value(value):
        with contextlib.suppress(OSError):
            file.write(b"%d" % value)

    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            file = stack.enter_context(open(f"/proc/{pid}/autogroup", "wb", buffering=0))
            set_nice_value(MIN_NICE_VALUE)
            stack.callback(set_nice_value, 0)
        yield


def get_cpu_seconds(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        fields = read_stat_fields(f"/proc/{pid}")
        return sum(int(fields[index]) for index in CPU_TICK_INDEXES) / os.sysconf("SC_CLK_TCK")
    return 0


def count_wakeups(pid):
    """Counts the voluntary context switches of the threads that still exist."""
    count = 0
    for status in Path(f"/proc/{pid}/task").glob("*/status"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            count += int(status.read_text().partition("\nvoluntary_ctxt_switches:")[2].split()[0])
    return count


def get_resident_bytes(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


@contextlib.contextmanager
def stall_process(pid, cycles):
    """Stops and continues `pid` for the duration of a with block. `cycles` yields the seconds to stop and to run."""
    is_done = threading.Event()

    def run_cycles():
        for stop_seconds, run_seconds in cycles:
            if is_done.wait(run_seconds):
                return
            send_to_process(signal.SIGSTOP)
            time.sleep(stop_seconds)
            send_to_process(signal.SIGCONT)

    with open_process(pid) as send_to_process:
        thread = threading.Thread(target=run_cycles, daemon=True)
        thread.start()
        try:
            yield
        finally:
            is_done.set()
            thread.join()


@contextlib.contextmanager
def throttle_process(pid, stop_seconds, run_seconds):
    """Without a priority, `pid` could spend all of `run_seconds` waiting for a core."""
    with prioritize_session(pid), stall_process(pid, itertools.repeat((stop_seconds, run_seconds))):
        yield


@contextlib.contextmanager
def starve_processes(pids):
    """Stalls each of `pids` at random, as an overloaded machine does. The test's seed decides the cycles."""

    def draw_cycles(generator):
        while True:
            yield generator.choice(STALL_DURATIONS), generator.expovariate(1 / MEAN_RUN_DURATION)

    with contextlib.ExitStack() as stack:
        for pid in pids:
            stack.enter_context(stall_process(pid, draw_cycles(random.Random(random.getrandbits(64)))))
        yield
