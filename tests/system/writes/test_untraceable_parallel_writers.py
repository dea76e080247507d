"""Opens for writing by untraceable callers, while large writes keep the file locked for over 30 s."""

import os
import time

import pytest

from availability.test_narrow_links import limit_bandwidth
from support.errors import get_errno
from support.files import MIB
from support.marks import expect_failure, requires_root
from support.partition import create_network_namespace
from support.timed_calls import CALL_TIMEOUT
from support.waiting import start_call

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1)]

WRITER_COUNT = 4
WRITE_SIZE = 32 * MIB


def write_block(path, rank):
    time.sleep(0.5 if rank else 0)
    descriptor = os.open(path, os.O_WRONLY)
    try:
        return os.pwrite(descriptor, b"x" * WRITE_SIZE, rank * WRITE_SIZE)
    finally:
        os.close(descriptor)


@pytest.fixture
def writers(stopped_cluster):
    stopped_cluster.denies_tracing = True
    create_network_namespace(stopped_cluster)
    stopped_cluster.start_all()
    with limit_bandwidth(stopped_cluster, "dport", stopped_cluster.list_processes("data"), 48e6):
        path = stopped_cluster.mounts[0] / "file"
        with path.open("wb") as file:
            file.truncate(2 * WRITER_COUNT * WRITE_SIZE)
        yield [start_call(write_block, path, rank) for rank in range(WRITER_COUNT)]


@expect_failure("large writes of untraceable callers that queue for over 13 s are sometimes short", strict=False)
def test_plain_opens_leave_large_writes_complete(writers):
    assert [writer.result() for writer in writers] == [WRITE_SIZE] * WRITER_COUNT


def test_truncating_open_ends_behind_large_writes(stopped_cluster, writers):
    time.sleep(1)
    start_time = time.monotonic()
    get_errno(lambda: os.close(os.open(stopped_cluster.mounts[0] / "file", os.O_WRONLY | os.O_TRUNC)))
    duration = time.monotonic() - start_time
    for writer in writers:
        writer.exception()
    assert duration < CALL_TIMEOUT
