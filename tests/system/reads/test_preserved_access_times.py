"""Access times that a program has set, and that no later read of it may change."""

import os
import time

import pytest

from support.commands import SINGLE_NODE_OPTIONS
from support.files import KIB, MIB, create_tree
from support.marks import reproduces_open_bug

pytestmark = pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)

OLD_TIME = 1_000_000_000
# A mount reports access times in the background.
REPORT_DELAY = 2


def set_old_times(file):
    os.utime(file.fileno(), (OLD_TIME, OLD_TIME))
    os.fstat(file.fileno())


@reproduces_open_bug("read-ahead that ends after futimens replaces the access time")
def test_read_ahead_keeps_an_access_time_that_was_set(cluster):
    paths = create_tree(cluster.mounts[1:], "files", 40, 6 * MIB)
    for index, path in enumerate(paths):
        with open(cluster.mounts[0] / path, "rb", buffering=0) as file:
            for _ in range(1 + index % 20):
                file.read(64 * KIB)
            set_old_times(file)
    time.sleep(REPORT_DELAY)
    assert {(cluster.mounts[1] / path).stat().st_atime for path in paths} == {OLD_TIME}


@reproduces_open_bug("O_NOATIME is ignored if the open creates the file")
def test_noatime_applies_to_a_created_file(cluster):
    with open(os.open(cluster.mounts[0] / "file", os.O_CREAT | os.O_RDWR | os.O_NOATIME), "r+b", buffering=0) as file:
        file.write(b"x" * 100 * KIB)
        set_old_times(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        os.pread(file.fileno(), 100, 0)
        time.sleep(REPORT_DELAY)
    assert (cluster.mounts[1] / "file").stat().st_atime == OLD_TIME
