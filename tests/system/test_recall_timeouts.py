"""Reads and `stat` beside another mount whose buffered writes are not committed in time."""

import errno
import os
import time

import pytest

from support.errors import get_errno
from support.files import MIB
from support.waiting import call_within, start_call

# Longer than the 5 s after which a change goes on without the buffer.
STALL_SECONDS = 6.5


def get_size(path):
    return path.stat().st_size


def count_read_bytes(path):
    return len(path.read_bytes())


@pytest.fixture
def paths(cluster):
    return [mount / "file" for mount in cluster.mounts]


@pytest.mark.parametrize("measure_size", [get_size, count_read_bytes])
def test_reader_waits_for_the_buffer_of_a_slow_writer(cluster, paths, measure_size):
    with paths[0].open("wb", buffering=0) as file:
        with cluster.pause(*cluster.list_processes("data")):
            file.write(bytes(MIB))
            size = start_call(measure_size, paths[1])
            time.sleep(STALL_SECONDS)
        error = size.exception(timeout=30)
        assert error.errno == errno.EAGAIN if error else size.result() == MIB


def test_stat_fails_while_the_buffer_cannot_be_committed(cluster, paths):
    with paths[0].open("wb", buffering=0) as file, cluster.pause(*cluster.list_processes("data")):
        file.write(bytes(MIB))
        assert call_within(30, get_errno, paths[1].stat) == errno.EAGAIN
    assert get_size(paths[1]) == MIB


@pytest.mark.parametrize("measure_size", [get_size, count_read_bytes])
def test_paused_writer_learns_of_a_reader_that_has_missed_its_buffer(cluster, paths, measure_size):
    mount = cluster.get_process("mount-0")
    with paths[0].open("wb", buffering=0) as file:
        file.write(b"content")
        with cluster.pause(mount):
            is_missed = call_within(10, measure_size, paths[1]) == 0
        file.write(b", and more")
        assert get_errno(os.fsync, file.fileno()) == (errno.ETIMEDOUT if is_missed else 0)
    assert paths[1].read_bytes() == b"content, and more"


def test_paused_writer_without_buffered_writes_gets_no_error(cluster, paths):
    mount = cluster.get_process("mount-0")
    with paths[0].open("wb", buffering=0) as file:
        file.write(b"content")
        os.fsync(file)
        with cluster.pause(mount):
            assert call_within(10, paths[1].read_bytes) == b"content"
            time.sleep(1)  # The write mode expires.
        file.write(b", and more")
        os.fsync(file)
    assert paths[1].read_bytes() == b"content, and more"
