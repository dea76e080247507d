"""An open with O_TRUNC that overlaps a write on the same mount, or finds the file released."""

import ctypes
import mmap
import os
import random
import time

import pytest

from support.marks import requires_root
from support.waiting import call_within, start_call

RECORD_OFFSET = 5000
RECORD = b"record"
SYS_OPENAT2 = 437
AT_FDCWD = -100


@pytest.mark.parametrize("truncation", ["ftruncate", "open"])
def test_size_is_current_after_a_truncation_beside_a_write(directory, truncation):
    path = directory / "file"
    path.touch()
    with path.open("r+b", buffering=0) as file:

        def write_record():
            time.sleep(random.uniform(0, 0.003))
            os.pwrite(file.fileno(), RECORD, RECORD_OFFSET)

        for _ in range(300):
            writer = start_call(write_record)
            with path.open("wb" if truncation == "open" else "r+b", buffering=0) as rewritten_file:
                if truncation == "ftruncate":
                    rewritten_file.truncate(0)
                rewritten_file.write(b"header")
            writer.result()
            end_offset = file.seek(0, os.SEEK_END)
            read_length = len(os.pread(file.fileno(), 2 * RECORD_OFFSET, 0))
            assert end_offset == read_length == os.fstat(file.fileno()).st_size


def test_sendfile_gets_a_write_that_raced_a_truncating_open(directories):
    """sendfile uses the kernel's size without a request. A stat on its mount would refresh that."""
    path, other_path = (directory / "file" for directory in directories)
    with path.open("w+b", buffering=0) as file, open(os.devnull, "wb") as sink:

        def count_sent_bytes():
            return os.sendfile(sink.fileno(), file.fileno(), 0, len(RECORD))

        for round_index in range(60):
            opened = start_call(os.open, path, os.O_WRONLY | os.O_TRUNC)
            time.sleep(round_index % 20 * 0.0003)
            os.pwrite(file.fileno(), RECORD, 0)
            descriptor = opened.result(30)
            try:
                assert count_sent_bytes() == other_path.stat().st_size
            finally:
                os.close(descriptor)


@pytest.mark.cluster_options(restore_on_open=True)
def test_truncating_openat2_does_not_wait_for_a_restore(cluster):
    cluster.create_released_file("file", RECORD_OFFSET)
    options = (ctypes.c_uint64 * 3)(os.O_RDWR | os.O_TRUNC)
    arguments = (AT_FDCWD, bytes(cluster.mounts[0] / "file"), options, ctypes.c_size_t(ctypes.sizeof(options)))
    with cluster.pause_archive():
        os.close(call_within(10, ctypes.CDLL(None).syscall, SYS_OPENAT2, *arguments))
    assert (cluster.mounts[1] / "file").stat().st_size == 0


@requires_root
@pytest.mark.cluster_options(no_restore_on_read=True, restore_on_open=True)
@pytest.mark.parametrize("callers", ["traceable", "untraceable"])
def test_released_file_is_rewritten_without_a_restore(stopped_cluster, callers):
    cluster = stopped_cluster
    cluster.denies_tracing = callers == "untraceable"
    cluster.start_all()
    cluster.create_released_file("file", RECORD_OFFSET)
    with (cluster.mounts[0] / "file").open("w+b", buffering=0) as file:
        file.write(RECORD)
        with mmap.mmap(file.fileno(), 0) as mapping:
            assert mapping[:] == RECORD
    assert (cluster.mounts[1] / "file").read_bytes() == RECORD
