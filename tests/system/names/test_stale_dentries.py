"""Dentries whose names another mount has removed."""

import concurrent.futures
import contextlib
import ctypes
import errno
import mmap
import os
import signal
import subprocess
import sys
import threading
import time

import pytest

from support.errors import get_errno
from support.evaluator import start_evaluator
from support.marks import KERNEL_VERSION, OpenBugError, check_symptom, expect_failure, requires_root
from support.metrics import find_free_address, scrape_metrics
from support.rename import rename_noreplace
from support.waiting import map_in_parallel, start_blocking_call, start_call, wait_until
from support.worker_isolation import get_starvation_core

LIBC = ctypes.CDLL(None)
AT_FDCWD = -100
KERNEL_TIMEOUT = 1
LEASE_DURATION = 3
BUSY_PROCESS_COUNT = 10
# Together fewer than the 4,096 inodes at which the mount checks all of them.
WARM_UP_DIRECTORY_COUNT = 1500
DIRECTORY_COUNT = 2500
MAX_BYTES_PER_DIRECTORY = 400
SWEPT_INODE_COUNT = 4200
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
LIST_INTO_MAPPING = """
import ctypes, mmap, os, sys
directory = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 0, access=mmap.ACCESS_COPY)
print()
input()
ctypes.CDLL(None).getdents64(directory, (ctypes.c_char * len(mapping)).from_buffer(mapping), len(mapping))
"""


@contextlib.contextmanager
def starve_process(pid):
    core = get_starvation_core()
    command = ["taskset", "-c", str(core), "bash", "-c", "while ((SECONDS < 15)); do :; done"]
    with contextlib.ExitStack() as stack:
        stack.callback(os.sched_setscheduler, pid, os.SCHED_OTHER, os.sched_param(0))
        for _ in range(BUSY_PROCESS_COUNT):
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        time.sleep(0.1)
        os.sched_setaffinity(pid, {core})
        os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
        yield


@requires_root
def test_starved_caller_leaves_no_stale_name(cluster):
    rename_beside_starved_caller(cluster, delay=0.02)


@requires_root
@pytest.mark.cluster_options(lease_duration="500ms")
def test_caller_that_is_starved_beyond_the_lease_leaves_no_stale_name(cluster):
    rename_beside_starved_caller(cluster, delay=0.8)


@requires_root
@pytest.mark.cluster_options(mounts=3)
def test_starved_caller_leaves_no_stale_name_in_a_locked_directory(cluster):
    """A listing keeps the directory locked while its buffer, a file of the paused third mount, is paged in."""
    first, second, third = cluster.mounts
    mount = cluster.get_process("mount-1")
    (first / "parent/old").mkdir(parents=True)
    (first / "buffer").write_bytes(bytes(mmap.PAGESIZE))
    with contextlib.ExitStack() as stack:
        evaluate_expression = stack.enter_context(start_evaluator(second / "parent"))
        pid = int(evaluate_expression("os.getpid()"))
        (second / "parent/old").stat()
        lister = cluster.spawn(sys.executable, "-uc", LIST_INTO_MAPPING, second / "parent", third / "buffer", **PIPES)
        lister.stdout.readline()
        stack.enter_context(cluster.pause(cluster.get_process("mount-2")))
        os.write(lister.stdin.fileno(), b"\n")
        time.sleep(KERNEL_TIMEOUT + 0.2)
        (second / "parent").stat()
        with cluster.pause(mount):
            lookup = start_call(evaluate_expression, "os.stat('old')")
            with starve_process(pid):
                os.kill(mount.pid, signal.SIGCONT)
                time.sleep(0.02)
                os.rename(first / "parent/old", first / "parent/new")
        lookup.result(30)
        is_stale = start_call((second / "parent/old").exists)
        concurrent.futures.wait([is_stale], KERNEL_TIMEOUT)  # The lookup of an absent name waits for the lock.
    assert not is_stale.result(30)


def rename_beside_starved_caller(cluster, delay):
    """The pause makes the caller sleep in its lookup before it loses its priority."""
    mount = cluster.get_process("mount-1")
    for index in range(3):
        first, second = (mount_point / str(index) for mount_point in cluster.mounts)
        (first / "old").mkdir(parents=True)
        with start_evaluator(second) as evaluate_expression:
            pid = int(evaluate_expression("os.getpid()"))
            (second / "old").stat()
            time.sleep(KERNEL_TIMEOUT + 0.2)
            second.stat()
            with cluster.pause(mount):
                lookup = start_call(evaluate_expression, "os.stat('old')")
                with starve_process(pid):
                    os.kill(mount.pid, signal.SIGCONT)
                    time.sleep(delay)
                    os.rename(first / "old", first / "new")
            lookup.result(30)
            assert not (second / "old").exists()


@pytest.mark.timeout(180)
def test_mount_forgets_directories_that_another_mount_has_removed(cluster):
    mount, address = cluster.get_process("mount-1"), find_free_address()
    cluster.kill(mount)
    # The allocator's thread caches would count as heap until their threads exit.
    cluster.start(mount, env=os.environ | {"FIRN_METRICS_ADDRESS": address, "MALLOC_CONF": "tcache:false"})

    def cycle_directory(index):
        first, second = (mount_point / str(index % 16) / f"{index:0200}" for mount_point in cluster.mounts)
        first.mkdir(parents=True)
        second.stat()
        first.rmdir()

    def get_heap_size():
        return scrape_metrics(address)["firn_heap_bytes"]

    map_in_parallel(cycle_directory, range(WARM_UP_DIRECTORY_COUNT), 16)
    limit = get_heap_size() + DIRECTORY_COUNT * MAX_BYTES_PER_DIRECTORY
    map_in_parallel(cycle_directory, range(WARM_UP_DIRECTORY_COUNT, WARM_UP_DIRECTORY_COUNT + DIRECTORY_COUNT), 16)
    wait_until(lambda: get_heap_size() < limit, f"a heap below {limit} bytes", timeout=10)


def get_file_handle(path):
    handle = ctypes.create_string_buffer((128).to_bytes(4, "little"), 136)
    assert LIBC.name_to_handle_at(AT_FDCWD, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0) == 0
    return handle


def is_in_kernel(mount_descriptor, handle):
    """The mount does not export its inodes, so a handle opens only one that the kernel has."""
    descriptor = LIBC.open_by_handle_at(mount_descriptor, handle, os.O_PATH)
    return descriptor >= 0 and os.close(descriptor) is None


@requires_root
@expect_failure("a file handle opens only an inode that the kernel has cached", raises=OpenBugError)
def test_file_handle_is_valid_after_a_remount(cluster):
    root = cluster.mounts[0]
    (root / "file").touch()
    handle = get_file_handle(root / "file")
    cluster.stop_all()
    cluster.start_all()

    descriptor = os.open(root, os.O_RDONLY)
    try:
        check_symptom(is_in_kernel(descriptor, handle), expected=True, symptom=False)
    finally:
        os.close(descriptor)


@requires_root
@pytest.mark.skipif(KERNEL_VERSION < (6, 18), reason="needs FUSE_NOTIFY_PRUNE")
@pytest.mark.cluster_options(lease_duration="250ms")
def test_mount_forgets_inodes_that_were_removed_after_their_leases(cluster):
    first, second = cluster.mounts
    (first / "directory").mkdir()
    for name in ("unread", "read", "kept"):
        (first / name).write_bytes(b"data")
    for name in ("read", "kept"):
        (second / name).read_bytes()
    handles = {name: get_file_handle(second / name) for name in ("directory", "unread", "read", "kept")}
    time.sleep(KERNEL_TIMEOUT + 0.2)
    (first / "directory").rmdir()
    for name in ("unread", "read"):
        (first / name).unlink()

    def create_file(index):
        (second / str(index % 16)).mkdir(exist_ok=True)
        os.mknod(second / str(index % 16) / str(index))

    map_in_parallel(create_file, range(SWEPT_INODE_COUNT), 16)
    root = os.open(second, os.O_RDONLY)
    try:
        wait_until(lambda: [name for name in handles if is_in_kernel(root, handles[name])] == ["kept"], "the sweep")
    finally:
        os.close(root)


@requires_root
def test_working_directory_follows_a_move_after_a_starved_chdir(cluster):
    first, second = cluster.mounts
    (first / "old").mkdir()
    mount = cluster.get_process("mount-1")
    with start_evaluator("/") as evaluate_expression:
        pid = int(evaluate_expression("os.getpid()"))
        descriptor = evaluate_expression(f"os.open('{second}/old', os.O_PATH)")
        time.sleep(KERNEL_TIMEOUT + 0.2)
        with cluster.pause(mount):
            change = start_call(evaluate_expression, f"os.fchdir({descriptor})")
            with starve_process(pid):
                os.kill(mount.pid, signal.SIGCONT)
                time.sleep(4)
        assert change.result(30) == "None"
        os.rename(first / "old", first / "new")
        wait_until(lambda: evaluate_expression("os.getcwd()") == str(second / "new"), "the new path", timeout=10)


@requires_root
def test_starved_rename_noreplace_reports_no_target_that_appeared_after_the_source_had_gone(cluster):
    """The caller gets no CPU between the lookups of the source and of the target."""
    first, second = cluster.mounts
    mount = cluster.get_process("mount-1")
    (first / "source").touch()
    thread_ids, is_starvation_over = [], threading.Event()

    def claim_source():
        thread_ids.append(threading.get_native_id())
        error_number = get_errno(rename_noreplace, second / "source", second / "target")
        is_starvation_over.wait(30)  # starve_process needs the thread until its end.
        return error_number

    second.stat()
    with cluster.pause(mount):
        claim = start_blocking_call(claim_source)
        with starve_process(thread_ids[0]):
            os.kill(mount.pid, signal.SIGCONT)
            time.sleep(0.05)
            unlink_errno = get_errno(os.unlink, first / "source")
            (first / "target").touch()
    is_starvation_over.set()
    assert {claim.result(30), unlink_errno} == {0, errno.ENOENT}


def test_getcwd_fails_in_a_directory_that_was_removed_without_a_revocation(cluster):
    """The leases of the paused mount expire, so the removal need not tell it."""
    first, second = cluster.mounts
    (first / "work").mkdir()
    with subprocess.Popen(["cat"], cwd=second / "work", stdin=subprocess.PIPE) as process:
        with cluster.pause(cluster.get_process("mount-1")):
            time.sleep(LEASE_DURATION + 0.5)
            (first / "work").rmdir()
            (first / "work").mkdir()
        wait_until(lambda: os.readlink(f"/proc/{process.pid}/cwd").endswith(" (deleted)"), "the unhashed dentry", 10)


@pytest.mark.parametrize("mount_index", [0, 1], ids=["same_mount", "other_mount"])
def test_programs_work_in_a_removed_working_directory(directories, mount_index):
    (directories[0] / "work").mkdir()
    (directories[0] / "file").touch()
    script = 'rmdir "$1"; ls -a; du -s . >/dev/null; find "$2" -type f -printf %f'
    command = ["sh", "-ec", script, "sh", directories[mount_index] / "work", directories[0]]
    assert subprocess.check_output(command, cwd=directories[0] / "work") == b"file"
