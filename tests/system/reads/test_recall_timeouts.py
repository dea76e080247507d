"""Reads and `stat` beside another mount whose buffered writes are not committed in time."""

import concurrent.futures
import errno
import os
import threading
import time

import pytest

from support import partition
from support.errors import get_errno
from support.files import MIB
from support.marks import requires_root
from support.waiting import call_within, start_blocking_call, start_call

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
            size = start_blocking_call(measure_size, paths[1])
            time.sleep(STALL_SECONDS)
        error = size.exception(timeout=30)
        assert error.errno == errno.EAGAIN if error else size.result() == MIB


def test_stat_shows_a_buffer_that_cannot_be_committed(cluster, paths):
    with paths[0].open("wb", buffering=0) as file, cluster.pause(*cluster.list_processes("data")):
        file.write(bytes(MIB))
        status = call_within(10, paths[1].stat)
    assert (status.st_size, status.st_mtime_ns) == (MIB, paths[1].stat().st_mtime_ns)
    assert get_size(paths[1]) == MIB


def test_open_beside_an_uncommitted_buffer_keeps_no_pages(cluster, paths):
    data_nodes = cluster.list_processes("data")
    paths[0].write_bytes(b"a" * MIB)
    assert paths[1].read_bytes() == b"a" * MIB
    time.sleep(5)  # The reader's handle and leases end.
    with paths[0].open("r+b", buffering=0) as file:
        with cluster.pause(*data_nodes):
            file.write(b"b" * MIB)
            reader = call_within(10, paths[1].open, "rb")
            first_byte = start_blocking_call(os.pread, reader.fileno(), 1, 0)
            time.sleep(2)
        with reader:
            assert first_byte.result(timeout=30) == b"b"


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


@pytest.mark.parametrize(
    "change", [lambda path: path.chmod(0o600), lambda path: os.utime(path, (5, 5))], ids=["chmod", "utime"]
)
def test_attributes_change_while_the_buffer_cannot_be_committed(cluster, paths, change):
    with paths[0].open("wb", buffering=0) as file, cluster.pause(*cluster.list_processes("data")):
        file.write(bytes(MIB))
        call_within(10, change, paths[1])
    status = paths[1].stat()
    assert status.st_size == MIB
    assert status.st_mode & 0o777 == 0o600 or status.st_mtime == 5


@requires_root
@pytest.mark.parametrize(("delay", "timeout"), [(2, 3), (0.3, 10)])
def test_reader_succeeds_beside_a_slow_mount(stopped_cluster, delay, timeout):
    cluster = stopped_cluster
    partition.start_isolatable(cluster, "mount-0")
    path, other_path = (mount / "file" for mount in cluster.mounts)
    size = 6 * MIB
    is_done = threading.Event()

    def send_requests():
        """Keeps the session from becoming silent."""
        for descriptor in descriptors:
            if not is_done.wait(0.25):
                calls.append(start_call(os.fchmod, descriptor, 0o600))

    calls = []
    descriptors = [os.open(path.with_name(f"other{index}"), os.O_CREAT) for index in range(80)]
    with path.open("wb", buffering=0) as file:
        with partition.slow_down_link(cluster, cluster.get_process("mount-0"), delay=delay, bits_per_second=8e6):
            file.write(bytes(size))
            start_call(send_requests)
            try:
                time.sleep(delay + 0.5)
                seen_size = call_within(timeout, get_size, other_path)
                call_within(timeout, lambda: other_path.open("rb").close())
            finally:
                is_done.set()
        error = get_errno(os.fsync, file.fileno())
    concurrent.futures.wait(calls, timeout=60)
    for descriptor in descriptors:
        os.close(descriptor)
    assert error == errno.ETIMEDOUT or (error, seen_size) == (0, size)
    assert get_size(other_path) == size
