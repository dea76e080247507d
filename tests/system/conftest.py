"""Fixtures of the system tests. docs/design/testing.md describes them."""

import contextlib
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import pytest

from support.backends import attach_backend
from support.cluster import Cluster
from support.commands import copy_executable
from support.disk_faults import DiskFaults
from support.durations import get_own_cpu_seconds, get_test_name, sort_longest_first
from support.marks import KERNEL_VERSION
from support.worker_isolation import create_scratch_directory

DEFAULT_OPTIONS = {"archive_mount_latency": "100ms", "purge_delay": "1s"}
SMALL_CLUSTER_OPTIONS = {"meta_nodes": 1, "data_nodes": 1, "movers": 1, "shards": 3, "meta_threads": 1}
LOG_LINE_COUNT = 30
REPORT_LINE_COUNT = 120
WATCHDOG_DELAY = 5
OPEN_BUG_TIMEOUT = 80
LIVE_CLUSTERS = []
# The CPU time of each cluster that has been destroyed, and what the worker had used before the current test.
CLUSTER_CPU_SECONDS = []
START_CPU_SECONDS = pytest.StashKey[float]()


def get_timeout(item):
    marker = item.get_closest_marker("timeout")
    return marker.args[0] if marker else float(item.config.getini("timeout"))


def pytest_itemcollected(item):
    """Implements the mark `open_bug`. A non-strict xfail accepts every outcome of the setup, call and teardown."""
    if not (marker := item.get_closest_marker("open_bug")):
        return
    item.add_marker(pytest.mark.xfail(reason=marker.args[0], strict=False))
    if item.config.getoption("full_size") or item.config.getoption("runxfail"):
        return
    item.add_marker(pytest.mark.timeout(OPEN_BUG_TIMEOUT), append=False)
    if marker.kwargs["is_slow"] or item.get_closest_marker("load"):
        item.add_marker(pytest.mark.skip(reason="an open bug whose test needs --full-size or --runxfail"))


def pytest_collection_modifyitems(items):
    """Starts the longest tests first, so that they overlap with the others."""
    sort_longest_first(items, get_timeout)


def get_cpu_seconds():
    return get_own_cpu_seconds() + sum(CLUSTER_CPU_SECONDS)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    item.stash[START_CPU_SECONDS] = get_cpu_seconds()
    deadline = item.config.getoption("open_bug_deadline")
    if deadline and item.get_closest_marker("open_bug") and time.time() > deadline:
        pytest.skip("--open-bug-deadline has passed")
    random.seed(f"{item.config.getoption('seed')} {get_test_name(item.nodeid)}")
    # Polling threads would take the cores from the other tests. The load tests run with the default.
    if item.get_closest_marker("load") and not item.get_closest_marker("open_bug"):
        os.environ.pop("FIRN_POLL_MICROSECONDS", None)
    else:
        os.environ["FIRN_POLL_MICROSECONDS"] = "0"
    if not item.get_closest_marker("shared_mappings"):
        return
    libraries = subprocess.check_output(["ldd", item.config.getoption("build_directory") / "bin/firn"], text=True)
    if KERNEL_VERSION < (6, 6) or "libfuse3.so.3 " in libraries:
        pytest.skip("needs Linux 6.6 and libfuse 3.17")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    """Backs up pytest-timeout, whose signal cannot interrupt a call that a hung mount has accepted."""

    def abort_clusters():
        for cluster in LIVE_CLUSTERS:
            cluster.kill_remaining_processes()
            cluster.abort_mounts()

    watchdog = threading.Timer(get_timeout(item) + WATCHDOG_DELAY, abort_clusters)
    watchdog.daemon = True
    watchdog.start()
    yield
    watchdog.cancel()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    report.cpu_seconds = get_cpu_seconds() - item.stash.get(START_CPU_SECONDS, get_cpu_seconds())
    if report.failed:
        report.sections.append(("seed", f"--seed={item.config.getoption('seed')}"))
        for cluster in LIVE_CLUSTERS:
            report.sections.append((f"logs of {cluster.directory}", format_logs(cluster)))


def select_log_lines(log):
    """Returns the start of the first sanitizer report, if there is one, or else the end of `log`."""
    lines = log.splitlines()
    report_index = next((index for index, line in enumerate(lines) if "Sanitizer:" in line), None)
    return lines[-LOG_LINE_COUNT:] if report_index is None else lines[report_index:][:REPORT_LINE_COUNT]


def format_logs(cluster):
    return "\n".join(f"{name}: {line}" for name, log in cluster.read_logs().items() for line in select_log_lines(log))


@contextlib.contextmanager
def manage_cluster(request, options):
    """Yields a cluster that is not started yet, and afterwards destroys it and fails on any crash."""
    scratch_directory = create_scratch_directory(any(map(request.node.get_closest_marker, ("load", "real_disk"))))
    binary_directory = request.config.getoption("build_directory").resolve() / "bin"
    size_options = SMALL_CLUSTER_OPTIONS if request.config.getoption("small_clusters") else {}
    if split_name_count := request.config.getoption("split_name_count"):
        options = {"split_name_count": split_name_count} | options
    cluster = Cluster(binary_directory, scratch_directory, DEFAULT_OPTIONS | size_options | options)
    failure_count = request.session.testsfailed
    LIVE_CLUSTERS.append(cluster)
    backends = contextlib.ExitStack()
    try:
        if kind := request.config.getoption("archive_backend"):
            backends.enter_context(attach_backend(cluster, kind))
        yield cluster
    finally:
        problems = cluster.destroy()
        backends.close()
        LIVE_CLUSTERS.remove(cluster)
        CLUSTER_CPU_SECONDS.append(sum(cluster.cpu_seconds_by_pid.values()))
        logs = format_logs(cluster)
        has_failed = problems or request.session.testsfailed > failure_count
        if has_failed and request.config.getoption("keep_failed"):
            # To $TMPDIR, unless it is there already.
            subprocess.run(["mv", scratch_directory, tempfile.gettempdir()], capture_output=True)
        else:
            shutil.rmtree(scratch_directory, ignore_errors=True)
    if problems:
        pytest.fail("\n".join([*problems[:20], f"logs of {cluster.directory}:", logs]), pytrace=False)


@pytest.fixture
def stopped_cluster(request):
    """A private cluster that the test starts itself. Options come from `cluster_options` marks."""
    options = {}
    for marker in reversed(list(request.node.iter_markers("cluster_options"))):
        options |= marker.kwargs
    with manage_cluster(request, options) as cluster:
        yield cluster


@pytest.fixture
def cluster(request, stopped_cluster):
    """A private running cluster."""
    if "disk_faults" in request.fixturenames:
        request.getfixturevalue("disk_faults")
    stopped_cluster.start_all()
    return stopped_cluster


@pytest.fixture
def disk_faults(stopped_cluster):
    """Injects disk faults into `cluster`. It must be set up before the processes start."""
    return DiskFaults(stopped_cluster)


@pytest.fixture(scope="module")
def shared_cluster(request):
    """One running cluster for all tests of a module that inject no fault. It must pass fsck at the end."""
    with manage_cluster(request, {}) as cluster:
        cluster.start_all()
        yield cluster
        cluster.assert_fsck_passes()


@pytest.fixture(scope="module")
def run_firn_as(shared_cluster):
    """Uses a copy of the executable, because the build directory may be private."""
    executable = copy_executable(shared_cluster, shared_cluster.scratch_directory)

    def run_firn(user, *arguments):
        identity = {"user": user.uid, "group": user.gid, "extra_groups": user.groups}
        return subprocess.run([executable, *arguments], capture_output=True, text=True, cwd="/", **identity)

    return run_firn


@pytest.fixture
def directories(shared_cluster):
    """One new directory of the shared cluster, as seen through each mount."""
    name = Path(tempfile.mkdtemp(dir=shared_cluster.mounts[0])).name
    (shared_cluster.mounts[0] / name).chmod(0o755)
    return [mount / name for mount in shared_cluster.mounts]


@pytest.fixture
def directory(directories):
    return directories[0]


@pytest.fixture
def binary_directory(request):
    return request.config.getoption("build_directory").resolve() / "bin"


@pytest.fixture
def is_full_size(request):
    return request.config.getoption("full_size")
