"""Effects of the signals that end a mount."""

import os
import subprocess

import pytest

from support.marks import expect_failure, requires_root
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


@expect_failure("a detached mount gives EIO for a file that another mount has shortened", strict=False)
def test_detached_mount_reads_a_shortened_file(cluster):
    mount_point = cluster.scratch_directory / "mount"
    mount_point.mkdir()
    start_mount(cluster, mount_point)
    (cluster.mounts[0] / "file").write_bytes(b"x" * 3000)
    with (mount_point / "file").open("rb", buffering=0) as reader:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
        os.truncate(cluster.mounts[0] / "file", 100)
        assert reader.read(2000) == b"x" * 100
