"""What the writeback of a shared mapping stores: beside range locks, on a full tier, and at the end of a mount."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import subprocess
import sys

import pytest

from support.errors import get_errno, raises_errno
from support.files import KIB, MIB, assert_same_bytes
from support.processes import has_exited
from support.waiting import wait_until

SMALL_TIER = pytest.mark.cluster_options(fast_tier_capacity="8MiB", max_inline_file_size="0B")
PUNCH_HOLE_AND_KEEP_SIZE = 3
# Unlike msync, munmap starts a writeback without the inode's lock.
STORE_FIRST_BYTE_FOREVER = """
import itertools, mmap, sys
file = open(sys.argv[1], "r+b", buffering=0)
print(flush=True)
for count in itertools.count():
    with mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = count % 256
"""
CHANGE_FILE_AND_WAIT = """
import mmap, sys, time
file = open(sys.argv[1], "r+b", buffering=0)
mapping = mmap.mmap(file.fileno(), 0)
(mapping if sys.argv[2] == "mapping" else file).write(b"data")
print(flush=True)
time.sleep(300)
"""


def create_shared_file(directories, content):
    (directories[0] / "file").write_bytes(content)
    return [directory / "file" for directory in directories]


def start_writer(cluster, path, method):
    """Returns a process that has written 4 bytes at offset 0, and keeps the file open and mapped."""
    writer = cluster.spawn(sys.executable, "-c", CHANGE_FILE_AND_WAIT, path, method, stdout=subprocess.PIPE)
    assert writer.stdout.readline() == b"\n"
    return writer


def change_both_records(first_file, second_path):
    """The caller holds a lock on bytes 0 to 7. The other mount locks, writes and syncs bytes 8 to 15."""
    with mmap.mmap(first_file.fileno(), 0) as mapping, second_path.open("r+b", buffering=0) as second_file:
        mapping[:8] = b"a" * 8
        fcntl.lockf(second_file, fcntl.LOCK_EX | fcntl.LOCK_NB, 8, 8)
        os.pwrite(second_file.fileno(), b"b" * 8, 8)
        os.fsync(second_file.fileno())


@contextlib.contextmanager
def fill_tier(cluster):
    """The policy releases no open file, so the tier stays full until the end of the with block."""
    path = cluster.mounts[1] / "filler"
    with path.open("wb", buffering=0) as file:
        while get_errno(file.write, bytes(256 * KIB)) == 0 and get_errno(os.fsync, file.fileno()) == 0:
            pass
        get_errno(os.fsync, file.fileno())
        yield
    path.unlink()


@pytest.mark.parametrize(
    "lock_kind",
    [
        "range",
        "narrowed",
    ],
)
def test_mapping_keeps_the_bytes_that_its_mount_has_unlocked(directories, lock_kind):
    first_path, second_path = create_shared_file(directories, b"0" * 16)
    with first_path.open("r+b", buffering=0) as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 0 if lock_kind == "narrowed" else 16, 0)
        fcntl.lockf(file, fcntl.LOCK_UN, 0, 8)
        change_both_records(file, second_path)
    assert second_path.read_bytes() == b"a" * 8 + b"b" * 8


@pytest.mark.parametrize(
    "lock_mode",
    ["r+b", "ab"],
)
def test_page_cached_before_the_lock_keeps_both_updates(directories, lock_mode):
    first_path, second_path = create_shared_file(directories, b"0" * 16)
    with first_path.open(lock_mode) as lock_file, first_path.open("rb") as reader:
        assert reader.read() == b"0" * 16
        fcntl.lockf(lock_file, fcntl.LOCK_EX, 8, 0)
        with first_path.open("r+b", buffering=0) as file:
            change_both_records(file, second_path)
    assert second_path.read_bytes() == b"a" * 8 + b"b" * 8


@SMALL_TIER
@pytest.mark.parametrize(
    ("has_lock", "calls_fsync"),
    [
        pytest.param(False, True, id="unlocked"),
        pytest.param(True, True, id="locked"),
        pytest.param(False, False, id="without_fsync"),
    ],
)
def test_store_can_be_repeated_after_a_failed_msync(cluster, has_lock, calls_fsync):
    first_path, second_path = create_shared_file(cluster.mounts, b"0" * MIB)
    with first_path.open("r+b", buffering=0) as file:
        if has_lock:
            fcntl.lockf(file, fcntl.LOCK_EX, MIB - 100, 0)
        with mmap.mmap(file.fileno(), 0) as mapping:
            content = b"a" * (MIB - 100) + b"0" * 100
            with fill_tier(cluster), raises_errno(errno.ENOSPC):
                mapping[: MIB - 100] = content[:-100]
                mapping.flush()

            def repeat_store():
                mapping[: MIB - 100] = content[:-100]
                if get_errno(mapping.flush) == 0:
                    return True
                if calls_fsync:
                    get_errno(os.fsync, file.fileno())
                return False

            wait_until(repeat_store, "a successful msync", timeout=60 if calls_fsync else 20)
    assert_same_bytes(second_path.read_bytes(), content)


@SMALL_TIER
def test_new_open_does_not_read_a_failed_writeback(cluster):
    first_path, second_path = create_shared_file(cluster.mounts, b"0" * MIB)
    with second_path.open("rb") as second_file:  # Keeps the file resident.
        with fill_tier(cluster), first_path.open("r+b", buffering=0) as file:
            with mmap.mmap(file.fileno(), 0) as mapping, raises_errno(errno.ENOSPC):
                mapping[:] = b"a" * MIB
                mapping.flush()
            get_errno(os.fsync, file.fileno())
        assert_same_bytes(first_path.read_bytes(), second_file.read())


@SMALL_TIER
def test_close_ends_locks_although_its_writeback_fails(cluster):
    first_path, second_path = create_shared_file(cluster.mounts, b"0" * MIB)
    with second_path.open("r+b") as second_file, first_path.open("r+b", buffering=0) as file, fill_tier(cluster):
        descriptor = os.open(first_path, os.O_RDONLY)
        with mmap.mmap(file.fileno(), 0) as mapping:
            fcntl.lockf(file, fcntl.LOCK_EX)
            mapping[:] = b"a" * MIB
            assert get_errno(os.close, descriptor) == errno.ENOSPC
            lock_errno = get_errno(fcntl.lockf, second_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        get_errno(os.fsync, file.fileno())
    assert lock_errno == 0


@pytest.mark.parametrize("method", ["write", "mapping"])
def test_sigterm_commits_changes(cluster, method):
    first_path, second_path = create_shared_file(cluster.mounts, b"0000")
    mount = cluster.list_processes("mount")[0]
    start_writer(cluster, first_path, method)
    cluster.expected_down.add(mount.name)
    os.kill(mount.pid, signal.SIGTERM)
    wait_until(lambda: has_exited(mount.pid), f"exit of {mount.name}")
    assert second_path.read_bytes() == b"data"


@pytest.mark.parametrize("method", ["write", "mapping"])
def test_sparse_tar_archive_has_uncommitted_changes(shared_cluster, directory, method):
    path = directory / "file"
    with path.open("wb") as file:
        file.truncate(MIB)
    writer = start_writer(shared_cluster, path, method)
    try:
        archive = subprocess.check_output(["tar", "--create", "--sparse", "--directory", directory, path.name])
    finally:
        writer.kill()
        writer.communicate()
    content = subprocess.check_output(["tar", "--extract", "--to-stdout"], input=archive)
    assert_same_bytes(content, b"data".ljust(MIB, b"\0"))


@pytest.mark.parametrize(
    "offset",
    [
        pytest.param(mmap.PAGESIZE + 8, id="next_page"),
        pytest.param(8, id="same_page"),
    ],
)
def test_punched_hole_survives_the_writeback_of_other_bytes(shared_cluster, directories, offset):
    first_path, second_path = create_shared_file(directories, bytes(2 * mmap.PAGESIZE))
    fallocate = ctypes.CDLL(None).fallocate
    writer = shared_cluster.spawn(sys.executable, "-c", STORE_FIRST_BYTE_FOREVER, first_path, stdout=subprocess.PIPE)
    try:
        assert writer.stdout.readline() == b"\n"
        with first_path.open("r+b", buffering=0) as file:
            for _ in range(100):
                os.pwrite(file.fileno(), b"old data", offset)
                assert fallocate(file.fileno(), PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(offset), ctypes.c_long(8)) == 0
                os.fsync(file.fileno())
                assert second_path.read_bytes()[offset : offset + 8] == bytes(8)
    finally:
        writer.kill()
        writer.communicate()
