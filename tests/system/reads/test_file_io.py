"""File data: close-to-open consistency, appends, holes and unlinked open files."""

import errno
import mmap
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import pytest

from support.aio import write_with_aio
from support.files import KIB, MIB, assert_same_bytes, make_content, write_file
from support.waiting import map_in_parallel

pytestmark = pytest.mark.xdist_group("file_io")

MAX_FILE_SIZE = 1 << 50


def apply_random_operation(generator, descriptors):
    """Applies one operation to the file and to its reference, and compares what they return."""
    offset = generator.randrange(10 * MIB)
    length = generator.choice([1, 400, 4 * KIB, 70 * KIB, MIB, 5 * MIB]) + generator.randrange(100)
    (kind,) = generator.choices(["write", "read", "truncate", "fsync"], weights=[10, 10, 2, 1])
    content = generator.randbytes(length) if kind == "write" else None
    operation = {
        "write": lambda descriptor: os.pwrite(descriptor, content, offset),
        "read": lambda descriptor: os.pread(descriptor, length, offset),
        "truncate": lambda descriptor: os.ftruncate(descriptor, offset),
        "fsync": os.fsync,
    }[kind]
    actual, expected = map(operation, descriptors)
    if kind == "read":
        assert_same_bytes(actual, expected, f"read of {length} bytes at offset {offset}")
    else:
        assert actual == expected
    actual_size, expected_size = (os.fstat(descriptor).st_size for descriptor in descriptors)
    assert actual_size == expected_size, f"after {kind} of {length} bytes at offset {offset}"


@pytest.mark.parametrize("releases_file", [False, True], ids=["resident", "released"])
@pytest.mark.parametrize("seed", range(3))
def test_random_io_matches_local_file(shared_cluster, directories, tmp_path, seed, releases_file):
    generator = random.Random(seed)
    reference_path = tmp_path / "reference"
    for _ in range(8):
        path = generator.choice(directories) / "file"
        descriptors = [os.open(opened_path, os.O_RDWR | os.O_CREAT) for opened_path in (path, reference_path)]
        try:
            for _ in range(generator.randrange(1, 40)):
                apply_random_operation(generator, descriptors)
        finally:
            for descriptor in descriptors:
                os.close(descriptor)
        if releases_file:
            shared_cluster.archive_and_release(path)
    for directory in directories:
        assert_same_bytes((directory / "file").read_bytes(), reference_path.read_bytes())


def test_open_sees_last_close_of_other_mount(directories):
    for version in range(20):
        writer, reader = directories if version % 3 else reversed(directories)
        content = write_file(writer / "file", 64 * KIB, seed=version)
        assert_same_bytes((reader / "file").read_bytes(), content)


@pytest.mark.parametrize("reopens", [False, True], ids=["one_open", "open_per_record"])
def test_appends_from_two_mounts_never_overwrite_each_other(directories, reopens):
    records_by_writer = [[f"{writer} {index:04} {'x' * index}\n" for index in range(100)] for writer in range(4)]
    (directories[0] / "log").touch()

    def append_records(writer):
        records = records_by_writer[writer]
        for batch in [[record] for record in records] if reopens else [records]:
            with (directories[writer % 2] / "log").open("ab", buffering=0) as file:
                for record in batch:
                    file.write(record.encode())

    map_in_parallel(append_records, range(4))
    for directory in directories:
        lines = (directory / "log").read_text().splitlines(keepends=True)
        assert len(lines) == 400
        assert [[line for line in lines if line[0] == str(writer)] for writer in range(4)] == records_by_writer


def test_interleaved_writes_from_two_mounts_are_all_kept(directories):
    record_size, record_count = 400, 2000
    content = random.Random(0).randbytes(record_size * record_count)
    (directories[0] / "file").touch()

    def write_stripes(rank):
        with (directories[rank] / "file").open("r+b", buffering=0) as file:
            for offset in range(rank * record_size, len(content), 2 * record_size):
                os.pwrite(file.fileno(), content[offset : offset + record_size], offset)

    map_in_parallel(write_stripes, range(2))
    for directory in directories:
        assert_same_bytes((directory / "file").read_bytes(), content)


def test_hole_in_large_file_reads_as_zeros(directories):
    offset = 1 << 40
    with (directories[0] / "file").open("wb") as file:
        os.pwrite(file.fileno(), b"end", offset)
    with (directories[1] / "file").open("rb") as file:
        assert os.pread(file.fileno(), 100, offset - 10) == bytes(10) + b"end"


def test_shared_mapping_is_written_back(directories):
    expected = bytearray(write_file(directories[0] / "file", MIB))
    with (directories[0] / "file").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[5000:5005] = expected[5000:5005] = b"patch"
        mapping.flush()
    assert_same_bytes((directories[1] / "file").read_bytes(), expected)


@pytest.mark.parametrize("mount_index", [0, 1], ids=["same_mount", "other_mount"])
def test_unlinked_open_file_stays_readable_and_writable(shared_cluster, directories, mount_index):
    content = write_file(directories[1] / "file", 6 * MIB)
    with (directories[0] / "file").open("r+b", buffering=0) as file:
        os.unlink(directories[mount_index] / "file")
        assert os.listdir(directories[0]) == []
        assert os.fstat(file.fileno()).st_nlink == 0
        # Passes only once the garbage collector has done all that it is going to do.
        shared_cluster.assert_fsck_passes()
        os.pwrite(file.fileno(), b"more", len(content))
        os.fsync(file.fileno())
        assert_same_bytes(file.read(), content + b"more")


def test_readers_see_no_zeros_while_two_mounts_append(directories):
    """The kernel extends the size after an append, which must not expose the padding of a page read before."""
    deadline = time.monotonic() + 10

    def run_client(index):
        generator = random.Random(index)
        while time.monotonic() < deadline:
            path = directories[index % 2] / f"log{int(time.monotonic() * 2)}"
            if index < 2:
                with path.open("ab", buffering=0) as file:
                    file.write(b"x" * generator.randint(1, 6000))
            elif path.exists():
                with path.open("rb", buffering=0) as file:
                    assert b"".join(iter(lambda: file.read(MIB), b"")).count(0) == 0
            time.sleep(generator.uniform(0, 0.01))

    map_in_parallel(run_client, range(6))


def test_large_reads_survive_closing_other_descriptors_during_their_prefetch(directories):
    content = write_file(directories[0] / "file", 48 * MIB, seed=1)

    def read_part(index):
        # O_APPEND bypasses the page cache, so each descriptor starts transfers that its close cancels.
        descriptor = os.open(directories[1] / "file", os.O_RDWR | os.O_APPEND)
        try:
            for offset in range(index % 40 * MIB, (index % 40 + 4) * MIB, MIB):
                assert_same_bytes(os.pread(descriptor, MIB, offset), content[offset : offset + MIB])
        finally:
            os.close(descriptor)

    map_in_parallel(read_part, range(48))


@pytest.mark.skipif(not os.access("/sys/class/bdi", os.W_OK), reason="needs write access to sysfs")
def test_mount_raises_kernel_read_ahead(directories):
    device = directories[0].stat().st_dev
    assert Path(f"/sys/class/bdi/{os.major(device)}:{os.minor(device)}/read_ahead_kb").read_text() == "1024\n"


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR], ids=["write_only", "read_write"])
def test_write_is_intact_while_a_stat_learns_of_a_truncation(directories, access_mode):
    """The kernel zeroes its cached page after the new end of the file, also while a write is being sent from it."""
    path, other_path = (directory / "file" for directory in directories[:2])
    content = b"x" * (256 * KIB)
    path.touch()
    descriptor = os.open(path, access_mode)
    with subprocess.Popen([sys.executable, "-c", "import os\nwhile True: os.fstat(0)"], stdin=descriptor) as process:
        try:
            for _ in range(100):
                os.truncate(other_path, 100)
                os.pwrite(descriptor, content, 0)
                os.fsync(descriptor)
                assert_same_bytes(other_path.read_bytes(), content)
        finally:
            process.kill()
            os.close(descriptor)


def test_open_reader_sees_writes_of_its_own_mount(directory):
    path = directory / "file"
    content = write_file(path, 64 * KIB)
    with open(path, "rb", buffering=0) as reader, open(path, "r+b", buffering=0) as writer:
        with mmap.mmap(writer.fileno(), 0) as mapping:
            assert reader.read() == mapping[:] == content
            os.pwrite(writer.fileno(), b"new", 5000)
            assert os.pread(reader.fileno(), 3, 5000) == mapping[5000:5003] == b"new"
        os.pwrite(writer.fileno(), b"end", 100 * KIB)
        assert reader.read() == bytes(36 * KIB) + b"end"


@pytest.mark.parametrize(
    ("open_flags", "write_flags"),
    [
        (os.O_WRONLY | os.O_SYNC, 0),
        (os.O_RDWR | os.O_DSYNC, 0),
        (os.O_WRONLY | os.O_APPEND | os.O_SYNC, 0),
        (os.O_WRONLY, os.RWF_DSYNC),
    ],
    ids=["sync", "dsync", "append", "flag_of_call"],
)
@pytest.mark.parametrize("size", [100, 3 * MIB])
def test_synchronous_write_is_committed_when_it_returns(directories, open_flags, write_flags, size):
    """After a direct write the kernel sends no fsync request."""
    content = make_content(0, size)
    descriptor = os.open(directories[0] / "file", open_flags | os.O_CREAT)
    try:
        assert os.pwritev(descriptor, [content], 0, write_flags) == size
        assert_same_bytes((directories[1] / "file").read_bytes(), content)
    finally:
        os.close(descriptor)


def test_failed_asynchronous_write_keeps_the_data_of_another_mount(directories):
    """The kernel follows that failure with a truncation to the size that it has cached."""
    path, other_path = (directory / "file" for directory in directories[:2])
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    try:
        content = write_file(other_path, 100)
        assert write_with_aio(descriptor, b"x", MAX_FILE_SIZE) == -errno.EFBIG
        assert other_path.read_bytes() == content

        with pytest.raises(OSError, match="File too large"):
            os.pwrite(descriptor, b"x", MAX_FILE_SIZE)
        os.ftruncate(descriptor, 10)
        assert other_path.read_bytes() == content[:10]
    finally:
        os.close(descriptor)


def test_reader_gets_no_zeros_while_two_mounts_append(directories):
    """Replies to stat can reach the kernel out of order, which then zeroes the end of a cached page."""
    paths = [directory / "log" for directory in directories[:2]]
    paths[1].write_bytes(b"x" * 100)
    end_time = time.monotonic() + 8

    def append_records(path):
        while time.monotonic() < end_time:
            with path.open("ab") as file:
                file.write(b"x" * 700)

    def read_size():
        while time.monotonic() < end_time:
            paths[0].stat()

    def read_tail():
        offset = 0
        while time.monotonic() < end_time:
            data = os.pread(reader.fileno(), MIB, offset)
            assert b"\0" not in data
            offset = max(offset, offset + len(data) - 5000)

    appenders = [lambda path=path: append_records(path) for path in paths]
    with paths[0].open("rb") as reader:
        map_in_parallel(lambda function: function(), [read_tail, *appenders, *[read_size] * 4], 7)
