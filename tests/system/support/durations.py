"""The wall time and CPU time of each test, and the order of the tests that follows from it."""

import collections
import os
import re
from pathlib import Path

# The rows of a `--durations-file` that took long. Only the order of the tests depends on it.
# After a whole run: awk '$1 >= 10' build/test_durations.tsv | sort -k 3 >tests/system/long_tests.tsv
LONG_TESTS_PATH = Path(__file__).parents[1] / "long_tests.tsv"


def get_test_name(node_id):
    """Removes the directory, and the suffix with which xdist names the test's group."""
    return re.sub(r"^tests/system/\w+/", "", node_id).rsplit("@", 1)[0]


def get_own_cpu_seconds():
    """Includes the children that have been waited for."""
    return sum(os.times()[:4])


def read_expected_durations():
    rows = (line.split("\t") for line in LONG_TESTS_PATH.read_text().splitlines())
    return {name: float(seconds) for seconds, _, name in rows}


def sort_longest_first(items, get_timeout):
    """One worker runs all tests of an xdist group, so these count together, and stay in their order."""
    expected_durations = read_expected_durations()

    def get_unit(item):
        marker = item.get_closest_marker("xdist_group")
        return marker.args[0] if marker else item.nodeid

    seconds_by_unit = collections.Counter()
    for item in items:
        is_grouped = get_unit(item) != item.nodeid
        seconds_by_unit[get_unit(item)] += expected_durations.get(get_test_name(item.nodeid), int(is_grouped))
    items.sort(key=lambda item: (seconds_by_unit[get_unit(item)], get_timeout(item)), reverse=True)


class DurationRecorder:
    """A plugin of the pytest controller that appends a row to `path` for each test: seconds, CPU seconds and name."""

    def __init__(self, path):
        self._path = path
        self._seconds_by_test = collections.Counter()

    def pytest_runtest_logreport(self, report):
        self._seconds_by_test[report.nodeid] += report.duration
        if report.when == "teardown":
            seconds = self._seconds_by_test.pop(report.nodeid)
            with self._path.open("a") as file:
                print(f"{seconds:.1f}\t{report.cpu_seconds:.1f}\t{get_test_name(report.nodeid)}", file=file)
