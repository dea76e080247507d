"""The log mixes direct and buffered writes in one file, so only a real file system shows what a power cut leaves."""

import contextlib
import fcntl
import itertools
import os
import re
import shutil
import struct
import subprocess

import pytest

from support.files import KIB, MIB, make_content
from support.marks import requires_root
from support.waiting import start_call, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
WRITER_COUNT = 12
# Several of the largest in one write exceed the buffer for direct writes.
VALUE_SIZES = [1, 100, 60 * KIB, 3000, 60 * KIB, 4096]

pytestmark = [
    requires_root,
    pytest.mark.skipif(not shutil.which("mkfs.ext4"), reason="needs mkfs.ext4"),
    pytest.mark.skipif(not os.path.exists("/dev/loop-control"), reason="needs loop devices"),
    pytest.mark.cluster_options(shards=2, mounts=1, data_nodes=1, archive_nodes=1, movers=0),
]


@contextlib.contextmanager
def mount_image(image, directory):
    subprocess.run(["mount", "--options", "loop,commit=600,noinit_itable", image, directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def cut_power(directory):
    """The file system at `directory` drops its dirty pages and its uncommitted journal."""
    assert directory.is_mount()
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def make_value(path):
    return make_content(path.name, VALUE_SIZES[int(path.name) % len(VALUE_SIZES)])


def write_until_failure(directory, acknowledged_paths):
    with contextlib.suppress(OSError):
        for index in itertools.count():
            path = directory / str(index)
            os.mknod(path)
            os.setxattr(path, "user.value", make_value(path))
            acknowledged_paths.append(path)


def write_and_kill(cluster, name, acknowledged_paths):
    expected_count = len(acknowledged_paths) + 300
    directories = [cluster.mounts[0] / f"{name}-{index}" for index in range(WRITER_COUNT)]
    for directory in directories:
        directory.mkdir()
    writers = [start_call(write_until_failure, directory, acknowledged_paths) for directory in directories]
    wait_until(lambda: len(acknowledged_paths) >= expected_count, "the writes", timeout=60)
    cluster.kill_all()
    for writer in writers:
        writer.result(timeout=60)


@pytest.mark.timeout(240)
def test_acknowledged_changes_survive_power_cuts(cluster):
    cluster.stop_all()
    config_path = cluster.directory / "firn.toml"
    config_path.write_text(re.sub("wal_segment_size = .*", 'wal_segment_size = "1MiB"', config_path.read_text()))
    data_directory = cluster.directory / "data"
    shutil.rmtree(data_directory)
    data_directory.mkdir()
    image = cluster.scratch_directory / "image"
    image.touch()
    os.truncate(image, 2048 * MIB)
    subprocess.run(["mkfs.ext4", "-q", "-J", "size=16", "-N", "4096", image], check=True)

    acknowledged_paths = []
    for name in ("first", "second"):
        with mount_image(image, data_directory):
            cluster.start_all()
            write_and_kill(cluster, name, acknowledged_paths)
            cut_power(data_directory)
            cluster.stop_all()
    with mount_image(image, data_directory):
        cluster.start_all()
        assert [path for path in acknowledged_paths if os.getxattr(path, "user.value") != make_value(path)] == []
        assert not any("corrupt bytes" in log or "differs from" in log for log in cluster.read_logs().values())
        cluster.stop_all()
