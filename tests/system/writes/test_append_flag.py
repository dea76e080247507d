"""RWF_APPEND, which the kernel sends as a plain write at its own size, beside the writes of another mount."""

import contextlib
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import threading
import time

import pytest

from permissions.test_caller_inspection import trace_opens
from support.aio import write_with_aio
from support.errors import get_errno
from support.files import KIB, MIB, append_bytes, assert_same_bytes
from support.io_uring import IoUring
from support.marks import KERNEL_VERSION, requires_root
from support.waiting import map_in_parallel, start_call, wait_until

pytestmark = pytest.mark.xdist_group("append_flag")

RWF_NOAPPEND = 0x20


@pytest.fixture(scope="module", params=["traceable", pytest.param("untraceable", marks=requires_root)])
def append_cluster(request, shared_cluster):
    """The shared cluster, and then the same with mounts that may not trace their callers."""
    denies_tracing = request.param == "untraceable"
    if shared_cluster.denies_tracing != denies_tracing:
        shared_cluster.denies_tracing = denies_tracing
        shared_cluster.restart_all()
    return shared_cluster


@pytest.fixture
def paths(append_cluster, directories):
    return [directory / "file" for directory in directories]


@pytest.fixture
def traceable_paths(append_cluster, paths):
    if append_cluster.denies_tracing:
        pytest.skip("tests what the mount does after it has inspected a caller")
    return paths


@contextlib.contextmanager
def open_descriptor(path, flags=0):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def append_with_pwritev2(descriptor, record):
    assert os.pwritev(descriptor, [record], 0, os.RWF_APPEND) == len(record)


def append_with_io_uring(descriptor, record):
    with IoUring() as ring:
        assert ring.write(descriptor, record, 0, os.RWF_APPEND) == len(record)


def append_with_aio(descriptor, record):
    result = write_with_aio(descriptor, record, 0, os.RWF_APPEND)
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    assert result == len(record)


parametrize_append = pytest.mark.parametrize("append", [append_with_pwritev2, append_with_io_uring, append_with_aio])


def is_flag_readable(cluster):
    return not cluster.denies_tracing


def append_durably(cluster, append, descriptor, record):
    """Repeats the append after ESTALE, which is allowed only if the mount cannot read the flag."""
    if (error_number := get_errno(append, descriptor, record)) != 0:
        assert error_number == errno.ESTALE
        assert not is_flag_readable(cluster)
        append(descriptor, record)
    os.fsync(descriptor)


@parametrize_append
@pytest.mark.parametrize(
    ("flags", "other_flags"),
    [(0, 0), (0, os.O_APPEND), (os.O_TRUNC, 0), (os.O_TRUNC, os.O_APPEND), (os.O_EXCL, os.O_APPEND)],
)
def test_buffered_append_precedes_that_of_a_later_opener(paths, append, flags, other_flags):
    with open_descriptor(paths[0], flags) as first:
        append(first, b"first\n")
        with open_descriptor(paths[1], other_flags) as second:
            append(second, b"second\n")
    assert paths[1].read_bytes() == b"first\nsecond\n"


@parametrize_append
def test_buffered_append_does_not_replace_a_later_plain_write(paths, append):
    with open_descriptor(paths[0]) as first:
        append(first, b"111111")
        with open_descriptor(paths[1]) as second:
            os.write(second, b"2222")
    assert paths[1].read_bytes() == b"222211"


@parametrize_append
@pytest.mark.parametrize("flags", [0, os.O_TRUNC])
@pytest.mark.parametrize("other_flags", [0, os.O_APPEND])
def test_append_keeps_what_another_mount_has_written_since_the_open(append_cluster, paths, append, flags, other_flags):
    with open_descriptor(paths[0], flags) as first:
        with open_descriptor(paths[1], other_flags) as second:
            os.write(second, b"second\n")
        append_durably(append_cluster, append, first, b"first\n")
    assert paths[1].read_bytes() == b"second\nfirst\n"


@parametrize_append
def test_alternating_appends_are_all_stored(append_cluster, paths, append):
    records = [bytes([letter]) * size for letter, size in zip(b"abcdef", (4, 4, 5000, 9000, 4, 4), strict=True)]
    with paths[0].open("w+b", buffering=0) as first, paths[1].open("r+b", buffering=0) as second:
        for file, record in zip([first, second] * 3, records, strict=True):
            append_durably(append_cluster, append, file.fileno(), record)
        for file in (first, second):
            assert_same_bytes(os.pread(file.fileno(), MIB, 0), b"".join(records))


@parametrize_append
def test_one_of_two_buffered_appends_is_stored_after_the_other_or_fails(append_cluster, paths, append):
    records = [b"first\n", b"second\n"]
    with open_descriptor(paths[0]) as first, open_descriptor(paths[1]) as second:
        descriptors = [first, second]
        write_errors = [get_errno(append, *pair) for pair in zip(descriptors, records, strict=True)]
        errors = [error or get_errno(os.fsync, each) for error, each in zip(write_errors, descriptors, strict=True)]
    assert sorted(errors) == [0, 0 if is_flag_readable(append_cluster) else errno.ESTALE]
    expected = [record for record, error in zip(records, errors, strict=True) if error == 0]
    assert sorted(paths[1].read_bytes().splitlines(keepends=True)) == expected


@pytest.mark.parametrize("other_flags", [0, os.O_APPEND], ids=["flag", "mode"])
def test_overlapping_appends_with_the_flag_are_all_stored(traceable_paths, other_flags):
    with open_descriptor(traceable_paths[0]) as first, open_descriptor(traceable_paths[1], other_flags) as second:
        append_with_pwritev2(first, b"first\n")
        append_with_pwritev2(second, b"second\n")
        os.fsync(second)
        os.fsync(first)
    assert sorted(traceable_paths[1].read_bytes().splitlines()) == [b"first", b"second"]


def test_append_that_a_lock_overtakes_replaces_nothing(append_cluster, paths):
    """The kernel chooses the offset, and then waits for the record's page, which a paused mount has to fill."""
    record_path = paths[1].with_name("record")
    record_path.write_bytes(b"first\n")
    with (
        open_descriptor(paths[0]) as descriptor,
        record_path.open("rb") as record_file,
        mmap.mmap(record_file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as record,
    ):
        append_bytes(paths[1], b"second\n")
        os.posix_fadvise(record_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with append_cluster.pause(append_cluster.list_processes("mount")[1]):
            append = start_call(append_durably, append_cluster, append_with_pwritev2, descriptor, record)
            time.sleep(0.2)
            lock = start_call(fcntl.flock, descriptor, fcntl.LOCK_EX)
            time.sleep(0.2)
            assert not append.done()
        append.result()
        lock.result()
    assert paths[1].read_bytes() == b"second\nfirst\n"


@pytest.mark.parametrize("flags", [0, os.O_DIRECT, os.O_DIRECT | os.O_NONBLOCK], ids=["cached", "direct", "nonblock"])
def test_linked_append_within_another_system_call_replaces_nothing(append_cluster, paths, flags):
    """io_uring issues a linked request on the submitter's thread, so /proc shows an unrelated system call."""

    def append_linked(descriptor, record):
        with IoUring() as ring:
            assert ring.write_after_poll(descriptor, record, os.RWF_APPEND) == len(record)

    with open_descriptor(paths[0], flags) as descriptor:
        append_bytes(paths[1], b"second\n")
        with open_descriptor(paths[1]):
            append_durably(append_cluster, append_linked, descriptor, b"first\n")
    assert paths[1].read_bytes() == b"second\nfirst\n"


def test_repeat_of_an_interrupted_append_succeeds(append_cluster, paths):
    """After a signal the thread waits in state D, which must not keep the mount from raising the kernel's size."""
    thread_id = threading.get_ident()
    has_finished = threading.Event()

    def send_signals():
        while not has_finished.wait(0.0001):
            signal.pthread_kill(thread_id, signal.SIGUSR1)

    with open_descriptor(paths[0], os.O_TRUNC) as descriptor:
        append_bytes(paths[1], b"second\n")
        previous_handler = signal.signal(signal.SIGUSR1, lambda *_: None)
        sender = start_call(send_signals)
        try:
            append_durably(append_cluster, append_with_aio, descriptor, b"first\n")
        finally:
            has_finished.set()
            sender.result()
            signal.signal(signal.SIGUSR1, previous_handler)
    assert paths[1].read_bytes() == b"second\nfirst\n"


def test_append_of_a_paused_mount_replaces_nothing(append_cluster, paths):
    with open_descriptor(paths[0], os.O_TRUNC) as first:
        append_with_pwritev2(first, b"first\n")
        with append_cluster.pause(append_cluster.list_processes("mount")[0]):
            append_bytes(paths[1], b"second\n")
        error_number = get_errno(os.fsync, first)
    assert (error_number, paths[1].read_bytes()) in [(errno.ESTALE, b"second\n"), (0, b"first\nsecond\n")]


def test_appends_survive_stat_calls_that_raise_the_size(traceable_paths):
    """The kernel can read its size for an append just before the mount raises it."""
    has_finished = threading.Event()

    def poll_size():
        while not has_finished.is_set():
            traceable_paths[0].stat()

    def append_records(writer):
        for index in range(100):
            with open_descriptor(traceable_paths[writer]) as descriptor:
                append_with_pwritev2(descriptor, b"%d%06d\n" % (writer, index))

    traceable_paths[0].touch()
    poller = start_call(poll_size)
    try:
        map_in_parallel(append_records, range(2))
    finally:
        has_finished.set()
    poller.result()
    expected = [b"%d%06d" % (writer, index) for writer in range(2) for index in range(100)]
    assert sorted(traceable_paths[1].read_bytes().splitlines()) == expected


@pytest.mark.parametrize(("open_flags", "call_flags"), [(os.O_APPEND, 0), (0, os.RWF_APPEND)], ids=["mode", "flag"])
def test_large_vector_appends_are_not_split(traceable_paths, open_flags, call_flags):
    record_size = 3 * MIB + KIB

    def append_records(descriptor, byte):
        for _ in range(6):
            assert os.pwritev(descriptor, [byte * 3 * MIB, byte * KIB], 0, call_flags) == record_size

    with (
        open_descriptor(traceable_paths[0], open_flags) as first,
        open_descriptor(traceable_paths[1], open_flags) as second,
    ):
        map_in_parallel(lambda pair: append_records(*pair), [(first, b"a"), (second, b"b")])
    content = traceable_paths[0].read_bytes()
    counts = [content.count(b"a", offset, offset + record_size) for offset in range(0, len(content), record_size)]
    assert sorted(counts) == [0] * 6 + [record_size] * 6


def test_append_follows_a_truncation_by_another_mount(traceable_paths):
    with open_descriptor(traceable_paths[0], os.O_TRUNC) as descriptor:
        append_with_pwritev2(descriptor, b"first\n")
        os.truncate(traceable_paths[1], 2)
        append_with_pwritev2(descriptor, b"second\n")
    assert traceable_paths[1].read_bytes() == b"fisecond\n"


@pytest.mark.parametrize(
    ("flags", "other_flags", "expected"),
    [(0, 0, b"2222"), (os.O_TRUNC, os.O_TRUNC, b"2222"), (os.O_TRUNC, os.O_APPEND, b"11112222")],
)
def test_overlapping_plain_writes_succeed(paths, flags, other_flags, expected):
    with open_descriptor(paths[0], flags) as first:
        os.write(first, b"1111")
        with open_descriptor(paths[1], other_flags) as second:
            os.write(second, b"2222")
    assert paths[1].read_bytes() == expected


def test_two_hosts_redirect_to_one_file_at_once(paths):
    for _ in range(20):
        map_in_parallel(lambda path: subprocess.run(["sh", "-c", '/bin/echo text >"$0"', path], check=True), paths[:2])
        assert paths[0].read_bytes() == b"text\n"


def test_ranks_write_disjoint_blocks(paths):
    with open_descriptor(paths[0]) as first, open_descriptor(paths[1]) as second:
        for index in (1, 0, 2, 3, 5, 4):
            descriptor = (first, second)[index % 2]
            os.pwrite(descriptor, bytes([index + 1]) * 5000, index * 5000)
            os.fsync(descriptor)
    assert_same_bytes(paths[0].read_bytes(), b"".join(bytes([index + 1]) * 5000 for index in range(6)))


def test_lock_holder_overwrites_what_another_mount_has_written(paths):
    with open_descriptor(paths[0]) as first, open_descriptor(paths[1]) as second:
        for descriptor, content in ((second, b"2222"), (first, b"11")):
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            os.pwrite(descriptor, content, 0)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
    assert paths[1].read_bytes() == b"1122"


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["cached", "direct"])
def test_ranks_write_the_same_header(traceable_paths, flags):
    with open_descriptor(traceable_paths[0], flags) as first, open_descriptor(traceable_paths[1], flags) as second:
        for descriptor in (first, second):
            os.write(descriptor, b"header")
    assert traceable_paths[0].read_bytes() == b"header"


def test_redirected_output_succeeds_beside_appends(traceable_paths):
    with open_descriptor(traceable_paths[0], os.O_TRUNC) as descriptor:
        for _ in range(20):
            os.write(descriptor, b"output\n")
            append_bytes(traceable_paths[1], b"e")
    assert traceable_paths[1].read_bytes().startswith(b"output\n" * 19)


def test_plain_writes_replace_appended_data(traceable_paths):
    with open_descriptor(traceable_paths[0]) as descriptor:
        append_bytes(traceable_paths[1], b"a" * 4 * MIB)
        os.write(descriptor, b"b" * 3 * MIB)
        os.fsync(descriptor)
        assert_same_bytes(traceable_paths[1].read_bytes(), b"b" * 3 * MIB + b"a" * MIB)
    with open_descriptor(traceable_paths[0]) as descriptor:
        os.ftruncate(descriptor, 1)
        os.pwrite(descriptor, b"c", 1)
    assert traceable_paths[1].read_bytes() == b"bc"


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="needs RWF_NOAPPEND")
def test_no_append_flag_writes_at_the_offset(traceable_paths):
    with open_descriptor(traceable_paths[0], os.O_APPEND) as descriptor:
        os.write(descriptor, b"aaaa")
        os.pwritev(descriptor, [b"b"], 1, RWF_NOAPPEND)
    assert traceable_paths[1].read_bytes() == b"abaa"


@requires_root
def test_sole_writer_is_not_inspected(append_cluster, traceable_paths, tmp_path):
    """A reader on another mount, and a writer that has closed the file, do not count."""
    traceable_paths[1].write_bytes(b"old")
    with open_descriptor(traceable_paths[0], os.O_TRUNC) as descriptor, traceable_paths[1].open("rb"):

        def is_write_uninspected():
            with trace_opens(append_cluster.list_processes("mount")[0].pid, tmp_path / "trace"):
                for _ in range(20):
                    os.write(descriptor, b"x" * mmap.PAGESIZE)
                    os.fsync(descriptor)
            return "/syscall" not in (tmp_path / "trace").read_text()

        wait_until(is_write_uninspected, "writes without an inspection", timeout=10)


@requires_root
def test_position_after_an_append_includes_the_records_of_another_mount(traceable_paths):
    with traceable_paths[0].open("ab", buffering=0) as first, traceable_paths[1].open("ab", buffering=0) as second:
        for index, file in enumerate([first, second] * 3):
            assert file.write(b"abcd") == 4
            os.fsync(file.fileno())
            assert file.tell() == 4 * (index + 1)
    assert traceable_paths[0].read_bytes() == b"abcd" * 6
