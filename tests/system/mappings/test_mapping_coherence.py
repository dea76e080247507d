"""Mappings and cached pages that the mount or the shard does not track."""

import contextlib
import ctypes
import mmap
import os
import subprocess
import sys
import time

import pytest

from support.client_load import ClientLoad
from support.waiting import wait_until

PAGE_SIZE = mmap.PAGESIZE
SESSION_EXPIRY_SECONDS = 34
# docs/users/differences.md allows a mapping to show old bytes for a moment.
INVALIDATION_SECONDS = 1

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


@contextlib.contextmanager
def open_descriptor(path, flags):
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def map_first_page(descriptor):
    """Unlike mmap.mmap, this neither calls fstat nor duplicates `descriptor`."""
    address = libc.mmap(None, PAGE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    page = (ctypes.c_char * PAGE_SIZE).from_address(address)
    try:
        yield page
    finally:
        libc.munmap(page, PAGE_SIZE)


def write_and_sync(path, content, offset=0):
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        os.pwrite(descriptor, content, offset)
        os.fsync(descriptor)


@pytest.mark.parametrize("sets_mode", [False, True])
def test_page_of_a_write_only_descriptor_does_not_undo_a_write(directories, sets_mode):
    path, other_path = (directory / "file" for directory in directories)
    with open(path, "wb", buffering=0) as creator:
        creator.write(b"0" * PAGE_SIZE)
        if sets_mode:
            os.fchmod(creator.fileno(), 0o664)
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), PAGE_SIZE) as mapping:
            creator.close()
            write_and_sync(other_path, b"B", 1)
            mapping[:1] = b"A"
            mapping.flush()
    assert other_path.read_bytes()[:3] == b"AB0"


@pytest.mark.parametrize("sets_mode", [False, True])
def test_new_open_does_not_read_the_page_of_a_write_only_descriptor(directories, sets_mode):
    path, other_path = (directory / "file" for directory in directories)
    with open(path, "wb", buffering=0) as creator:
        creator.write(b"0" * PAGE_SIZE)
        write_and_sync(other_path, b"new")
        if sets_mode:
            os.fchmod(creator.fileno(), 0o664)
        with open(path, "r+b") as file:
            assert file.read(3) == b"new"


@pytest.mark.parametrize("writes_page", [False, True])
def test_mapping_of_a_written_page_follows_another_mount(directories, writes_page):
    path, other_path = (directory / "file" for directory in directories)
    path.write_bytes(b"0" * PAGE_SIZE)
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), PAGE_SIZE) as mapping:
        write_and_sync(other_path, b"1")
        with open_descriptor(other_path, os.O_WRONLY) as other_descriptor:
            if writes_page:
                file.write(b"A" * PAGE_SIZE)
            os.pwrite(other_descriptor, b"B", 0)
        time.sleep(INVALIDATION_SECONDS)
        mapped_byte = mapping[:1]
        mapping[:1] = b"A"
        mapping.flush()
    assert (mapped_byte, other_path.read_bytes()[:1]) == (b"B", b"A")


@pytest.mark.parametrize("calls_stat", [False, True])
def test_closed_store_survives_a_crash_beside_a_second_mapping(cluster, calls_stat):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    mount = cluster.list_processes("mount")[0]
    path.touch()
    os.truncate(path, PAGE_SIZE)
    with contextlib.suppress(OSError), contextlib.ExitStack() as second_user:
        with open_descriptor(path, os.O_RDWR) as descriptor, map_first_page(descriptor) as page:
            second_descriptor = second_user.enter_context(open_descriptor(path, os.O_RDWR))
            second_user.enter_context(map_first_page(second_descriptor))
            page[0] = b"A"
            if calls_stat:
                path.stat()
        cluster.kill(mount)
    assert mount.name in cluster.expected_down, "close has failed"
    assert other_path.read_bytes()[:1] == b"A"


@pytest.mark.parametrize("omits_stat", [False, True])
def test_mapping_covers_bytes_that_another_mount_has_appended(directories, omits_stat):
    path, other_path = (directory / "file" for directory in directories)
    path.write_bytes(b"0" * PAGE_SIZE)
    program = f"""
import ctypes, mmap, os
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
descriptor = os.open({str(path)!r}, os.O_RDONLY)
address = libc.mmap(None, 2 * mmap.PAGESIZE, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
assert ctypes.string_at(address, 1) == b"0"
with open({str(other_path)!r}, "ab") as file:
    file.write(b"1" * mmap.PAGESIZE)
if not {omits_stat}:
    os.fstat(descriptor)
assert ctypes.string_at(address + mmap.PAGESIZE, 1) == b"1"
"""
    subprocess.run([sys.executable, "-c", program], check=True)


def test_mapping_follows_a_write_during_an_expired_session(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    other_path.write_bytes(b"0" * PAGE_SIZE)
    with open(path, "rb") as file, mmap.mmap(file.fileno(), PAGE_SIZE, prot=mmap.PROT_READ) as mapping:
        assert mapping[:1] == b"0"
        with cluster.pause(cluster.list_processes("mount")[0]):
            time.sleep(SESSION_EXPIRY_SECONDS)
            write_and_sync(other_path, b"1")
        (cluster.mounts[0] / "proof_of_a_new_session").touch()
        time.sleep(INVALIDATION_SECONDS)
        assert mapping[:1] == b"1"


@pytest.mark.parametrize("appends", [False, True])
def test_buffered_write_does_not_survive_a_later_truncation(cluster, appends):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    mount = cluster.list_processes("mount")[0]
    with contextlib.suppress(OSError), open(path, "ab" if appends else "wb", buffering=0) as file:
        file.write(b"line of the previous run\n")
        with cluster.pause(mount):
            other_path.write_bytes(b"new\n")
    assert other_path.read_bytes() == b"new\n"


@pytest.mark.parametrize("has_many_ranges", [False, True])
def test_scattered_stores_keep_the_bytes_of_another_mount(shared_cluster, directories, has_many_ranges):
    """Consecutive floating-point values differ in only some bytes, so each element is a changed range."""
    path, other_path = (directory / "file" for directory in directories)
    element_count, write_offset, write_count = (200 if has_many_ranges else 32), 2048, 200
    path.write_bytes(bytes(PAGE_SIZE))
    program = f"""
import itertools, mmap, os, struct
mapping = mmap.mmap(os.open({str(path)!r}, os.O_RDWR), 0)
for value in itertools.count(1):
    mapping[: 8 * {element_count}] = struct.pack("d", value) * {element_count}
    mapping.flush()
"""
    with open_descriptor(other_path, os.O_RDWR | os.O_SYNC) as descriptor:
        mapper = shared_cluster.spawn(sys.executable, "-c", program)
        try:
            wait_until(lambda: os.pread(descriptor, 8, 0) != bytes(8), "the first store")
            for index in range(write_count):
                os.pwrite(descriptor, b"B", write_offset + index)
        finally:
            mapper.kill()
            mapper.wait()
    assert other_path.read_bytes()[write_offset:][:write_count] == b"B" * write_count


@pytest.mark.cluster_options(shards=1)
def test_buffered_write_is_visible_after_a_failover_with_many_clients(cluster):
    """The duration of a poll grows with the number of sessions, so the writer finds the new leader late."""
    load = ClientLoad(cluster, "churn", clients=1000, threads=1, readers=1, files_per_round=1, live_files=1)
    load.wait_for_phase("connected")
    for index in range(4):
        path, other_path = (mount / f"file-{index}" for mount in cluster.mounts)
        leader = cluster.find_leader()
        with open(path, "wb", buffering=0) as file:
            file.write(b"content")
            with cluster.pause(leader):
                assert other_path.stat().st_size == len(b"content")
        time.sleep(2)
