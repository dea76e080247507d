"""Once a change has returned, mappings on other mounts have none of its former pages, even behind dirty ones."""

import contextlib
import mmap
import os
import time

import pytest

from support.files import KIB, MIB
from support.waiting import start_blocking_call


@pytest.mark.parametrize("dirty_size", [4 * KIB, 512 * KIB])
def test_mapping_shows_a_write_that_begins_in_dirty_pages(directories, dirty_size):
    paths = [directory / "file" for directory in directories]
    paths[0].write_bytes(bytes(MIB))
    with (
        paths[1].open("r+b", buffering=0) as other_file,
        paths[0].open("r+b", buffering=0) as file,
        mmap.mmap(file.fileno(), 0) as mapping,
    ):
        end = dirty_size + 64 * KIB
        for round_index in range(10):
            mapping[end - 4 : end] = b"1000"
            mapping.flush()
            mapping[:dirty_size] = bytes([round_index + 1]) * dirty_size
            os.pwrite(other_file.fileno(), b"2999".rjust(end), 0)
            assert mapping[end - 4 : end] == b"2999"
            mapping[end - 4 : end] = b"3000"
            mapping.flush()
            assert os.pread(other_file.fileno(), 4, end - 4) == b"3000"


@pytest.mark.parametrize("offset", [0, MIB], ids=["overwrite", "extension"])
def test_slow_commit_does_not_wait_for_a_reader_that_waits_for_it(cluster, offset):
    """The read keeps its pages locked until the commit has returned. The reply's timeout for them is 5 s."""
    paths = [mount / "file" for mount in cluster.mounts]
    paths[0].write_bytes(bytes(MIB))
    data = b"x" * (64 * KIB)
    with paths[0].open("r+b", buffering=0) as file, contextlib.ExitStack() as stack:
        with cluster.pause(*cluster.list_processes("data")):
            os.pwrite(file.fileno(), data, offset)
            commit = start_blocking_call(os.fsync, file.fileno())
            other_file = stack.enter_context(paths[1].open("rb", buffering=0))
            read = start_blocking_call(os.pread, other_file.fileno(), len(data), offset)
            time.sleep(0.5)  # For the read's request to reach the shard.
        commit.result(timeout=4.5)
        with mmap.mmap(other_file.fileno(), offset + len(data), prot=mmap.PROT_READ) as mapping:
            assert mapping[offset:] == data
        assert read.result(timeout=30) == data
