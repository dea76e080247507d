"""Callers outside the mount's PID namespace that seek to the end of one released file before they read it."""

import concurrent.futures
import os
import time

import pytest

from support.files import KIB
from support.marks import requires_root
from support.timed_calls import CALL_TIMEOUT
from support.waiting import start_call

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=1, movers=1)]

# An open waits up to 5 s for the restore.
OPEN_SECONDS = 6


@pytest.fixture
def cluster(stopped_cluster):
    stopped_cluster.isolates_mounts = True
    stopped_cluster.start_all()
    return stopped_cluster


def seek_and_read(path):
    with path.open("rb", buffering=0) as file:
        return os.pread(file.fileno(), file.seek(0, os.SEEK_END), 0)


def test_reads_wait_for_the_restore_beside_seeks(cluster):
    content = cluster.create_released_file("file", 32 * KIB)
    with cluster.pause(*cluster.list_processes("mover")):
        reads = [start_call(seek_and_read, cluster.mounts[0] / "file") for _ in range(4)]
        time.sleep(OPEN_SECONDS + 6)
    assert [read.exception(timeout=60) for read in reads] == [None] * len(reads)
    assert all(read.result() == content for read in reads)


def test_rename_does_not_wait_for_the_restore_behind_seeks(cluster):
    cluster.create_released_file("file", 32 * KIB)
    path = cluster.mounts[0] / "file"
    with cluster.pause(*cluster.list_processes("mover")):
        reads = [start_call(seek_and_read, path) for _ in range(24)]
        time.sleep(OPEN_SECONDS)
        rename = start_call(path.rename, path.with_name("renamed"))
        has_returned = bool(concurrent.futures.wait([rename], CALL_TIMEOUT).done)
    assert not concurrent.futures.wait([*reads, rename], 60).not_done
    assert has_returned, f"rename did not return within {CALL_TIMEOUT} s"
    assert rename.exception() is None
