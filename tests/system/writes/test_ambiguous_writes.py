"""Writes at a size that the kernel has or had, which may be plain ones or have RWF_APPEND."""

import errno
import os
import time

import pytest

from support.errors import get_errno
from support.io_uring import IoUring
from support.marks import requires_root
from support.waiting import map_in_parallel, start_call
from writes.test_append_flag import open_descriptor

pytestmark = pytest.mark.xdist_group("ambiguous_writes")

ROUND_COUNT = 24
BLOCK_SIZE = 4096
FILE_POSITION = -1


@pytest.fixture
def untracing_mounts(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    return stopped_cluster.mounts


def race_with_truncating_open(path, writer, round_index):
    """Returns the descriptor of an open with O_TRUNC, which has overlapped a write."""
    opened = start_call(os.open, path, os.O_WRONLY | os.O_TRUNC)
    time.sleep(round_index % 20 * 0.0003)
    os.pwrite(writer, b"plain write", 0)
    return opened.result(30)


def append_after_races(path, uses_truncating_descriptor):
    with open_descriptor(path) as writer:
        for round_index in range(ROUND_COUNT):
            truncating = race_with_truncating_open(path, writer, round_index)
            try:
                os.pwritev(truncating if uses_truncating_descriptor else writer, [b"A"], 0, os.RWF_APPEND)
            finally:
                os.close(truncating)
            assert path.read_bytes() in (b"A", b"plain writeA")


@pytest.mark.parametrize("uses_truncating_descriptor", [False, True])
def test_append_keeps_a_write_that_raced_a_truncating_open(directory, uses_truncating_descriptor):
    append_after_races(directory / "file", uses_truncating_descriptor)


@requires_root
@pytest.mark.parametrize("uses_truncating_descriptor", [False, True])
def test_untraceable_append_keeps_a_write_that_raced_a_truncating_open(untracing_mounts, uses_truncating_descriptor):
    append_after_races(untracing_mounts[0] / "file", uses_truncating_descriptor)


@requires_root
def test_untraceable_callers_redirect_to_one_file_at_once(untracing_mounts):
    path = untracing_mounts[0] / "file"
    for _ in range(ROUND_COUNT):
        map_in_parallel(path.write_bytes, [b"aaaa", b"bbbb"])
        assert path.read_bytes() in (b"aaaa", b"bbbb")


def write_with_sendfile(descriptor, content):
    with open(os.memfd_create("source"), "w+b", buffering=0) as source:
        source.write(content)
        os.sendfile(descriptor, source.fileno(), 0, len(content))


def write_at_ring_position(descriptor, content):
    with IoUring() as ring:
        ring.write(descriptor, content, FILE_POSITION)


def overwrite_first_block(directories, write, flags, round_count=1):
    for round_index in range(round_count):
        paths = [directory / str(round_index) for directory in directories]
        with open_descriptor(paths[0], flags) as first, open_descriptor(paths[1], flags) as second:
            write(first, b"a" * BLOCK_SIZE)
            write(second, b"b" * BLOCK_SIZE)
        assert paths[0].read_bytes() == b"b" * BLOCK_SIZE


@requires_root
@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["cached", "direct"])
@pytest.mark.parametrize("write", [write_with_sendfile, write_at_ring_position])
def test_plain_write_replaces_the_first_block_of_another_mount(directories, write, flags):
    overwrite_first_block(directories, write, flags)


@requires_root
def test_untraceable_plain_write_replaces_the_first_block_of_another_mount(untracing_mounts):
    def write_with_repeat(descriptor, content):
        if (error_number := get_errno(os.write, descriptor, content)) != 0:
            assert (error_number, os.write(descriptor, content)) == (errno.ESTALE, len(content))

    overwrite_first_block(untracing_mounts, write_with_repeat, 0, round_count=20)
