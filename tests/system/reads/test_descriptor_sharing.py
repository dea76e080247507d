"""Calls through a descriptor that another thread or process uses at the same time."""

import concurrent.futures
import os
import subprocess
import sys
import time

import pytest

from support.files import MIB
from support.marks import reproduces_open_bug, requires_root
from support.timed_calls import CALL_TIMEOUT
from support.waiting import start_blocking_call, start_call

APPEND_DURATION = 5
RECORD_SIZE = 70000
WRITE_TIMEOUT = 5
READER_COUNT = 8
BLOCK_SIZE = 4096
# Appends a record for each input line, while a thread closes duplicates of the descriptor.
APPEND_RECORDS = f"""
import os, sys, threading
descriptor = os.open(sys.argv[1], os.O_WRONLY)
def close_duplicates():
    while True:
        os.close(os.dup(descriptor))
threading.Thread(target=close_duplicates, daemon=True).start()
for _ in sys.stdin:
    os.pwritev(descriptor, [b"r" * {RECORD_SIZE}], 0, os.RWF_APPEND)
    print(flush=True)
"""


def test_crash_of_the_mount_leaves_whole_appends(cluster):
    first_path, second_path = (mount / "file" for mount in cluster.mounts)
    first_path.touch()
    mount = cluster.list_processes("mount")[0]
    command = [sys.executable, "-c", APPEND_RECORDS, first_path]
    writer = cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    deadline = time.monotonic() + APPEND_DURATION
    while time.monotonic() < deadline:
        writer.stdin.write(b"\n")
        assert writer.stdout.readline() == b"\n"
        with cluster.pause(mount):
            if second_path.stat().st_size % RECORD_SIZE != 0:
                cluster.kill(mount)
                break
    assert second_path.stat().st_size % RECORD_SIZE == 0


@pytest.mark.parametrize("sharing", ["private", "shared"])
def test_write_does_not_wait_behind_a_blocked_read(cluster, sharing):
    cluster.create_released_file("file", MIB)
    first_path, second_path = (mount / "file" for mount in cluster.mounts)
    with first_path.open("r+b", buffering=0) as first, first_path.open("r+b", buffering=0) as second:
        with cluster.pause_archive():
            read = start_call(os.read, first.fileno(), 10)
            cluster.wait_until_restoring(second_path)
            write = start_call(os.write, (first if sharing == "shared" else second).fileno(), b"x")
            finished, _ = concurrent.futures.wait([write], WRITE_TIMEOUT)
        read.result()
        write.result()
    assert finished


@pytest.mark.parametrize("read_function", ["read", "preadv2"])
def test_seek_does_not_wait_behind_blocked_reads(cluster, read_function):
    content = cluster.create_released_file("file", MIB)
    first_path, second_path = (mount / "file" for mount in cluster.mounts)

    def read_block():
        if read_function == "read":
            return os.read(file.fileno(), BLOCK_SIZE)
        block = bytearray(BLOCK_SIZE)
        return bytes(block[: os.preadv(file.fileno(), [block], -1)])

    with first_path.open("rb", buffering=0) as file:
        with cluster.pause_archive():
            reads = [start_blocking_call(read_block) for _ in range(READER_COUNT)]
            cluster.wait_until_restoring(second_path)
            seek = start_call(os.lseek, file.fileno(), 0, os.SEEK_CUR)
            finished, _ = concurrent.futures.wait([seek], CALL_TIMEOUT)
        blocks = {read.result() for read in reads}
    assert finished
    assert seek.result() == 0
    assert blocks == {content[index * BLOCK_SIZE :][:BLOCK_SIZE] for index in range(READER_COUNT)}


def assert_seek_ends_behind_read(cluster, path):
    with path.open("rb", buffering=0) as file:
        with cluster.pause_archive():
            read = start_call(os.read, file.fileno(), 3 * MIB)
            cluster.wait_until_restoring(cluster.mounts[1] / "file")
            seek = start_call(os.lseek, file.fileno(), 0, os.SEEK_CUR)
            finished, _ = concurrent.futures.wait([seek], CALL_TIMEOUT)
        assert read.result() == path.read_bytes()[: 3 * MIB]
    assert finished


@requires_root
def test_seek_does_not_wait_behind_a_read_through_an_overlay(cluster, tmp_path):
    cluster.create_released_file("file", 4 * MIB)
    for name in ("empty", "overlay"):
        (tmp_path / name).mkdir()
    layers = f"lowerdir={cluster.mounts[0]}:{tmp_path / 'empty'}"
    subprocess.run(["mount", "-t", "overlay", "overlay", "-o", layers, tmp_path / "overlay"], check=True)
    try:
        assert_seek_ends_behind_read(cluster, tmp_path / "overlay/file")
    finally:
        subprocess.run(["umount", "--lazy", tmp_path / "overlay"], check=True)


@reproduces_open_bug("lseek waits for the restore behind a read that has copied resident bytes")
def test_seek_does_not_wait_behind_a_read_of_a_partly_released_file(cluster):
    cluster.create_released_file("file", 4 * MIB)
    with (cluster.mounts[0] / "file").open("r+b") as file:
        file.write(bytes(2 * MIB))
    assert_seek_ends_behind_read(cluster, cluster.mounts[0] / "file")
