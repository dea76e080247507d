"""The bytes that `write` has counted are stored once, and no others, unless `fsync` and `close` fail."""

import contextlib
import errno
import mmap
import os
import subprocess

import pytest

from support.errors import get_errno, raises_errno
from support.files import KIB, MIB, assert_same_bytes, make_content, write_file
from support.marks import requires_root
from support.waiting import map_in_parallel, wait_until

FILE_BUFFER_SIZE = 64 * MIB

pytestmark = requires_root


def set_limit(cluster, directory, limit):
    cluster.run_firn("quota", "set", "--project", directory, "--bytes", limit, cluster.mounts[0])


def open_file(path, flags=0):
    return open(os.open(path, os.O_WRONLY | os.O_CREAT | flags), "wb", buffering=0)


def write_until_error(file, content, write_size):
    """Continues after a short count, as libraries do. Returns the sum of the counts, and the errno or 0."""
    byte_count = 0
    try:
        while byte_count < len(content):
            byte_count += file.write(memoryview(content)[byte_count : byte_count + write_size])
    except OSError as error:
        return byte_count, error.errno
    return byte_count, 0


@pytest.fixture
def doomed_file(shared_cluster, directories):
    """An open file with 600 KiB in the mount's buffer, whose quota another file has taken since."""
    set_limit(shared_cluster, directories[0], MIB)
    file = open_file(directories[0] / "file")
    file.write(bytes(600 * KIB))
    write_file(directories[1] / "other", 600 * KIB)
    yield file
    with contextlib.suppress(OSError):
        file.close()


def close_in_child(_):
    subprocess.run(["true"], check=True)


def close_duplicate(file):
    with raises_errno(errno.EDQUOT):
        os.close(os.dup(file.fileno()))


def write_beyond_limit(file):
    assert write_until_error(file, b"x" * 512 * KIB, MIB)[1] == errno.EDQUOT


def write_synchronously(file):
    with raises_errno(errno.EDQUOT):
        os.pwritev(file.fileno(), [b"x"], 0, os.RWF_DSYNC)


@pytest.mark.parametrize("last_call", ["fsync", "close"])
@pytest.mark.parametrize("get_error", [close_in_child, close_duplicate, write_beyond_limit, write_synchronously])
def test_no_other_call_consumes_the_error_of_discarded_writes(doomed_file, directory, get_error, last_call):
    get_error(doomed_file)
    (directory / "other").unlink()
    assert get_errno(doomed_file.write, b"x") == errno.EDQUOT
    if last_call == "close":
        assert get_errno(doomed_file.close) == errno.EDQUOT
        return
    assert get_errno(os.fsync, doomed_file) == errno.EDQUOT
    os.pwrite(doomed_file.fileno(), b"again", 0)
    doomed_file.close()
    assert (directory / "file").read_bytes() == b"again"


def test_fsync_of_a_new_descriptor_returns_an_unreported_error(doomed_file, directory):
    close_in_child(doomed_file)
    for expected_errno in (errno.EDQUOT, 0):
        with (directory / "file").open("rb") as file:
            assert get_errno(os.fsync, file) == expected_errno
    assert get_errno(os.fsync, doomed_file) == errno.EDQUOT


@pytest.mark.parametrize("flags", [0, os.O_SYNC], ids=["buffered", "sync"])
def test_large_append_beyond_the_quota_fails_and_keeps_earlier_writes(shared_cluster, directories, flags):
    set_limit(shared_cluster, directories[0], 2560 * KIB)
    with open_file(directories[0] / "log", os.O_APPEND | flags) as file:
        file.write(b"first\n")
        assert write_until_error(file, bytes(3 * MIB), 3 * MIB) == (0, errno.EDQUOT)
        file.write(b"second\n")
    assert (directories[1] / "log").read_bytes() == b"first\nsecond\n"


def test_large_append_whose_quota_is_taken_fails_fsync(shared_cluster, directories):
    set_limit(shared_cluster, directories[0], 4 * MIB)
    with open_file(directories[0] / "log", os.O_APPEND | os.O_SYNC) as file:
        write_file(directories[1] / "other", 2 * MIB)
        byte_count, error_number = write_until_error(file, bytes(3 * MIB + 1), 4 * MIB)
        assert error_number == errno.EDQUOT
        stored_count = (directories[1] / "log").stat().st_size
        assert get_errno(os.fsync, file) == (0 if stored_count == byte_count else errno.EDQUOT)


def test_refused_write_does_not_affect_other_descriptors_and_mappings(shared_cluster, directories):
    set_limit(shared_cluster, directories[0], MIB)
    path = directories[0] / "table"
    path.write_bytes(b"." * 16 * KIB)
    with path.open("r+b") as mapped, mmap.mmap(mapped.fileno(), 0) as mapping, open_file(path) as overwriter:
        with open_file(path) as extender:
            assert get_errno(os.pwrite, extender.fileno(), b"x", 2 * MIB) == errno.EDQUOT
        os.pwrite(overwriter.fileno(), b"written", 8 * KIB)
        mapping[:6] = b"mapped"
        mapping.flush()
    content = (directories[1] / "table").read_bytes()
    assert (len(content), content[:6], content[8 * KIB :][:7]) == (16 * KIB, b"mapped", b"written")


def test_reopened_file_has_the_current_quota_limit(shared_cluster, directory):
    set_limit(shared_cluster, directory, 4 * MIB)
    (directory / "log").write_bytes(b"")
    (directory / "log").read_bytes()
    with open_file(directory / "other") as file:
        file.truncate(3 * MIB)
    with open_file(directory / "log") as file:
        assert write_until_error(file, bytes(2 * MIB), 64 * KIB) == (MIB, errno.EDQUOT)
    assert (directory / "log").stat().st_size == MIB


def test_writes_that_time_out_in_an_outage_are_not_stored(cluster):
    content = make_content("outage", FILE_BUFFER_SIZE + 16 * MIB)
    cases = [(os.O_APPEND, 4 * MIB), (os.O_APPEND, 512 * KIB), (0, MIB), (os.O_APPEND | os.O_SYNC, KIB)]
    data_nodes = cluster.list_processes("data")
    files = [open_file(cluster.mounts[0] / f"file{index}", flags) for index, (flags, _) in enumerate(cases)]
    with cluster.pause(*data_nodes):
        outcomes = map_in_parallel(lambda index: write_until_error(files[index], content, cases[index][1]), range(4))
    for index, (byte_count, error_number) in enumerate(outcomes):
        assert error_number == errno.ETIMEDOUT
        wait_until(lambda file=files[index]: get_errno(os.fsync, file) == 0, "fsync")
        files[index].close()
        assert_same_bytes((cluster.mounts[1] / f"file{index}").read_bytes(), content[:byte_count], f"file{index}")


def test_synchronous_append_with_an_unknown_outcome_fails_fsync(cluster):
    meta_nodes = cluster.list_processes("meta")
    with open_file(cluster.mounts[0] / "log", os.O_APPEND | os.O_SYNC) as file:
        file.write(b"first\n")
        with cluster.pause(*meta_nodes):
            assert get_errno(file.write, b"second\n") == errno.ETIMEDOUT
        assert get_errno(file.write, b"second\n") == errno.ETIMEDOUT
        assert get_errno(os.fsync, file) == errno.ETIMEDOUT
        file.write(b"third\n")
    assert (cluster.mounts[1] / "log").read_bytes() in (b"first\nsecond\nthird\n", b"first\nthird\n")
