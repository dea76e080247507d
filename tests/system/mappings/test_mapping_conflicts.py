"""Cached pages, and the writeback of a mapping, beside changes that do not go through those pages."""

import errno
import fcntl
import mmap
import os
import random
import subprocess
import sys
import time

import pytest

from support.errors import get_errno, raises_errno
from support.files import KIB, MIB, assert_same_bytes
from support.marks import requires_root, requires_shared_mappings
from support.waiting import call_within, start_call, wait_until

QUOTA_UID = 5001
STORE_FIRST_BYTE_FOREVER = """
import itertools, mmap, sys
file = open(sys.argv[1], "r+b", buffering=0)
mapping = mmap.mmap(file.fileno(), 0)
print(flush=True)
for count in itertools.count():
    mapping[0] = count % 256
"""


@pytest.fixture
def paths(directories):
    return [directory / "file" for directory in directories]


@pytest.mark.parametrize("is_opened_later", [False, True], ids=["opened_before", "opened_later"])
def test_mapping_keeps_the_write_of_another_mount(paths, is_opened_later):
    paths[0].write_bytes(b"....")
    writer = None if is_opened_later else paths[1].open("r+b", buffering=0)
    with paths[0].open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:1] = b"a"
        with writer or paths[1].open("r+b", buffering=0) as other_file:
            os.pwrite(other_file.fileno(), b"b", 1)
        mapping[2:3] = b"a"
        mapping.flush()
    assert paths[1].read_bytes() == b"aba."


@pytest.mark.parametrize("is_opened_later", [False, True], ids=["opened_before", "opened_later"])
def test_mapping_does_not_undo_the_truncation_of_another_mount(paths, is_opened_later):
    paths[0].write_bytes(b"." * 8192)
    writer = None if is_opened_later else paths[1].open("r+b", buffering=0)
    with paths[0].open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[5000:5001] = b"a"
        with writer or paths[1].open("r+b", buffering=0) as other_file:
            other_file.truncate(4)
    assert paths[1].read_bytes() == b"...."


@requires_shared_mappings
def test_mapping_keeps_the_writes_through_an_uncached_descriptor(shared_cluster, paths):
    paths[0].write_bytes(b"." * 500)
    shared_cluster.archive_and_release(paths[0])
    with paths[0].open("r+b", buffering=0) as file:
        file.read()
        process = shared_cluster.spawn(sys.executable, "-c", STORE_FIRST_BYTE_FOREVER, paths[0], stdout=subprocess.PIPE)
        try:
            assert process.stdout.readline() == b"\n"
            for offset in range(1, 500):
                os.pwrite(file.fileno(), b"w", offset)
        finally:
            process.kill()
            process.communicate()
    assert_same_bytes(paths[1].read_bytes()[1:], b"w" * 499)


def test_writeback_does_not_undo_the_truncation_of_an_open(paths):
    def sync_later(descriptor):
        time.sleep(random.random() * 0.003)
        os.fsync(descriptor)

    for _ in range(100):
        paths[0].write_bytes(b"o" * 8192)
        with paths[0].open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[5000:5001] = b"x"
            sync = start_call(sync_later, file.fileno())
            paths[0].write_bytes(b"new")
            sync.result()
        assert_same_bytes(paths[0].read_bytes(), b"new")


@requires_root
@pytest.mark.parametrize("is_dirty", [False, True], ids=["clean", "dirty"])
def test_refused_write_leaves_no_bytes(cluster, is_dirty):
    paths = [mount / "file" for mount in cluster.mounts]
    content = bytearray(b"A" * 100 * KIB)
    paths[0].write_bytes(content)
    os.chown(paths[0], QUOTA_UID, QUOTA_UID)
    cluster.run_firn("quota", "set", "--user", QUOTA_UID, "--bytes", "101KiB", cluster.mounts[0])
    time.sleep(1.5)  # Every shard knows a limit after 1 s.
    with paths[0].open("r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        file.read()
        if is_dirty:
            mapping[-4000] = content[-4000] = ord("M")
        with raises_errno(errno.EDQUOT):
            os.pwrite(file.fileno(), b"B" * 20_000, len(content) - 3000)
        mapping.flush()
        assert_same_bytes(os.pread(file.fileno(), 200 * KIB, 0), content)
        assert_same_bytes(mapping[:], content)
    assert_same_bytes(paths[1].read_bytes(), content)


def test_direct_write_that_faults_does_not_truncate(paths):
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    try:
        paths[1].write_bytes(b"other mount's data")
        with mmap.mmap(-1, 64 * KIB, prot=0) as unreadable_buffer:
            assert get_errno(os.pwrite, descriptor, unreadable_buffer, 0) == errno.EFAULT
    finally:
        os.close(descriptor)
    assert paths[1].read_bytes() == b"other mount's data"


def test_write_of_another_mount_follows_many_dirty_pages(paths):
    size = 16 * MIB
    with paths[0].open("w+b", buffering=0) as file:
        file.truncate(size)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"x" * size
            with call_within(30, paths[1].open, "r+b") as other_file:
                other_file.write(b"y")
    assert_same_bytes(paths[1].read_bytes(), b"y".ljust(size, b"x"))


def test_mtime_that_is_set_after_a_store_stays(paths):
    paths[0].write_bytes(bytes(8192))
    with paths[0].open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:1] = b"x"
        os.utime(file.fileno(), (1000, 1000))
    assert paths[1].stat().st_mtime == 1000


@requires_shared_mappings
def test_read_only_mapping_allows_locks_of_other_bytes(shared_cluster, paths):
    paths[1].write_bytes(b"x" * 8192)
    shared_cluster.archive_and_release(paths[1])
    with paths[0].open("r+b") as first_file, paths[1].open("r+b") as second_file:
        first_file.read(1)
        with mmap.mmap(first_file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            assert mapping[0] == ord("x")
            fcntl.lockf(first_file, fcntl.LOCK_EX, 1, 0)
            assert get_errno(fcntl.lockf, second_file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 100) == 0


def test_mapping_shows_the_write_of_another_mount(paths):
    paths[0].write_bytes(b"0")
    with (
        paths[0].open("rb") as file,
        mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        paths[1].open("r+b", buffering=0) as writer,
    ):
        for value in range(100):
            os.pwrite(writer.fileno(), bytes([value]), 0)
            assert mapping[0] == value


def test_stat_beside_a_truncation_is_not_outdated(shared_cluster, paths):
    paths[0].touch()
    script = "import itertools, os, sys\nfor size in itertools.count(10**12): os.truncate(sys.argv[1], size)"
    process = shared_cluster.spawn(sys.executable, "-c", script, paths[0])
    try:
        wait_until(lambda: paths[1].stat().st_size > 0, "the first truncation")
        for size in range(1, 600):
            os.truncate(paths[1], size)
            assert paths[0].stat().st_size >= size
    finally:
        process.kill()
        process.wait()


@pytest.mark.parametrize("has_predecessor", [False, True])
def test_stat_without_a_lookup_is_not_outdated_at_the_start_of_a_truncation(shared_cluster, paths, has_predecessor):
    """A path in /proc causes no LOOKUP, whose reply would update the kernel's size. Nor does a cached name."""
    script = "import os\nwhile path := os.read(0, 999): os.truncate(path, 10**9); os.write(1, b'x')"
    process = shared_cluster.spawn(
        sys.executable, "-c", script, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    )
    try:
        for size in range(1, 500):
            os.mknod(paths[1])
            descriptor = os.open(paths[0], os.O_PATH)
            try:
                path = f"/proc/{os.getpid()}/fd/{descriptor}"
                if has_predecessor:
                    os.truncate(path, 0)
                os.truncate(paths[1], size)
                process.stdin.write(path.encode())
                for _ in range(random.randrange(10_000)):  # Varies the order of the two calls.
                    pass
                observed_size = os.stat(path).st_size
                process.stdout.read(1)
            finally:
                os.close(descriptor)
            assert observed_size >= size
            paths[1].unlink()
    finally:
        process.kill()
        process.wait()
