"""Another file system's direct read into a shared mapping, whose pages the kernel drops while the read is pending."""

import contextlib
import errno
import mmap
import os
import subprocess

import pytest

from support.errors import get_errno
from support.files import KIB, MIB
from support.marks import KERNEL_VERSION, reproduces_open_bug, requires_root
from support.waiting import start_call

pytestmark = [
    requires_root,
    pytest.mark.skipif(KERNEL_VERSION < (6, 16), reason="a page can be dropped before its writeback"),
    pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, movers=1, shards=1),
]

READ_SIZE = 64 * KIB


def read_device_into_mapping(cluster, use_file):
    """Calls `use_file` during the read. Returns whether the data is stored, and the errno of msync.

    The device's backing file is released, so its read stays pending while the buffer is pinned.
    """
    content = cluster.create_released_file("image", MIB)
    paths = [mount / "output" for mount in cluster.mounts]
    with contextlib.ExitStack() as stack:
        output = stack.enter_context(paths[0].open("w+b", buffering=0))
        output.truncate(4 * MIB)
        mapping = stack.enter_context(mmap.mmap(output.fileno(), READ_SIZE))
        with cluster.pause_archive():
            command = ["losetup", "--find", "--show", "--read-only", cluster.mounts[1] / "image"]
            device = subprocess.check_output(command, text=True).strip()
            stack.callback(subprocess.run, ["losetup", "--detach", device], check=True)
            source = stack.enter_context(open(os.open(device, os.O_RDONLY | os.O_DIRECT), "rb"))
            read = start_call(os.preadv, source.fileno(), [mapping], 0)
            cluster.wait_until_restoring(cluster.mounts[1] / "image")
            use_file(output.fileno(), paths)
        assert read.result(timeout=60) == READ_SIZE
        error_number = get_errno(mapping.flush)
    return paths[1].read_bytes()[:READ_SIZE] == content[:READ_SIZE], error_number


def write_on_other_mount(output, paths):
    with paths[1].open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"x", 3 * MIB)
    os.fstat(output)


def shorten_file(output, _paths):
    os.ftruncate(output, 2 * MIB)


def reopen_file(_output, paths):
    paths[0].open("rb").close()


@pytest.mark.parametrize("use_file", [write_on_other_mount, shorten_file, reopen_file])
def test_direct_read_of_a_block_device_is_stored_or_fails_msync(cluster, use_file):
    assert read_device_into_mapping(cluster, use_file) in [(True, 0), (False, errno.EIO)]


def test_direct_read_of_a_block_device_survives_an_fsync(cluster):
    assert read_device_into_mapping(cluster, lambda output, _: os.fsync(output)) == (True, 0)


@reproduces_open_bug("a takeover ends the monitoring of dropped pages, so a direct read into them is lost silently")
def test_lost_direct_read_fails_msync_after_a_takeover(cluster):
    def write_and_take_over(output, paths):
        write_on_other_mount(output, paths)
        cluster.run_firn("mount", "--reload", cluster.mounts[0])

    assert read_device_into_mapping(cluster, write_and_take_over) in [(True, 0), (False, errno.EIO)]
