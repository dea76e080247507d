"""Files that the expiry or the archiving of their class must not miss."""

import os
import time

import pytest

from support.commands import SINGLE_NODE_OPTIONS, apply_new_class
from support.files import KIB, write_file
from support.marks import reproduces_open_bug
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)


@pytest.fixture
def class_directory(cluster):
    (directory := cluster.mounts[0] / "scratch").mkdir()
    return directory


def assert_all_expire_with_a_plain_file(cluster, directory, period, timeout):
    write_file(directory / "plain", 1)
    apply_new_class(cluster, directory, "--delete-unused-after", period)
    wait_until(lambda: "plain" not in os.listdir(directory), "the expiry of the plain file", 60)
    wait_until(lambda: not os.listdir(directory), "the expiry of all other names", timeout)


@reproduces_open_bug("a modification time in the future exempts a file from expiry")
def test_file_with_a_future_mtime_expires(cluster, class_directory):
    write_file(class_directory / "touched", 1)
    os.utime(class_directory / "touched", (0, time.time() + 50 * 365 * 86400))
    assert_all_expire_with_a_plain_file(cluster, class_directory, "3s", 20)


@reproduces_open_bug("expiry removes only one of a file's names in each walk")
def test_all_names_of_a_file_expire_in_one_walk(cluster, class_directory):
    write_file(class_directory / "0", 1)
    for index in range(1, 32):
        os.link(class_directory / "0", class_directory / str(index))
    assert_all_expire_with_a_plain_file(cluster, class_directory, "10s", 5)


@reproduces_open_bug("a class's --archive-after skips a file that is open for reading")
def test_archive_after_applies_to_a_file_that_is_being_read(cluster, class_directory):
    apply_new_class(cluster, class_directory, "--archive-after", "2s")
    write_file(class_directory / "open", 100 * KIB)
    with open(class_directory / "open", "rb"):
        write_file(class_directory / "closed", 100 * KIB)
        wait_until(lambda: cluster.get_state(class_directory / "closed")["archived"], "the closed file's archive", 60)
        wait_until(lambda: cluster.get_state(class_directory / "open")["archived"], "the open file's archive", 20)
