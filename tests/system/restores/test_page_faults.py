"""A page fault on released data waits for the restore, and no other call blocks behind it."""

import errno
import os
import signal
import subprocess
import sys
import time

import pytest

from support.files import MIB, append_bytes, assert_same_bytes
from support.marks import requires_root, requires_shared_mappings
from support.processes import get_thread_states
from support.users import OTHER_USER
from support.waiting import call_within, wait_until

pytestmark = requires_root

CALL_TIMEOUT = 2
MAP_FILE = """
import mmap, os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, getattr(mmap, sys.argv[2]), mmap.PROT_READ)
"""
PRINT_FIRST_HALF = MAP_FILE + "sys.stdout.buffer.write(mapping[: len(mapping) // 2])"
# ctypes releases the interpreter's lock, so the threads fault together.
PRINT_FROM_THREADS = """
import concurrent.futures, ctypes, mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
source = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
def copy_mapping(_):
    buffer = ctypes.create_string_buffer(len(mapping))
    ctypes.memmove(buffer, source, len(mapping))
    return buffer.raw
(content,) = set(concurrent.futures.ThreadPoolExecutor(16).map(copy_mapping, range(16)))
sys.stdout.buffer.write(content)
"""
WRITE_FROM_MAPPING = MAP_FILE + "os.write(os.open('output', os.O_WRONLY | os.O_CREAT), mapping)"
# The kernel reads ahead in the background, so the thread runs on. The execve then flushes the second file.
READ_AHEAD_AND_EXECUTE = """
import os, sys, time
os.write(os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT | os.O_CLOEXEC), bytes(3 << 20))
os.posix_fadvise(os.open(sys.argv[1], os.O_RDONLY), 0, 4096, os.POSIX_FADV_WILLNEED)
end_time = time.monotonic() + 0.1
while time.monotonic() < end_time:
    pass
os.execv("/bin/true", ["true"])
"""


def start_mapper(cluster, path, flags="MAP_SHARED", script=PRINT_FIRST_HALF, **options):
    mapper = cluster.spawn(sys.executable, "-c", script, path, flags, stdout=subprocess.PIPE, **options)
    wait_until(lambda: mapper.poll() is not None or "t" in get_thread_states(mapper.pid), "the suspension")
    assert mapper.poll() is None
    return mapper


def write_in_place(path):
    with path.open("r+b") as file:
        file.seek(MIB - 1)
        file.write(b"x")


@requires_shared_mappings
def test_fault_waits_and_no_call_blocks_behind_it(cluster):
    first, second = cluster.mounts
    calls = {
        "truncate": [lambda name: os.truncate(first / name, MIB - 1)],
        "remote_shrink": [lambda name: os.truncate(second / name, MIB - 1), lambda name: os.stat(first / name)],
        "chmod": [lambda name: append_bytes(second / name, b"x"), lambda name: os.chmod(first / name, 0o600)],
        "utime": [lambda name: append_bytes(second / name, b"x"), lambda name: os.utime(first / name)],
        "write": [lambda name: write_in_place(first / name)],
        "rename": [lambda name: os.rename(first / name, first / "renamed")],
        "sibling": [lambda _: (first / "new").touch(), lambda _: os.listdir(first)],
    }
    contents = {name: cluster.create_released_file(name, MIB) for name in calls}
    with cluster.pause_archive():
        # Each file has two mappings.
        mappers = [
            (name, start_mapper(cluster, first / name, flags))
            for name in calls
            for flags in ("MAP_SHARED", "MAP_PRIVATE")
        ]
        for name, functions in calls.items():
            for function in functions:
                call_within(CALL_TIMEOUT, function, name)
        assert [mapper.poll() for _, mapper in mappers] == [None] * len(mappers)
    for name, mapper in mappers:
        assert_same_bytes(mapper.communicate(timeout=30)[0], contents[name][: MIB // 2], name)


def test_threads_of_unprivileged_user_wait_together(cluster):
    content = cluster.create_released_file("file", MIB)
    with cluster.pause_archive():
        mapper = start_mapper(cluster, cluster.mounts[1] / "file", script=PRINT_FROM_THREADS, user=OTHER_USER.uid)
        wait_until(lambda: mapper.poll() is not None or get_thread_states(mapper.pid).count("t") == 16, "16 threads")
    assert_same_bytes(mapper.communicate(timeout=30)[0], content)


@pytest.mark.cluster_options(no_restore_on_fault=True)
def test_write_from_a_mapping_that_cannot_wait_fails_at_once(cluster):
    """The writer holds the lock of its destination, so it may not wait in the kernel."""
    cluster.create_released_file("file", MIB)
    mount = cluster.mounts[0]
    with cluster.pause_archive():
        command = [sys.executable, "-c", WRITE_FROM_MAPPING, mount / "file", "MAP_PRIVATE"]
        assert (
            f"[Errno {errno.EFAULT}]"
            in subprocess.run(command, cwd=mount, capture_output=True, text=True, timeout=10).stderr
        )
        call_within(CALL_TIMEOUT, os.unlink, mount / "output")
        cluster.wait_until_restoring(mount / "file")


def test_write_from_a_mapping_waits_without_the_lock_of_its_destination(cluster):
    content = cluster.create_released_file("file", MIB)
    mount = cluster.mounts[0]
    with cluster.pause_archive():
        writer = start_mapper(cluster, mount / "file", "MAP_PRIVATE", WRITE_FROM_MAPPING, cwd=mount)
        call_within(CALL_TIMEOUT, os.rename, mount / "output", mount / "renamed")
    assert writer.wait(30) == 0
    assert_same_bytes((mount / "renamed").read_bytes(), content)


def test_mount_answers_while_a_thread_that_reads_ahead_calls_execve(cluster):
    """On Linux 6, /proc/PID/syscall blocks while an execve waits for the mount to flush a file."""
    cluster.create_released_file("file", MIB)
    mount = cluster.mounts[0]
    with cluster.pause_archive():
        for _ in range(5):
            process = cluster.spawn(sys.executable, "-c", READ_AHEAD_AND_EXECUTE, mount / "file", mount / "output")
            assert process.wait(30) == 0


@requires_shared_mappings
def test_signals_reach_waiting_thread(cluster):
    content = cluster.create_released_file("file", MIB)
    path = cluster.mounts[0] / "file"
    with cluster.pause_archive():
        for signal_number in (signal.SIGKILL, signal.SIGTERM):
            mapper = start_mapper(cluster, path)
            mapper.send_signal(signal_number)
            assert mapper.wait(CALL_TIMEOUT) == -signal_number
        mapper = start_mapper(cluster, path)
        for signal_number in (signal.SIGUSR1, signal.SIGSTOP, signal.SIGCONT) * 3:
            mapper.send_signal(signal_number)
            time.sleep(0.2)
    assert_same_bytes(mapper.communicate(timeout=30)[0], content[: MIB // 2])


@pytest.mark.parametrize("event", ["unlink", "cancel", "truncate", "mount_crash"])
@requires_shared_mappings
def test_fault_gets_sigbus_when_data_will_not_come(cluster, event):
    cluster.create_released_file("file", MIB)
    path, other_path = (mount / "file" for mount in cluster.mounts)
    events = {
        "unlink": other_path.unlink,
        "cancel": lambda: cluster.run_firn("hsm", "cancel", other_path),
        "truncate": lambda: os.truncate(path, 0),
        "mount_crash": lambda: cluster.kill(cluster.list_processes("mount")[0]),
    }
    with cluster.pause_archive():
        mapper = start_mapper(cluster, path)
        events[event]()
        assert mapper.wait(5) == -signal.SIGBUS
