"""Effects of the signals that end a mount."""

import contextlib
import os
import subprocess
import sys

import pytest

from support.marks import requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, movers=1)]


def start_mount(cluster, mount_point):
    executable = cluster.binary_directory / "firn"
    process = cluster.spawn(executable, "mount", "--config", cluster.directory / "firn.toml", mount_point)
    wait_until(mount_point.is_mount, f"a mount on {mount_point}")
    return process


@pytest.mark.parametrize("sends_signal", [False, True])
def test_exit_of_a_detached_mount_keeps_its_successor(cluster, sends_signal):
    mount_point = cluster.scratch_directory / "mount"
    mount_point.mkdir()
    old_mount = start_mount(cluster, mount_point)
    user = cluster.spawn("sleep", "infinity", cwd=mount_point)
    subprocess.run(["umount", "--lazy", mount_point], check=True)
    start_mount(cluster, mount_point)
    (old_mount if sends_signal else user).terminate()
    assert old_mount.wait(timeout=60) == 0
    assert mount_point.is_mount()


def test_exit_of_a_covered_mount_keeps_the_covering_mount(cluster):
    mount_point = cluster.scratch_directory / "mount"
    mount_point.mkdir()
    mount = start_mount(cluster, mount_point)
    subprocess.run(["mount", "--types", "tmpfs", "tmpfs", mount_point], check=True)
    try:
        (mount_point / "file").touch()
        mount.terminate()
        assert mount.wait(timeout=60) == 0
        assert (mount_point / "file").exists()
    finally:
        for _ in range(2):
            subprocess.run(["umount", "--lazy", mount_point], check=False)


def test_exit_unmounts_the_own_mount(cluster):
    mount_point = cluster.scratch_directory / "mount"
    mount_point.mkdir()
    device = mount_point.stat().st_dev
    mount = start_mount(cluster, mount_point)
    mount.terminate()
    assert mount.wait(timeout=60) == 0
    assert mount_point.stat().st_dev == device


@contextlib.contextmanager
def hide_mount(mount_point, method):
    is_covered = method == "covered"
    command = ["mount", "--types", "tmpfs", "tmpfs"] if is_covered else ["umount", "--lazy"]
    subprocess.run([*command, mount_point], check=True)
    try:
        yield
    finally:
        if is_covered:
            subprocess.run(["umount", "--lazy", mount_point], check=True)


@pytest.fixture
def file_path(cluster):
    """A file of 3,000 bytes on an additional mount."""
    mount_point = cluster.scratch_directory / "mount"
    mount_point.mkdir()
    start_mount(cluster, mount_point)
    (cluster.mounts[0] / "file").write_bytes(b"x" * 3000)
    return mount_point / "file"


@pytest.mark.parametrize("method", ["detached", "covered"])
def test_detached_mount_reads_a_shortened_file(cluster, file_path, method):
    with file_path.open("rb", buffering=0) as reader, hide_mount(file_path.parent, method):
        os.truncate(cluster.mounts[0] / "file", 100)
        assert reader.read(2000) == b"x" * 100
        os.truncate(cluster.mounts[0] / "file", 50)
        assert reader.seek(0, os.SEEK_END) == 50


def test_detached_mount_opens_and_maps_a_shortened_file(cluster, file_path):
    """The mapping has no descriptor."""
    program = """
import ctypes, mmap, os, subprocess, sys
os.stat("file")
subprocess.run(["umount", "--lazy", os.getcwd()], check=True)
os.truncate(sys.argv[1], 100)
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t] + [ctypes.c_int] * 3 + [ctypes.c_long]
with open("file", "rb", buffering=0) as reader:
    assert reader.seek(0, os.SEEK_END) == 100
    address = libc.mmap(None, 100, mmap.PROT_READ, mmap.MAP_SHARED, reader.fileno(), 0)
os.truncate(sys.argv[1], 50)
assert ctypes.string_at(address, 100) == b"x" * 50 + bytes(50)
"""
    reader = cluster.spawn(sys.executable, "-c", program, cluster.mounts[0] / "file", cwd=file_path.parent)
    assert reader.wait(timeout=60) == 0
