"""Stores into a mapping survive an `ftruncate` during an outage, also if another mount has the file open."""

import mmap
import os
import time

import pytest

from support.errors import get_errno
from support.files import KIB, MIB
from support.waiting import start_blocking_call

FILE_SIZE = 4 * MIB
OFFSETS = range(0, FILE_SIZE, 64 * KIB)
OUTAGE_SECONDS = 24  # A writeback times out after 20 s.

pytestmark = pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=2, movers=1)


@pytest.mark.parametrize("record", [pytest.param(b"a" * 1000, id="dense"), pytest.param(b"a\0" * 500, id="scattered")])
def test_dirty_pages_survive_a_resize_during_an_outage(cluster, record):
    paths = [mount / "file" for mount in cluster.mounts]
    data_node = cluster.get_process("data-0")  # A subprocess's close would write back the dirty pages.
    descriptor = os.open(paths[0], os.O_CREAT | os.O_RDWR)
    try:
        os.ftruncate(descriptor, FILE_SIZE)
        with paths[1].open("r+b"), mmap.mmap(descriptor, 0) as mapping:
            for offset in OFFSETS:
                mapping[offset : offset + len(record)] = record
            with cluster.pause(data_node):
                truncation = start_blocking_call(get_errno, os.ftruncate, descriptor, FILE_SIZE + MIB)
                time.sleep(OUTAGE_SECONDS)
            truncation.result(timeout=60)
            time.sleep(3)
            get_errno(mapping.flush)  # It may report the timeout.
            mapping.flush()
    finally:
        get_errno(os.close, descriptor)
    assert paths[1].read_bytes().count(record) == len(OFFSETS)
