"""Calls that do not overlap in time give the results of a local disk, whichever mounts they use."""

import contextlib
import errno
import fcntl
import os
import random
import shutil
import subprocess

import pytest

from support.errors import raises_errno
from support.files import append_bytes, assert_same_bytes
from support.waiting import call_within

STEP_COUNT = 600


@pytest.fixture
def open_file():
    """As os.open. The test must start no process while it has buffered writes, because that commits them."""
    descriptors = []

    def open_descriptor(path, flags=os.O_RDWR):
        descriptors.append(os.open(path, flags, 0o644))
        return descriptors[-1]

    yield open_descriptor
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            os.close(descriptor)


@pytest.fixture
def paths(directories):
    return [directory / "file" for directory in directories]


@pytest.mark.parametrize("seed", range(2))
def test_random_calls_match_a_model(paths, open_file, seed):
    generator = random.Random(seed)
    paths[0].touch()
    writers = [open_file(path) for path in paths]
    readers = [open_file(path, os.O_RDONLY) for path in paths]
    appenders = [open_file(path, os.O_WRONLY | os.O_APPEND) for path in paths]
    model = bytearray()
    for step in range(STEP_COUNT):
        index = generator.randrange(len(paths))
        action = generator.choices(["read", "write", "append", "truncate", "stat"], [40, 30, 6, 3, 5])[0]
        offset = generator.randrange(len(model) + 3000)
        data = generator.randbytes(generator.choice([1, 100, 4096, 5000, 20000]))
        if action == "read":
            content = os.pread(generator.choice([readers, writers])[index], len(data), offset)
            assert_same_bytes(content, model[offset : offset + len(data)], f"the read of step {step}")
        elif action == "write":
            os.pwrite(writers[index], data, offset)
            model = model.ljust(offset, b"\0")
            model[offset : offset + len(data)] = data
        elif action == "append":
            os.write(appenders[index], data)
            model += data
        elif action == "truncate":
            size = generator.randrange(60000)
            os.ftruncate(writers[index], size)
            model = model[:size].ljust(size, b"\0")
        else:
            assert os.fstat(readers[index]).st_size == len(model), f"step {step}"
    assert_same_bytes(paths[0].read_bytes(), model)


def test_earlier_write_does_not_replace_a_later_one(paths, open_file):
    paths[0].write_bytes(b"....")
    first, second = map(open_file, paths)
    os.pwrite(first, b"fill", 0)
    os.pwrite(second, b"DATA", 0)
    os.fsync(second)
    os.fsync(first)
    assert [path.read_bytes() for path in paths] == [b"DATA"] * 2


def test_copy_and_truncation_of_a_log_lose_no_line(paths, open_file):
    log = open_file(paths[0], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(log, b"first\n")
    assert paths[1].read_bytes() == b"first\n"
    paths[1].write_bytes(b"")
    os.write(log, b"second\n")
    assert paths[1].read_bytes() == b"second\n"


def test_lock_file_covers_a_data_file_that_stays_open(paths, open_file):
    paths[0].write_bytes(bytes(1))
    data_files = [open_file(path) for path in paths]
    lock_files = [open_file(path.with_suffix(".lock"), os.O_RDWR | os.O_CREAT) for path in paths]
    for turn in range(20):
        fcntl.flock(lock_files[turn % 2], fcntl.LOCK_EX)
        assert os.pread(data_files[turn % 2], 1, 0) == bytes([turn])
        os.pwrite(data_files[turn % 2], bytes([turn + 1]), 0)
        fcntl.flock(lock_files[turn % 2], fcntl.LOCK_UN)


@pytest.mark.parametrize("is_listed", [False, True], ids=["lookup", "listing"])
def test_stat_includes_the_buffered_writes_of_another_mount(paths, open_file, is_listed):
    writer = open_file(paths[0], os.O_WRONLY | os.O_CREAT)
    for size in range(1, 4):
        os.write(writer, b"x")
        (entry,) = os.scandir(paths[1].parent) if is_listed else [paths[1]]
        assert entry.stat().st_size == size


def test_stat_after_an_earlier_one_includes_a_new_writer(paths, open_file):
    paths[0].touch()
    assert paths[1].stat().st_size == 0
    os.write(open_file(paths[0]), b"x")
    assert paths[1].stat().st_size == 1


def test_times_follow_the_buffered_writes_of_another_mount(paths, open_file):
    writer = open_file(paths[0], os.O_WRONLY | os.O_CREAT)
    os.write(writer, b"x")
    os.utime(paths[1], (1000, 1000))
    os.fsync(writer)
    assert paths[0].stat().st_mtime == 1000


def test_writer_reads_a_later_overwrite(paths, open_file):
    paths[0].write_bytes(b"old." * 2048)
    first = open_file(paths[0])
    os.pwrite(first, b"own.", 4096)
    assert os.pread(first, 4, 0) == b"old."
    os.pwrite(open_file(paths[1]), b"new.", 0)
    assert os.pread(first, 4, 0) == b"new."


def test_write_after_a_gap_exposes_no_padding(paths, open_file):
    paths[0].write_bytes(b"0" * 100)
    first, second = map(open_file, paths)
    for size in range(100, 10_000, 200):
        assert os.pread(first, 100, size - 100) == b"0" * 100
        os.pwrite(second, b"1" * 100, size)
        os.pwrite(first, b"0" * 100, size + 100)
        assert os.pread(first, 100, size) == b"1" * 100


def test_size_includes_the_appends_of_both_mounts(paths, open_file):
    first, second = (open_file(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for path in paths)
    os.write(first, b"first\n")
    os.write(second, b"second record\n")
    os.fsync(second)
    writer = open_file(paths[0], os.O_WRONLY)
    assert os.lseek(writer, 0, os.SEEK_END) == 20
    os.write(writer, b"end\n")
    assert paths[1].read_bytes() == b"first\nsecond record\nend\n"


def test_size_follows_a_truncation_under_a_lock(paths, open_file):
    paths[0].write_bytes(b"x" * 1000)
    producer, consumer = open_file(paths[0], os.O_RDWR | os.O_APPEND), open_file(paths[1])
    fcntl.flock(consumer, fcntl.LOCK_EX)
    os.ftruncate(consumer, 0)
    fcntl.flock(consumer, fcntl.LOCK_UN)
    fcntl.flock(producer, fcntl.LOCK_EX)
    os.write(producer, b"b" * 100)
    assert (os.lseek(producer, 0, os.SEEK_CUR), os.fstat(producer).st_size) == (100, 100)


def update_content(path):
    with path.open("r+b", buffering=0) as file:
        content = file.read(4)
        file.seek(0)
        file.write(content.replace(b".", b"B"))


@pytest.mark.parametrize(
    ("change_file", "expected_content"),
    [(update_content, b"BBBB"), (lambda path: append_bytes(path, b"B"), b"....B")],
    ids=["update", "append"],
)
def test_paused_writer_cannot_replace_later_data(cluster, open_file, change_file, expected_content):
    paths = [mount / "file" for mount in cluster.mounts]
    mount = cluster.list_processes("mount")[0]
    paths[0].write_bytes(b"....")
    writer = open_file(paths[0])
    os.pwrite(writer, b"AAAA", 0)
    os.pwrite(writer, b"AAAA", 4 if expected_content.startswith(b".") else 0)
    with cluster.pause(mount):
        call_within(10, change_file, paths[1])
    with raises_errno(errno.ESTALE):
        os.fsync(writer)
    assert [path.read_bytes() for path in paths] == [expected_content] * 2
    assert os.pread(writer, 100, 0) == expected_content


@pytest.mark.parametrize(
    ("change_file", "expected_content"),
    [(lambda writer: os.pwrite(writer, b"B", 4), b"A...BAAA"), (lambda writer: os.ftruncate(writer, 4), b"A...")],
    ids=["write", "truncate"],
)
def test_paused_writer_precedes_a_change_without_a_read(cluster, open_file, change_file, expected_content):
    paths = [mount / "file" for mount in cluster.mounts]
    mount = cluster.list_processes("mount")[0]
    paths[0].write_bytes(b"....")
    writer = open_file(paths[0])
    os.pwrite(writer, b"AAAA", 4)
    os.pwrite(writer, b"A", 0)
    with cluster.pause(mount):
        change_file(call_within(10, open_file, paths[1], os.O_WRONLY))
    os.fsync(writer)
    assert os.pread(writer, 100, 0) == paths[1].read_bytes() == expected_content


def test_paused_writer_keeps_the_writes_that_nobody_has_overtaken(cluster, open_file):
    paths = [mount / "file" for mount in cluster.mounts]
    mount = cluster.list_processes("mount")[0]
    paths[0].write_bytes(b"." * 12)
    first = open_file(paths[0])
    os.pwrite(first, b"AAAA", 4)
    with cluster.pause(mount):
        second = call_within(10, open_file, paths[1])
        os.pwrite(second, b"BBBB", 0)
        os.pwrite(second, b"BBBB", 8)
    os.pwrite(first, b"C", 0)
    os.fsync(first)
    assert os.pread(second, 100, 0) == os.pread(first, 100, 0) == b"CBBBAAAABBBB"


def test_running_program_and_writer_exclude_each_other(directories):
    path, other_path = (directory / "program" for directory in directories)
    for _ in range(2):  # Each step directly follows a close or an exit on the other mount.
        shutil.copy("/bin/cat", path)
        with subprocess.Popen([other_path], stdin=subprocess.PIPE) as program:
            with raises_errno(errno.ETXTBSY):
                path.open("wb")
            with raises_errno(errno.ETXTBSY):
                os.truncate(path, 0)
        assert program.returncode == 0
        with path.open("r+b"), raises_errno(errno.ETXTBSY):
            subprocess.run([other_path, os.devnull], check=True)
        subprocess.run([other_path, os.devnull], check=True)


def test_creator_that_only_reads_does_not_prevent_an_execution(directories):
    path, other_path = (directory / "program" for directory in directories)
    with open(os.open(path, os.O_RDONLY | os.O_CREAT), "rb"):  # As flock(1) opens its file.
        shutil.copy("/bin/true", other_path)
        subprocess.run([other_path], check=True)
