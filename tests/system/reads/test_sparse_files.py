"""Holes, fallocate and O_TMPFILE."""

import concurrent.futures
import errno
import mmap
import os
import subprocess
import tempfile

import pytest

from support.errors import get_errno, raises_errno
from support.files import KIB, MIB, assert_same_bytes, make_content, write_file
from support.waiting import start_call, wait_until

BLOCK_SIZE = 512


def list_data_ranges(path):
    ranges, end = [], 0
    with path.open("rb") as file:
        while (error_number := get_errno(os.lseek, file.fileno(), end, os.SEEK_DATA)) == 0:
            start = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            ranges.append((start, end))
    assert error_number == errno.ENXIO
    return ranges


def run_fallocate(path, *arguments):
    return subprocess.run(["fallocate", *map(str, arguments), path], capture_output=True).returncode


def test_holes_are_found_and_take_no_blocks(directories, tmp_path):
    first, second = (directory / "file" for directory in directories)
    expected_ranges = [(MIB, MIB + 8 * KIB), (5 * MIB, 5 * MIB + 4 * KIB)]
    with first.open("wb", buffering=0) as file:
        file.truncate(8 * MIB)
        assert first.stat().st_blocks == 0
        for offset in (MIB, MIB + 4 * KIB, 5 * MIB):
            os.pwrite(file.fileno(), make_content(offset, 4 * KIB), offset)
        assert first.stat().st_blocks > 0
        assert list_data_ranges(first) == expected_ranges
    assert list_data_ranges(second) == expected_ranges
    assert second.stat().st_blocks == 12 * KIB // BLOCK_SIZE
    subprocess.run(["cp", second, tmp_path / "copy"], check=True)
    assert_same_bytes((tmp_path / "copy").read_bytes(), first.read_bytes())


SPARSE_LAYOUTS = {
    "only_holes": (MIB, []),
    "terabyte": (1 << 40, [(0, 5), (1 << 39, (1 << 39) + 5)]),
    "across_chunks": (64 * MIB, [(KIB, 3 * MIB), (9 * MIB + 1, 19 * MIB), (60 * MIB, 64 * MIB)]),
    "many_ranges": (5000 * MIB, [(index * MIB, index * MIB + 1000) for index in range(5000)]),
}


def write_ranges(path, size, ranges):
    with path.open("wb", buffering=0) as file:
        file.truncate(size)
        for start, end in ranges:
            os.pwrite(file.fileno(), make_content(start, end - start), start)


def assert_ranges_hold_their_content(path, ranges):
    with path.open("rb", buffering=0) as file:
        for start, end in ranges:
            assert_same_bytes(os.pread(file.fileno(), end - start, start), make_content(start, end - start))


@pytest.mark.cluster_options(archive_quiet_time="300ms")
def test_archive_omits_holes_and_a_restore_keeps_them(cluster):
    first, second = cluster.mounts
    for name, (size, ranges) in SPARSE_LAYOUTS.items():
        write_ranges(first / name, size, ranges)
    wait_until(lambda: cluster.get_state(first / "terabyte")["archived"], "the archive by policy")
    cluster.archive_and_release(first)
    # The policy may have archived a file between two commits of its writer.
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the purge of superseded copies")
    data_size = sum(end - start for _, ranges in SPARSE_LAYOUTS.values() for start, end in ranges)
    assert cluster.get_status()["archive"]["bytes_stored"] < 2 * (data_size + MIB)

    # The second node rebuilds its copies, and then is the only one to read from.
    nodes = cluster.list_processes("archive")
    cluster.kill(nodes[1])
    cluster.wipe(nodes[1])
    cluster.start(nodes[1])
    cluster.assert_fsck_passes()
    cluster.kill(nodes[0])
    cluster.run_firn("hsm", "restore", "-r", "--wait", first)
    for name, (size, ranges) in SPARSE_LAYOUTS.items():
        assert ((second / name).stat().st_size, list_data_ranges(second / name)) == (size, ranges)
        assert_ranges_hold_their_content(second / name, ranges)
    cluster.start(nodes[0])
    cluster.assert_fsck_passes()


def test_released_sparse_file_takes_writes_and_truncation(shared_cluster, directories):
    first, second = (directory / "file" for directory in directories)
    write_ranges(first, *SPARSE_LAYOUTS["across_chunks"])
    expected = bytearray(first.read_bytes()[: 10 * MIB])
    shared_cluster.archive_and_release(first)
    with first.open("r+b", buffering=0) as file:
        file.truncate(10 * MIB)
        os.pwrite(file.fileno(), b"overlay", 3 * MIB - 3)
    expected[3 * MIB - 3 : 3 * MIB + 4] = b"overlay"
    assert_same_bytes(second.read_bytes(), bytes(expected))
    assert list_data_ranges(second) == [(KIB, 3 * MIB + 4), (9 * MIB + 1, 10 * MIB)]


def test_holes_are_found_across_layout_windows(directory):
    expected_ranges = [(index * MIB, index * MIB + 1) for index in range(5000)]
    with (directory / "file").open("wb", buffering=0) as file:
        for start, _ in expected_ranges:
            os.pwrite(file.fileno(), b"x", start)
    assert list_data_ranges(directory / "file") == expected_ranges


def test_dirty_mapped_page_is_data(directory):
    with (directory / "file").open("w+b") as file:
        file.truncate(MIB)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[8 * KIB] = 1
            assert os.lseek(file.fileno(), 0, os.SEEK_DATA) == 8 * KIB


def test_stub_has_no_holes(shared_cluster, directory):
    path = directory / "file"
    path.write_bytes(b"content")
    os.truncate(path, MIB)
    shared_cluster.archive_and_release(path)
    assert path.stat().st_blocks == 1
    assert list_data_ranges(path) == [(0, MIB)]
    os.truncate(path, 2 * MIB)
    assert list_data_ranges(path) == [(0, MIB)]
    assert shared_cluster.get_state(path)["released"]
    assert_same_bytes(path.read_bytes(), b"content".ljust(2 * MIB, b"\0"))


@pytest.mark.parametrize(
    ("holes", "stays_released"),
    [([(5, 100), (50, 5000), (MIB - 9, 99)], True), ([(KIB, 9), (500, MIB), (0, 500)], False)],
    ids=["parts", "whole_file"],
)
def test_holes_are_punched_in_released_file(shared_cluster, directories, holes, stays_released):
    first, second = (directory / "file" for directory in directories)
    expected = bytearray(write_file(first, MIB))
    shared_cluster.archive_and_release(first)
    for offset, length in holes:
        assert run_fallocate(first, "--punch-hole", "--offset", offset, "--length", length) == 0
        expected[offset : offset + length] = bytes(min(length, MIB - offset))
    assert shared_cluster.get_state(first)["released"] == stays_released
    shared_cluster.assert_fsck_passes()
    assert_same_bytes(second.read_bytes(), bytes(expected))
    assert list_data_ranges(second) == ([(0, 5), (5050, MIB - 9)] if stays_released else [])
    shared_cluster.archive_and_release(second)
    assert_same_bytes(first.read_bytes(), bytes(expected))


def test_fallocate_gives_same_content_as_local_disk(directories, tmp_path):
    for path in (tmp_path / "file", directories[0] / "file"):
        write_file(path, MIB)
        assert run_fallocate(path, "--length", KIB) == 0
        assert run_fallocate(path, "--length", 2 * MIB) == 0
        assert run_fallocate(path, "--keep-size", "--length", 4 * MIB) == 0
        assert run_fallocate(path, "--punch-hole", "--offset", 1000, "--length", 100_000) == 0
        assert run_fallocate(path, "--zero-range", "--offset", MIB - 7, "--length", 2 * MIB) == 0
    for directory in directories:
        assert_same_bytes((directory / "file").read_bytes(), (tmp_path / "file").read_bytes())
    assert list_data_ranges(directories[1] / "file") == [(0, 1000), (101_000, MIB - 7)]
    with (directories[0] / "file").open("r+b") as file, raises_errno(errno.ENOSPC):
        os.posix_fallocate(file.fileno(), 0, 1 << 49)


def test_tmpfile_is_refused_so_that_libraries_fall_back(directory):
    with raises_errno(errno.EOPNOTSUPP):
        os.open(directory, os.O_TMPFILE | os.O_RDWR)
    with tempfile.TemporaryFile(dir=directory) as file:
        file.write(b"content")
        file.seek(0)
        assert file.read() == b"content"
    assert os.listdir(directory) == []


def test_allocation_waits_out_a_pause_of_all_data_nodes(cluster):
    with (cluster.mounts[0] / "file").open("wb") as file:
        with cluster.pause(*cluster.list_processes("data")):
            allocation = start_call(os.posix_fallocate, file.fileno(), 0, MIB)
            concurrent.futures.wait([allocation], timeout=2)
        allocation.result(timeout=30)
        assert os.fstat(file.fileno()).st_size == MIB
