"""Reads and opens of a growing file on a healthy cluster, beside calls whose replies set the kernel's size."""

import collections
import os
import random
import time

import pytest

from support.errors import get_errno
from support.waiting import map_in_parallel

pytestmark = pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=2, movers=1)

TEST_DURATION = 10


def append_line(path):
    with path.open("ab", buffering=0) as file:
        file.write(b"line\n")


def write_at_end(path, size):
    with path.open("r+b", buffering=0) as file:
        file.seek(0, os.SEEK_END)
        file.write(b"x" * size)


def count_errors(worker_calls):
    """Each worker repeats its list of calls until the first error. Returns the counts by function and errno."""
    deadline = time.monotonic() + TEST_DURATION
    errors = []

    def run_worker(calls):
        while time.monotonic() < deadline and not errors:
            for function, *arguments in calls:
                if not errors and (error_number := get_errno(function, *arguments)):
                    errors.append((function.__name__, error_number))

    map_in_parallel(run_worker, worker_calls)
    return collections.Counter(errors)


def test_growing_file_is_readable_beside_links(cluster):
    path = cluster.mounts[0] / "log"
    path.touch()
    link_paths = [cluster.mounts[0] / f"snapshot-{index}" for index in range(12)]
    worker_calls = [
        [(append_line, path), (path.read_bytes,), (os.link, path, link_path), (os.unlink, link_path)]
        for link_path in link_paths
    ]
    assert not count_errors(worker_calls)


def test_growing_file_is_readable_beside_truncating_opens(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].touch()
    worker_calls = []
    for path in paths * 16:
        calls = []
        for size in (10, 100, 4096, 5000, 70000):
            calls += [(path.write_bytes, b"x" * size), (write_at_end, path, size), (path.read_bytes,)]
        worker_calls.append(random.sample(calls, len(calls)))
    assert not count_errors(worker_calls)
