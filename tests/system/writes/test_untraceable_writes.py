"""Writes of callers that the mount may not trace, whose flags and lengths the mount cannot read."""

import errno
import mmap
import os
import random
import re
import threading
import time

import pytest

from support.errors import get_errno
from support.files import MIB
from support.io_uring import IoUring
from support.marks import requires_root
from support.waiting import call_within, map_in_parallel, start_call, wait_until

pytestmark = requires_root


@pytest.fixture
def cluster(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    return stopped_cluster


@pytest.fixture
def paths(cluster):
    return [mount / "log" for mount in cluster.mounts]


def open_file(path, flags):
    return open(os.open(path, os.O_WRONLY | os.O_CREAT | flags), "wb", buffering=0)


def list_runs(path):
    """The lengths of the runs of equal bytes."""
    return [len(match[0]) for match in re.finditer(rb"a+|b+", path.read_bytes())]


@pytest.mark.parametrize(("segment_size", "call_count"), [(10, 150), (8192, 10)])
def test_vector_appends_of_two_mounts_are_not_split(paths, segment_size, call_count):
    length = 300 * segment_size

    def append_records(index):
        segments = [bytearray(b"ab"[index : index + 1] * segment_size) for _ in range(300)]
        return [os.writev(files[index].fileno(), segments) for _ in range(call_count)]

    with open_file(paths[0], os.O_APPEND) as first, open_file(paths[1], os.O_APPEND) as second:
        files = [first, second]
        assert map_in_parallel(append_records, range(2)) == [[length] * call_count] * 2
    runs = list_runs(paths[0])
    assert sum(runs) == 2 * call_count * length
    assert {run % length for run in runs} == {0}


@pytest.mark.cluster_options(mounts=3)
@pytest.mark.parametrize("pause_seconds", [2, 8])
def test_append_that_stalls_is_whole_or_short(cluster, paths, pause_seconds):
    """The other mount's append waits for 5 s. After that, the stalled call counts only the bytes before it."""
    (cluster.mounts[0] / "source").write_bytes(b"a" * 4 * MIB)
    with (
        (cluster.mounts[2] / "source").open("rb") as source,
        mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ) as buffer,
        open_file(paths[0], os.O_APPEND) as first,
        open_file(paths[1], os.O_APPEND) as second,
    ):
        buffer.madvise(mmap.MADV_RANDOM)
        assert buffer[: 2 * MIB].startswith(b"a")
        with cluster.pause(cluster.get_process("mount-2")):
            append = start_call(first.write, buffer)
            wait_until(lambda: paths[1].stat().st_size == 2 * MIB, "the first parts")
            other_append = start_call(second.write, b"b")
            time.sleep(pause_seconds)
        byte_count = append.result(timeout=60)
        assert other_append.result(timeout=60) == 1
    assert list_runs(paths[1]) == [byte_count, 1]
    assert byte_count == (4 * MIB if pause_seconds < 5 else 2 * MIB)


def test_appends_succeed_beside_a_pause_of_their_mount(cluster, paths):
    """The mount cannot tell the next call from the rest of the one before the pause, until it asks the kernel."""
    is_done = threading.Event()

    def append_records(file):
        call_count = 0
        while not is_done.is_set():
            assert file.write(b"a" * 1000) == 1000
            call_count += 1
        return call_count

    with open_file(paths[0], os.O_APPEND) as first, open_file(paths[1], os.O_APPEND) as second:
        appends = start_call(append_records, first)
        for _ in range(3):
            time.sleep(0.3)
            with cluster.pause(cluster.get_process("mount-0")):
                assert call_within(30, second.write, b"b") == 1
        is_done.set()
        call_count = appends.result(timeout=30)
    assert paths[1].read_bytes().count(b"a") == 1000 * call_count


@pytest.mark.parametrize("flags", [0, os.RWF_APPEND], ids=["plain", "append"])
def test_busy_writer_follows_truncations_by_another_mount(paths, flags):
    is_done = threading.Event()

    def write_records(file):
        while not is_done.is_set():
            assert os.pwritev(file.fileno(), [b"record\n"], -1, flags) == 7

    with open_file(paths[0], 0) as file:
        writer = start_call(write_records, file)
        try:
            for _ in range(20):
                time.sleep(0.03)
                os.truncate(paths[1], 0)
        finally:
            is_done.set()
        writer.result(timeout=30)
        assert os.pwritev(file.fileno(), [b"last\n"], -1, flags) == 5
        position = file.tell()
    content = paths[1].read_bytes()
    assert len(content) == position
    assert re.fullmatch(rb"(record\n)*last\n", content if flags else content.lstrip(b"\0"))


def test_append_of_a_paused_mount_is_not_stored_beyond_a_truncated_end(cluster, paths):
    paths[0].write_bytes(b"." * 8000)
    with open_file(paths[0], 0) as file:
        with cluster.pause(cluster.get_process("mount-0")):
            os.truncate(paths[1], 0)
        error_number = get_errno(os.pwritev, file.fileno(), [b"record"], 0, os.RWF_APPEND)
        assert (error_number, paths[1].read_bytes()) in [(0, b"record"), (errno.ESTALE, b"")]
        wait_until(lambda: get_errno(os.pwritev, file.fileno(), [b"next"], 0, os.RWF_APPEND) == 0, "the repeat")
    assert paths[1].read_bytes() == (b"next" if error_number else b"recordnext")


def test_concurrent_writes_across_a_page_boundary_leave_one_of_them(paths):
    paths[0].write_bytes(bytes(12000))
    with open_file(paths[0], 0) as first, open_file(paths[1], 0) as second:
        writes = [(first.fileno(), b"a" * 3000, 3000), (second.fileno(), b"b" * 3000, 3000)]
        for _ in range(100):
            assert map_in_parallel(lambda arguments: os.pwrite(*arguments), writes) == [3000, 3000]
            assert list_runs(paths[0]) == [3000]


@pytest.mark.parametrize(
    "finish", [os.fsync, lambda descriptor: os.ftruncate(descriptor, 0)], ids=["fsync", "truncate"]
)
def test_call_under_the_inode_lock_does_not_wait_for_the_end_of_an_append(paths, finish):
    """A wait for the timer of 1 s that commits an append would exceed the timeout."""

    def append_records(file):
        for _ in range(60):
            file.write(b"a" * 1000)
            finish(file.fileno())

    with open_file(paths[0], os.O_APPEND) as file:
        call_within(50, append_records, file)
    assert paths[1].stat().st_size == (60_000 if finish is os.fsync else 0)


def test_append_flag_replaces_no_record_and_positioned_writes_succeed(cluster):
    paths = [mount / "file" for mount in cluster.mounts]
    records = [bytes([letter]) * size for letter, size in zip(b"abcdef", (4, 4, 5000, 9000, 4, 4), strict=True)]
    with paths[0].open("wb", buffering=0) as first, paths[1].open("r+b", buffering=0) as second:
        os.fsync(first.fileno())
        for file, record in zip([first, second] * 3, records, strict=True):
            arguments = (file.fileno(), [record], 0, os.RWF_APPEND)
            if (error_number := get_errno(os.pwritev, *arguments)) != 0:
                assert (error_number, os.pwritev(*arguments)) == (errno.ESTALE, len(record))
            os.fsync(file.fileno())
        size = sum(map(len, records))
        for file, offset in ((first, size + 4), (second, size)):
            os.pwrite(file.fileno(), b"tail", offset)
            os.fsync(file.fileno())
    assert paths[0].read_bytes() == b"".join(records) + b"tail" * 2


def test_io_uring_replaces_no_record_of_a_released_file(cluster):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, 10)
    with IoUring() as ring, path.open("r+b", buffering=0) as file:
        file.seek(0, os.SEEK_END)
        records = [record for record in (b"aa", b"bb", b"cc") if get_errno(ring.write, file.fileno(), record, -1) == 0]
    assert records
    assert path.read_bytes() == b"".join([content, *records])


def test_ranks_of_two_mounts_write_disjoint_stripes(paths):
    def write_stripes(rank):
        with paths[rank].open("r+b", buffering=0) as file:
            for index in range(rank, 400, 2):
                os.pwrite(file.fileno(), b"ab"[rank : rank + 1] * 400, index * 400)

    for _ in range(5):
        paths[0].write_bytes(b"")
        map_in_parallel(write_stripes, range(2))
        assert list_runs(paths[0]) == [400] * 400


@pytest.mark.cluster_options(shards=1, movers=1)
def test_three_callers_overwrite_one_file_concurrently(paths):
    """The requests are also those of three appends, so a write that meets another mount's data fails."""

    def overwrite_file(path):
        time.sleep(random.uniform(0, 0.01))
        return get_errno(path.write_bytes, b"hello")

    paths[0].write_bytes(b"first")
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        calls = [start_call(overwrite_file, path) for path in (paths[0], *paths)]
        assert {call.result(30) for call in calls} in ({0}, {0, errno.ESTALE})
        assert paths[1].read_bytes() == b"hello"
