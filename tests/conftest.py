"""Options and the setup of a run. Without a path argument, pytest 7.2 does not look for these any deeper."""

import os
import subprocess
from pathlib import Path

import pytest

pytest.register_assert_rewrite("support")

from support.durations import DurationRecorder  # noqa: E402
from support.worker_isolation import isolate_worker, mount_tmpfs  # noqa: E402


def pytest_addoption(parser):
    default_build_directory = Path(__file__).parents[1] / "build"
    parser.addoption("--build-directory", type=Path, default=default_build_directory, help="holds bin/firn")
    parser.addoption("--full-size", action="store_true", help="run the fault tests at their full size")
    parser.addoption("--open-bug-deadline", type=int, help="start no test of an open bug after this Unix time")
    parser.addoption("--fault-rate", type=int, help="operations per second in test_node_faults.py")
    parser.addoption("--keep-failed", action="store_true", help="keep the cluster directory of a failed test")
    parser.addoption("--seed", help="seeds each test, together with its name; default: the commit")
    parser.addoption("--durations-file", type=Path, help="append the wall time and CPU time of each test to this file")
    parser.addoption("--small-clusters", action="store_true", help="use few servers, as an emulated machine needs")
    parser.addoption("--archive-backend", choices=["command", "minio"], help="give every cluster this back end")
    parser.addoption("--split-name-count", type=int, help="every cluster splits the directories with this many names")
    parser.addoption("--pjdfstest", type=Path, help="a built checkout of pjdfstest; without it that suite is skipped")


def get_commit(directory):
    """Returns an empty string outside a Git checkout."""
    return subprocess.run("git rev-parse HEAD", shell=True, cwd=directory, capture_output=True, text=True).stdout[:12]


def pytest_configure(config):
    if config.option.seed is None:
        config.option.seed = get_commit(config.rootpath)
    if hasattr(config, "workerinput"):
        isolate_worker()
        return
    mount_tmpfs(config)
    if config.option.durations_file:
        config.pluginmanager.register(DurationRecorder(config.option.durations_file))


def pytest_runtest_logreport(report):
    """Names a failed test and its cause at once, because the summary is lost if the run is killed."""
    if report.failed and "PYTEST_XDIST_WORKER" not in os.environ:
        cause = str(getattr(report.longrepr, "reprcrash", report.longrepr)).partition("\n")[0]
        print(f"\nFAILED ({report.when}) {report.nodeid}\n  {cause[:300]}", flush=True)
