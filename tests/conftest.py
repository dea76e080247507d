"""Command-line options and progress. Without a path argument, pytest 7.2 does not look for options any deeper."""

import os
from pathlib import Path


def pytest_addoption(parser):
    default_build_directory = Path(__file__).parents[1] / "build"
    parser.addoption("--build-directory", type=Path, default=default_build_directory, help="holds bin/firn")
    parser.addoption("--full-size", action="store_true", help="run the fault tests at their full size")
    parser.addoption("--fault-rate", type=int, help="operations per second in test_node_faults.py")
    parser.addoption("--keep-failed", action="store_true", help="keep the cluster directory of a failed test")
    parser.addoption("--small-clusters", action="store_true", help="use few servers, as an emulated machine needs")
    parser.addoption("--isolate-mounts", action="store_true", help="run each mount in its own PID namespace")
    parser.addoption("--pjdfstest", type=Path, help="a built checkout of pjdfstest; without it that suite is skipped")


def pytest_runtest_logreport(report):
    """Names a failed or timed-out test at once, because the summary is lost if the run is killed."""
    if report.failed and "PYTEST_XDIST_WORKER" not in os.environ:
        print(f"\nFAILED ({report.when}) {report.nodeid}", flush=True)
