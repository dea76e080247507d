"""flock and fcntl locks between two mounts."""

import contextlib
import errno
import fcntl
import mmap
import os
import sqlite3
import struct
import subprocess
import sys
import threading
import time

import pytest

from support.errors import get_errno, raises_errno
from support.files import MIB, assert_same_bytes, make_content
from support.waiting import call_within, map_in_parallel, start_blocking_call, start_call

CALL_TIMEOUT = 5
FLOCK_FORMAT = "hhqqi4x"
LOCK_FUNCTIONS = pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf], ids=["flock", "fcntl"])
HOLD_LOCK = """
import fcntl, sys, time
file = open(sys.argv[1], "r+b")
getattr(fcntl, sys.argv[2])(file, fcntl.LOCK_EX)
print(flush=True)
time.sleep(300)
"""
WAIT_UNTIL_ALARM = """
import fcntl, signal, sys
signal.signal(signal.SIGALRM, lambda *_: sys.exit(42))
signal.alarm(1)
getattr(fcntl, sys.argv[2])(open(sys.argv[1], "r+b"), fcntl.LOCK_EX)
"""
INSERT_ROWS = """
import contextlib, sqlite3, sys, time
commit_count, end_time = 0, time.time() + 4
while time.time() < end_time:
    connection = sqlite3.connect(sys.argv[2], timeout=2, isolation_level=None)
    with contextlib.closing(connection), contextlib.suppress(sqlite3.OperationalError):
        connection.execute("pragma synchronous=normal")
        for _ in range(int(sys.argv[1])):
            connection.execute("insert into rows values(randomblob(1500))")
            commit_count += 1
            connection.execute("select count(*) from rows").fetchall()
            if time.time() > end_time:
                break
print(commit_count)
"""


def create_shared_file(directories, content=b""):
    (directories[0] / "file").write_bytes(content)
    return [directory / "file" for directory in directories]


def open_unbuffered(path):
    return path.open("r+b", buffering=0)


def try_lock(lock, file, operation=fcntl.LOCK_EX, *arguments):
    error_number = get_errno(lock, file, operation | fcntl.LOCK_NB, *arguments)
    assert error_number in (0, errno.EAGAIN)
    return error_number == 0


def start_holder(cluster, path, lock):
    holder = cluster.spawn(sys.executable, "-c", HOLD_LOCK, path, lock.__name__, stdout=subprocess.PIPE)
    assert call_within(30, holder.stdout.readline) == b"\n"
    return holder


def get_conflict(file, start, length):
    """Returns the type, start, length and pid that F_GETLK reports for a write lock."""
    reply = fcntl.fcntl(file, fcntl.F_GETLK, struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, 0, start, length, 0))
    lock_type, _, *fields = struct.unpack(FLOCK_FORMAT, reply)
    return lock_type, *fields


def increment_counter(path, lock, count):
    with open_unbuffered(path) as file:
        for _ in range(count):
            lock(file, fcntl.LOCK_EX)
            os.pwrite(file.fileno(), b"%08d" % (int(os.pread(file.fileno(), 8, 0)) + 1), 0)
            lock(file, fcntl.LOCK_UN)


@LOCK_FUNCTIONS
def test_shared_and_exclusive_locks(directories, lock):
    first_path, second_path = create_shared_file(directories)
    with open_unbuffered(first_path) as first, open_unbuffered(second_path) as second:
        assert try_lock(lock, first, fcntl.LOCK_SH)
        assert not try_lock(lock, second)
        assert try_lock(lock, second, fcntl.LOCK_SH)
        lock(first, fcntl.LOCK_UN)
        assert try_lock(lock, second)
        assert not try_lock(lock, first, fcntl.LOCK_SH)
        assert try_lock(fcntl.flock if lock is fcntl.lockf else fcntl.lockf, first)


@LOCK_FUNCTIONS
def test_lock_is_free_as_soon_as_close_returns(directories, lock):
    """HDF5 never unlocks, and does not wait."""
    paths = create_shared_file(directories)
    for _ in range(50):
        with paths[0].open("rb") as reader:
            assert try_lock(lock, reader, fcntl.LOCK_SH)
        with open_unbuffered(paths[1]) as writer:
            assert try_lock(lock, writer)


def test_ranges_split_and_merge(directories):
    first_path, second_path = create_shared_file(directories)
    with open_unbuffered(first_path) as first, open_unbuffered(second_path) as second:
        fcntl.lockf(first, fcntl.LOCK_EX, 100, 0)
        fcntl.lockf(first, fcntl.LOCK_EX, 0, 100)
        assert get_conflict(second, 50, 1) == (fcntl.F_WRLCK, 0, 0, 0)
        fcntl.lockf(first, fcntl.LOCK_UN, 10, 40)
        fcntl.lockf(first, fcntl.LOCK_SH, 10, 50)
        assert get_conflict(second, 40, 10)[0] == fcntl.F_UNLCK
        assert get_conflict(second, 45, 10) == (fcntl.F_RDLCK, 50, 10, 0)
        assert try_lock(fcntl.lockf, second, fcntl.LOCK_EX, 10, 40)
        assert not try_lock(fcntl.lockf, second, fcntl.LOCK_EX, 11, 40)
        first_path.open("rb").close()  # Any close ends the locks of the process.
        assert try_lock(fcntl.lockf, second)


def test_close_of_any_read_only_descriptor_ends_locks(directories):
    first_path, second_path = create_shared_file(directories)
    with first_path.open("rb") as first, open_unbuffered(second_path) as second:
        for descriptor in (os.dup(first.fileno()), os.open(first_path, os.O_RDONLY)):
            fcntl.lockf(first, fcntl.LOCK_SH)
            os.close(descriptor)
            assert get_conflict(second, 0, 0)[0] == fcntl.F_UNLCK


def test_open_file_description_lock_ends_with_last_descriptor(directories):
    first_path, second_path = create_shared_file(directories)
    with open_unbuffered(second_path) as second:
        with open_unbuffered(first_path) as first:
            fcntl.fcntl(first, fcntl.F_OFD_SETLK, struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, 0, 0, 0, 0))
            os.close(os.dup(first.fileno()))
            assert not try_lock(fcntl.lockf, second)
        assert try_lock(fcntl.lockf, second)


@LOCK_FUNCTIONS
@pytest.mark.parametrize("mount_index", [0, 1], ids=["same_mount", "other_mount"])
def test_waiter_can_be_interrupted_and_gets_lock_of_killed_holder(shared_cluster, directories, lock, mount_index):
    paths = create_shared_file(directories)
    holder = start_holder(shared_cluster, paths[0], lock)
    command = [sys.executable, "-c", WAIT_UNTIL_ALARM, paths[mount_index], lock.__name__]
    assert subprocess.run(command, timeout=30).returncode == 42
    with open_unbuffered(paths[mount_index]) as file:
        if lock is fcntl.lockf:
            assert get_conflict(file, 0, 0)[-1] == (holder.pid if mount_index == 0 else 0)
        waiter = start_blocking_call(lock, file, fcntl.LOCK_EX)
        time.sleep(0.3)
        call_within(CALL_TIMEOUT, os.unlink, paths[mount_index])
        assert not waiter.done()
        holder.kill()
        waiter.result(CALL_TIMEOUT)


def test_two_flock_upgrades_do_not_deadlock(directories):
    def upgrade_and_close(file):
        with file:
            fcntl.flock(file, fcntl.LOCK_EX)

    files = [open_unbuffered(path) for path in create_shared_file(directories)]
    for file in files:
        fcntl.flock(file, fcntl.LOCK_SH)
    call_within(CALL_TIMEOUT, map_in_parallel, upgrade_and_close, files)
    assert all(file.closed for file in files)


@pytest.mark.parametrize(("lock", "thread_count"), [(fcntl.flock, 8), (fcntl.lockf, 1)], ids=["flock", "fcntl"])
def test_counter_under_lock_loses_no_update(directories, lock, thread_count):
    paths = create_shared_file(directories, b"0" * 8)
    map_in_parallel(lambda path: increment_counter(path, lock, 200 // thread_count), paths * thread_count)
    assert int(paths[0].read_bytes()) == 400


def test_reader_under_lock_sees_growth_while_its_mount_writes(directories):
    """The kernel discards the size in a reply that races a write."""

    def rewrite_first_byte(file):
        while not is_finished.is_set():
            os.pwrite(file.fileno(), b"0", 0)

    is_finished = threading.Event()
    first_path, second_path = create_shared_file(directories, b"0")
    with open_unbuffered(first_path) as first, open_unbuffered(second_path) as second:
        writer = start_call(rewrite_first_byte, second)
        try:
            for offset in range(1, 100_000, 1000):
                content = make_content(offset, 1000)
                os.pwrite(first.fileno(), content, offset)
                os.fsync(first.fileno())
                fcntl.lockf(second, fcntl.LOCK_SH, 1000, offset)
                assert_same_bytes(os.pread(second.fileno(), 1000, offset), content)
        finally:
            is_finished.set()
            writer.result(30)


def test_shared_mapping_is_coherent_under_lock(directories):
    def increment_mapped_counter(path):
        with open_unbuffered(path) as file, mmap.mmap(file.fileno(), 8) as mapping:
            for _ in range(50):
                fcntl.flock(file, fcntl.LOCK_EX)
                mapping[:] = b"%08d" % (int(mapping[:]) + 1)
                fcntl.flock(file, fcntl.LOCK_UN)

    paths = create_shared_file(directories, b"0" * 8)
    map_in_parallel(increment_mapped_counter, paths)
    assert int(paths[0].read_bytes()) == 100


def test_mapped_counters_in_one_page_lose_no_update_under_range_locks(directories):
    def increment_mapped_counter(index):
        counter = slice(8 * index, 8 * index + 8)
        with open_unbuffered(paths[index]) as file, mmap.mmap(file.fileno(), 16) as mapping:
            assert mapping[counter] == b"0" * 8
            for _ in range(50):
                fcntl.lockf(file, fcntl.LOCK_EX, 8, counter.start)
                mapping[counter] = b"%08d" % (int(mapping[counter]) + 1)
                fcntl.lockf(file, fcntl.LOCK_UN, 8, counter.start)

    paths = create_shared_file(directories, b"0" * 16)
    map_in_parallel(increment_mapped_counter, range(2))
    assert paths[0].read_bytes() == b"00000050" * 2


@pytest.mark.parametrize("record_count", [1, 1000], ids=["sparse", "dense"])
@pytest.mark.parametrize("offset", [0, 3 * mmap.PAGESIZE], ids=["locked_page", "other_page"])
def test_mappings_made_after_range_locks_keep_both_updates(directories, record_count, offset):
    """Mount i locks byte i, and changes every second byte from `offset` + i on."""
    paths = create_shared_file(directories, b"0" * (offset + 2 * record_count))
    with open_unbuffered(paths[0]) as first, open_unbuffered(paths[1]) as second:
        files = (first, second)
        for index, file in enumerate(files):
            fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, index)
        with mmap.mmap(first.fileno(), 0) as first_mapping, mmap.mmap(second.fileno(), 0) as second_mapping:
            first_mapping[offset::2] = b"a" * record_count
            second_mapping[offset + 1 :: 2] = b"b" * record_count
            for index, file in enumerate(files):
                fcntl.lockf(file, fcntl.LOCK_UN, 1, index)
    for path in paths:
        assert_same_bytes(path.read_bytes(), b"0" * offset + b"ab" * record_count)


@pytest.mark.parametrize("is_rewritten", [False, True], ids=["filled_page", "written_page"])
def test_mapping_keeps_the_write_of_a_previous_holder(directories, is_rewritten):
    content = b"0" * mmap.PAGESIZE
    first_path, second_path = create_shared_file(directories, content)
    with open_unbuffered(first_path) as first:
        fcntl.lockf(first, fcntl.LOCK_EX, 8, 0)
        if is_rewritten:
            first.write(content)
            os.fsync(first.fileno())
        with mmap.mmap(first.fileno(), 0) as mapping:
            mapping[:8] = b"a" * 8
            with open_unbuffered(second_path) as second:
                fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 8, 8)
                os.pwrite(second.fileno(), b"b" * 8, 8)
    assert_same_bytes(second_path.read_bytes(), b"a" * 8 + b"b" * 8 + content[16:])


@pytest.mark.parametrize("change", ["write", "hole", "truncate", "mapping"])
def test_mapping_under_range_lock_can_restore_previous_bytes(directories, change):
    first_path, second_path = create_shared_file(directories, b"old" * 4)
    with open_unbuffered(first_path) as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 12, 0)
        with mmap.mmap(file.fileno(), 0) as mapping:
            assert mapping[:3] == b"old"
            if change == "write":
                os.pwrite(file.fileno(), b"new", 3)
            elif change == "hole":
                subprocess.run(["fallocate", "--punch-hole", "--offset=3", "--length=3", first_path], check=True)
            elif change == "truncate":
                file.truncate(3)
                file.truncate(12)
            else:
                mapping[3:6] = b"new"
                mapping.flush()
            assert mapping[3:6] != b"old"
            mapping[:] = b"old" * 4
    assert second_path.read_bytes() == b"old" * 4


def test_large_mapping_under_range_lock_keeps_both_updates(directories):
    """The file exceeds the memory for snapshots, and its changes would make 5 million extents."""
    size = 40 * MIB
    first_path, second_path = create_shared_file(directories, bytes(size))
    expected = bytearray(size)
    with open_unbuffered(first_path) as first, open_unbuffered(second_path) as second:
        fcntl.lockf(first, fcntl.LOCK_EX, 1, 0)
        with mmap.mmap(first.fileno(), 0) as mapping:
            assert mapping[1] == 0
            fcntl.lockf(second, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 1)
            expected[1] = os.pwrite(second.fileno(), b"\1", 1)
            fcntl.lockf(second, fcntl.LOCK_UN, 1, 1)
            mapping[::8] = expected[::8] = b"a" * (size // 8)
    assert_same_bytes(second_path.read_bytes(), bytes(expected))


def test_holder_gets_error_instead_of_waiting_for_mapping_on_other_mount(directories):
    first_path, second_path = create_shared_file(directories, b"0" * 16)
    with open_unbuffered(first_path) as first, open_unbuffered(second_path) as second:
        fcntl.lockf(second, fcntl.LOCK_SH, 1, 0)
        with mmap.mmap(first.fileno(), 16) as mapping:
            mapping[1] = 1
            fcntl.lockf(first, fcntl.LOCK_EX, 1, 1)
            with raises_errno(errno.ENOLCK):
                call_within(CALL_TIMEOUT, fcntl.lockf, second, fcntl.LOCK_EX, 1, 2)
        assert try_lock(fcntl.lockf, second, fcntl.LOCK_EX, 1, 2)


@pytest.mark.parametrize("row_count", [300, 3], ids=["long_lived", "short_lived"])
def test_sqlite_in_wal_mode_loses_no_commit(shared_cluster, directories, row_count):
    paths = create_shared_file(directories)
    with contextlib.closing(sqlite3.connect(paths[0])) as connection:
        connection.executescript("pragma journal_mode=wal; create table rows(value)")
    command = [sys.executable, "-c", INSERT_ROWS, str(row_count)]
    writers = [shared_cluster.spawn(*command, path, stdout=subprocess.PIPE) for path in paths * 2]
    commit_count = sum(int(writer.communicate()[0]) for writer in writers)
    with contextlib.closing(sqlite3.connect(paths[1])) as connection:
        assert connection.execute("select count(*) from rows").fetchone() == (commit_count,)
        assert connection.execute("pragma integrity_check").fetchone() == ("ok",)
    assert commit_count > 0


def test_sqlite_transactions_from_two_mounts(directories):
    def run_statement(path, statement, count=1):
        connection = sqlite3.connect(path, timeout=60, isolation_level=None)
        rows = [connection.execute(statement).fetchall() for _ in range(count)]
        connection.close()
        return rows[-1]

    paths = create_shared_file(directories)
    run_statement(paths[0], "create table counter as select 0 as value")
    map_in_parallel(lambda path: run_statement(path, "update counter set value = value + 1", 20), paths)
    assert run_statement(paths[1], "select value from counter") == [(40,)]


def test_locks_and_waiters_survive_restart_of_metadata_servers(cluster):
    paths = create_shared_file(cluster.mounts)
    holder = start_holder(cluster, paths[0], fcntl.flock)
    with open_unbuffered(paths[1]) as file:
        waiter = start_call(fcntl.flock, file, fcntl.LOCK_EX)
        servers = cluster.list_processes("meta")
        cluster.kill(*servers)
        map_in_parallel(cluster.start, servers)
        with open_unbuffered(paths[1]) as other:
            assert not try_lock(fcntl.flock, other)
        assert not waiter.done()
        holder.kill()
        waiter.result(30)


def test_paused_mount_loses_its_lock_and_cannot_write_under_it(cluster):
    mount = cluster.list_processes("mount")[0]
    paths = create_shared_file(cluster.mounts, b"initial")
    first = os.open(paths[0], os.O_RDWR)
    fcntl.flock(first, fcntl.LOCK_EX)
    os.write(first, b"too old")  # Is buffered only while no other mount has the file open.
    with cluster.pause(mount), open_unbuffered(paths[1]) as second:
        call_within(45, fcntl.flock, second, fcntl.LOCK_EX)
        second.write(b"current")
        fcntl.flock(second, fcntl.LOCK_UN)
    with raises_errno(errno.EIO):
        os.fsync(first)
    with raises_errno(errno.EIO):
        os.write(first, b"too late")
    os.close(first)
    with open_unbuffered(paths[0]) as file:
        call_within(CALL_TIMEOUT, fcntl.flock, file, fcntl.LOCK_EX)
        assert file.read() == b"current"


def test_non_blocking_request_ends_while_earlier_writes_cannot_be_stored(cluster):
    data_nodes = cluster.list_processes("data")
    path, other_path = (mount / "file" for mount in cluster.mounts)
    with path.open("wb", buffering=0) as file:
        with cluster.pause(*data_nodes):
            file.write(bytes(MIB))
            assert call_within(30, get_errno, fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB) == errno.ETIMEDOUT
        os.fsync(file)
        with other_path.open("rb") as other_file:
            fcntl.flock(other_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
