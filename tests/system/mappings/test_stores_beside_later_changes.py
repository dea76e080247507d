"""A dirty page neither undoes a later change nor loses a later store without an error."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os

import pytest

from support.errors import get_errno

SIZE = 2 * mmap.PAGESIZE
PUNCH_HOLE, ZERO_RANGE = 0x03, 0x11  # Both with FALLOC_FL_KEEP_SIZE.

libc = ctypes.CDLL(None)
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


@contextlib.contextmanager
def map_beside_writer(paths, content):
    """Yields the descriptor of the second path, and a mapping of the first whose pages are filled."""
    paths[0].write_bytes(content)
    with contextlib.ExitStack() as stack:
        other_file = stack.enter_context(paths[1].open("r+b", buffering=0))
        descriptor = os.open(paths[0], os.O_RDWR)
        stack.callback(get_errno, os.close, descriptor)
        mapping = stack.enter_context(mmap.mmap(descriptor, len(content)))
        assert mapping[:] == content
        yield other_file.fileno(), mapping


def punch_hole(descriptor):
    assert libc.fallocate(descriptor, PUNCH_HOLE, 0, 4) == 0


def truncate_and_extend(descriptor):
    os.ftruncate(descriptor, 0)
    os.ftruncate(descriptor, SIZE)


CHANGES = {
    "write": (lambda descriptor: os.pwrite(descriptor, b"BBBB", 0), b"BBBBAAAA"),
    "write_of_the_former_bytes": (lambda descriptor: os.pwrite(descriptor, bytes(4), 0), b"\0\0\0\0AAAA"),
    "hole": (punch_hole, b"\0\0\0\0AAAA"),
    "truncation": (truncate_and_extend, bytes(8)),
}


@pytest.mark.parametrize("change_name", CHANGES)
def test_store_does_not_replace_a_later_change_of_another_mount(directories, change_name):
    """A mount that the machine's load has made slow also gives ESTALE."""
    change_file, expected_bytes = CHANGES[change_name]
    paths = [directory / "file" for directory in directories]
    with map_beside_writer(paths, bytes(SIZE)) as (other_descriptor, mapping):
        mapping[:8] = b"AAAAAAAA"
        change_file(other_descriptor)
        os.fsync(other_descriptor)
        assert get_errno(mapping.flush) in (0, errno.ESTALE)
    assert [path.read_bytes()[:8] for path in paths] == [expected_bytes] * 2


def test_store_fails_beside_a_synced_store_of_another_mount(directories):
    paths = [directory / "file" for directory in directories]
    with map_beside_writer(paths, bytes(SIZE)) as (other_descriptor, mapping):
        mapping[:4] = b"AAAA"
        with mmap.mmap(other_descriptor, SIZE) as other_mapping:
            other_mapping[:2] = b"BB"
            other_mapping.flush()
        assert get_errno(mapping.flush) == errno.ESTALE
    assert [path.read_bytes()[:4] for path in paths] == [b"BBAA"] * 2


@pytest.mark.parametrize("stored_bytes", [b"3000", b"1000"], ids=["partly_outdated", "outdated"])
def test_store_on_a_paused_mount_is_kept_or_fails(cluster, stored_bytes):
    paths = [mount / "file" for mount in cluster.mounts]
    with map_beside_writer(paths, b"1000".ljust(SIZE)) as (other_descriptor, mapping):
        mapping[8] = ord("A")  # The page is writable, so the next store sends no request.
        with cluster.pause(cluster.get_process("mount-0")):
            os.pwrite(other_descriptor, b"2999", 0)
            os.fsync(other_descriptor)
            mapping[:4] = stored_bytes
        assert get_errno(mapping.flush) == errno.ESTALE
    assert paths[1].read_bytes()[:9] == b"2999    A"


@pytest.mark.cluster_options(shards=1)
def test_store_on_a_paused_mount_keeps_later_zeros_after_a_failover(cluster):
    """The new leader cannot list the write, and the content does not show it."""
    paths = [mount / "file" for mount in cluster.mounts]
    leader, mount = cluster.find_leader(), cluster.get_process("mount-0")  # A subprocess's close would write the page.
    with map_beside_writer(paths, bytes(SIZE)) as (other_descriptor, mapping):
        mapping[:4] = b"AAAA"
        with cluster.pause(mount):
            os.pwrite(other_descriptor, bytes(4), 0)
            with cluster.pause(leader):
                os.pwrite(other_descriptor, b"B", SIZE - 1)
        assert get_errno(mapping.flush) == errno.ESTALE
    assert paths[1].read_bytes() == bytes(SIZE - 1) + b"B"


@pytest.mark.parametrize("mode", [PUNCH_HOLE, ZERO_RANGE], ids=["punch_hole", "zero_range"])
def test_store_refills_a_hole_from_before_the_mappable_open(directories, mode):
    paths = [directory / "file" for directory in directories]
    content = b"x" * SIZE
    with paths[0].open("wb", buffering=0) as writer, paths[0].open("rb"):
        fcntl.lockf(writer, fcntl.LOCK_EX, SIZE, 0)
        writer.write(content)
        assert libc.fallocate(writer.fileno(), mode, 100, 1000) == 0
        with paths[0].open("r+b") as file, mmap.mmap(file.fileno(), SIZE) as mapping:
            mapping[:] = content
            mapping.flush()
    assert paths[1].read_bytes() == content
