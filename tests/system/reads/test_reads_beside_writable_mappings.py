"""Reads into ordinary memory by a process that has a writable shared mapping of another file."""

import contextlib
import ctypes
import mmap
import os
import subprocess

import pytest

from support.aio import IOCB_CMD_PREAD, run_requests
from support.commands import SINGLE_NODE_OPTIONS
from support.files import KIB, assert_same_bytes, write_file
from support.marks import reproduces_open_bug, requires_root

pytestmark = [requires_root, pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)]


@contextlib.contextmanager
def map_another_file(cluster):
    write_file(path := cluster.mounts[0] / "mapped", 4 * KIB)
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = 1
        yield


@reproduces_open_bug("two AIO reads of one block give EFAULT in a process with a writable mapping")
def test_aio_reads_of_one_block_succeed_beside_a_mapping(cluster):
    content = write_file(path := cluster.mounts[0] / "input", 16 * KIB)
    buffers = [(ctypes.c_char * (4 * KIB)).from_buffer(mmap.mmap(-1, 4 * KIB, mmap.MAP_PRIVATE)) for _ in range(2)]
    with map_another_file(cluster), open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb") as file:
        assert run_requests(IOCB_CMD_PREAD, file.fileno(), buffers, offset=0, flags=0) == [4 * KIB] * 2
    assert [buffer.raw for buffer in buffers] == [content[: 4 * KIB]] * 2


@reproduces_open_bug("a read of a released file through an overlay gives EFAULT in a process with a writable mapping")
def test_read_through_an_overlay_succeeds_beside_a_mapping(cluster):
    lower = cluster.mounts[0] / "lower"
    upper, work, merged = (cluster.scratch_directory / name for name in ("upper", "work", "merged"))
    for directory in (lower, upper, work, merged):
        directory.mkdir()
    content = cluster.create_released_file("lower/input", 100 * KIB)
    options = f"lowerdir={lower},upperdir={upper},workdir={work},xino=on"
    subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", merged], check=True)
    try:
        with map_another_file(cluster):
            assert_same_bytes((merged / "input").read_bytes(), content)
    finally:
        subprocess.run(["umount", merged], check=True)
