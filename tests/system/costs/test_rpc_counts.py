"""The requests that a mount sends to the shards for each system call."""

import collections
import itertools
import os
import re
import subprocess

import pytest

from support.metrics import scrape_metrics
from support.waiting import wait_until

# With long leases, no pause of the machine adds a request.
pytestmark = pytest.mark.cluster_options(metrics=True, lease_duration="60s", session_lease_duration="60s")

FILE_COUNT = 300
ROUND_FILE_COUNT = 20
METHODS = ("Lookup", "GetInode", "ReadDirectory", "Mutate", "ReportPosition")
MAX_EXTRA_COUNT = FILE_COUNT // 10


def count_requests(cluster, function):
    """Calls `function`, and returns the requests of all mounts by method."""

    def read_counts():
        counts = collections.Counter()
        for process in cluster.list_processes("mount"):
            for key, value in scrape_metrics(process.metrics_address).items():
                method = re.search(r'method="(\w+)"', key)
                if key.startswith("firn_rpc_duration_seconds_count") and method[1] in METHODS:
                    counts[method[1]] += int(value)
        return counts

    counts_before = read_counts()
    function()
    return read_counts() - counts_before


def create_files(directory):
    for index in range(FILE_COUNT):
        os.close(os.open(directory / str(index), os.O_CREAT | os.O_EXCL | os.O_WRONLY))


def test_serial_calls_need_one_request_each(cluster):
    own_directory, other_directory = (mount / "directory" for mount in cluster.mounts)
    own_directory.mkdir()
    for name, function in {
        "create": lambda: create_files(own_directory),
        "chmod": lambda: subprocess.run(["chmod", "-R", "g+w", other_directory], check=True),
        "rm": lambda: subprocess.run(["rm", "-rf", other_directory], check=True),
    }.items():
        wait_until(lambda: cluster.get_status()["locks"]["open_handles"] == 0, "the closes")
        counts = count_requests(cluster, function)
        assert FILE_COUNT <= counts["Mutate"] <= FILE_COUNT + 5, (name, counts)
        assert counts.total() - counts["Mutate"] <= MAX_EXTRA_COUNT, (name, counts)


def test_calls_in_a_contended_directory_revoke_almost_nothing(cluster):
    """A pause of the machine ends a brief lease, so the limits must hold in one of several rounds."""
    first, second = (mount / "directory" for mount in cluster.mounts)
    first.mkdir()
    numbers = itertools.count()

    def run_calls():
        for number in itertools.islice(numbers, ROUND_FILE_COUNT):
            one, other = (first, second) if number % 2 == 0 else (second, first)
            os.close(os.open(one / f"created{number}", os.O_CREAT | os.O_EXCL | os.O_WRONLY))
            os.rename(other / f"created{number}", other / f"renamed{number}")
            assert (other / f"renamed{number}").stat().st_nlink == 1
            os.unlink(other / f"renamed{number}")

    def is_within_limits():
        revocation_count = -cluster.get_status()["locks"]["revocations_sent"]
        counts = count_requests(cluster, run_calls)
        revocation_count += cluster.get_status()["locks"]["revocations_sent"]
        # Five lookups and three mutations for each file.
        return counts.total() + revocation_count <= 8.5 * ROUND_FILE_COUNT

    wait_until(is_within_limits, "calls without revocations")
