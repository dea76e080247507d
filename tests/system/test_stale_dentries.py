"""Dentries whose names another mount has removed."""

import contextlib
import os
import signal
import subprocess
import time

import pytest

from support.evaluator import start_evaluator
from support.marks import expect_failure, requires_root, requires_visible_callers
from support.metrics import find_free_address, scrape_metrics
from support.waiting import map_in_parallel, start_call, wait_until

KERNEL_TIMEOUT = 1
BUSY_PROCESS_COUNT = 10
DIRECTORY_COUNT = 1500
MAX_BYTES_PER_DIRECTORY = 400


@contextlib.contextmanager
def starve_process(pid):
    core = max(os.sched_getaffinity(0))
    command = ["taskset", "-c", str(core), "timeout", "10", "sh", "-c", "while :; do :; done"]
    with contextlib.ExitStack() as stack:
        stack.callback(os.sched_setscheduler, pid, os.SCHED_OTHER, os.sched_param(0))
        for _ in range(BUSY_PROCESS_COUNT):
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        time.sleep(0.1)
        os.sched_setaffinity(pid, {core})
        os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
        yield


@requires_root
@requires_visible_callers
def test_starved_caller_leaves_no_stale_name(cluster):
    rename_beside_starved_caller(cluster, delay=0.02)


@requires_root
@requires_visible_callers
@pytest.mark.cluster_options(lease_duration="500ms")
def test_caller_that_is_starved_beyond_the_lease_leaves_no_stale_name(cluster):
    rename_beside_starved_caller(cluster, delay=0.8)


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
@expect_failure("a mount keeps each directory that another mount has removed", strict=False)
def test_mount_forgets_directories_that_another_mount_has_removed(cluster):
    mount, address = cluster.get_process("mount-1"), find_free_address()
    cluster.kill(mount)
    cluster.start(mount, env=os.environ | {"FIRN_METRICS_ADDRESS": address})

    def cycle_directory(index):
        first, second = (mount_point / str(index % 16) / f"{index:0200}" for mount_point in cluster.mounts)
        first.mkdir(parents=True)
        second.stat()
        first.rmdir()

    def get_heap_size():
        return scrape_metrics(address)["firn_heap_bytes"]

    map_in_parallel(cycle_directory, range(DIRECTORY_COUNT), 16)
    limit = get_heap_size() + DIRECTORY_COUNT * MAX_BYTES_PER_DIRECTORY
    map_in_parallel(cycle_directory, range(DIRECTORY_COUNT, 2 * DIRECTORY_COUNT), 16)
    wait_until(lambda: get_heap_size() < limit, f"a heap below {limit} bytes", timeout=10)
