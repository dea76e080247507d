"""Writes of a mount whose link has just got a high latency."""

import os

import pytest

from support import partition
from support.errors import get_errno
from support.files import MIB
from support.marks import requires_root
from support.waiting import start_call

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_threads=1)]


@pytest.fixture
def cluster(stopped_cluster):
    partition.start_isolatable(stopped_cluster, "mount-0")
    (stopped_cluster.mounts[0] / "file").write_bytes(bytes(9 * MIB))  # Opens the connections.
    return stopped_cluster


def test_shared_write_succeeds_after_the_latency_has_risen(cluster):
    path, other_path = (mount / "file" for mount in cluster.mounts)
    link = partition.slow_down_link(cluster, cluster.get_process("mount-0"), delay=1)
    with path.open("r+b", buffering=0) as file, other_path.open("r+b"), link:
        error_number = get_errno(file.write, os.urandom(4 * MIB))
    assert error_number == 0


def close_files_beside_upload(cluster, content):
    """Returns the errnos of the upload, and of the closes of files that the other mount has just examined."""
    upload = start_call(get_errno, (cluster.mounts[0] / "upload").write_bytes, content)
    closes = []
    while not upload.done():
        name = f"file-{len(closes)}"
        descriptor = os.open(cluster.mounts[0] / name, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"line\n")
        get_errno(os.stat, cluster.mounts[1] / name)
        closes.append(start_call(get_errno, os.close, descriptor))
    return {call.result() for call in [upload, *closes]}


def test_close_succeeds_beside_a_stat_on_a_high_latency_link(cluster):
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), delay=0.3, bits_per_second=20e6):
        error_numbers = close_files_beside_upload(cluster, bytes(12 * MIB))
    assert error_numbers == {0}
