"""Copies of a released file inside the kernel, by a caller outside the mount's PID namespace."""

import errno
import os
import sys
import time

import pytest

from support.errors import get_errno
from support.files import KIB, assert_same_bytes
from support.marks import expect_failure, requires_root
from support.timed_calls import CALL_TIMEOUT
from support.waiting import call_within, start_call

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, mounts=1, movers=1)]

RESTORE_SECONDS = 8
FILE_SIZE = 32 * KIB


@pytest.fixture
def cluster(stopped_cluster):
    stopped_cluster.isolates_mounts = True
    stopped_cluster.start_all()
    return stopped_cluster


def send_file(source_path, target_path):
    with source_path.open("rb") as source, target_path.open("wb") as target:
        os.sendfile(target.fileno(), source.fileno(), 0, FILE_SIZE)


def test_sendfile_waits_for_a_long_restore(cluster, tmp_path):
    content = cluster.create_released_file("file", FILE_SIZE)
    with cluster.pause(*cluster.list_processes("mover")):
        copy = start_call(send_file, cluster.mounts[0] / "file", tmp_path / "copy")
        time.sleep(RESTORE_SECONDS)
    copy.result(timeout=60)
    assert_same_bytes((tmp_path / "copy").read_bytes(), content)


def test_unlink_ends_a_waiting_sendfile(cluster, tmp_path):
    cluster.create_released_file("file", FILE_SIZE)
    path = cluster.mounts[0] / "file"
    with cluster.pause(*cluster.list_processes("mover")):
        copy = start_call(get_errno, send_file, path, tmp_path / "copy")
        time.sleep(RESTORE_SECONDS)
        call_within(CALL_TIMEOUT, path.unlink)
        assert copy.result(timeout=CALL_TIMEOUT) == errno.ESTALE


@expect_failure("a hidden caller's page fault gives SIGBUS if the restore takes over 5 s", strict=False)
def test_page_fault_waits_for_a_long_restore(cluster):
    cluster.create_released_file("file", FILE_SIZE)
    program = "import mmap, os, sys; mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)[0]"
    with cluster.pause(*cluster.list_processes("mover")):
        reader = cluster.spawn("prlimit", "--core=0", sys.executable, "-c", program, cluster.mounts[0] / "file")
        time.sleep(RESTORE_SECONDS)
    assert reader.wait(timeout=60) == 0
