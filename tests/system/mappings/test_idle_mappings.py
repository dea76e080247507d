"""The dirty pages of a mount that sends no request, while its shard fails over."""

import os
import subprocess
import sys
import time

import pytest

from support.client_load import ClientLoad
from support.files import KIB
from support.waiting import start_call

STORE_AND_SYNC_LATER = """
import mmap, sys
file = open(sys.argv[1], "r+b", buffering=0)
mapping = mmap.mmap(file.fileno(), 0)
mapping[:4] = b"aaaa"
print(flush=True)
input()
mapping.flush()
"""


@pytest.mark.cluster_options(shards=1, meta_threads=1, mounts=4)
@pytest.mark.parametrize("client_count", [1, 1300])
def test_stores_survive_a_paused_leader(cluster, client_count):
    """Many sessions make the polls longer, so an idle mount notices a paused leader later."""
    load = ClientLoad(cluster, "churn", clients=client_count, threads=1, readers=1, files_per_round=1, live_files=1)
    load.wait_for_phase("connected")
    other_mount, *mounts = cluster.mounts
    mappers = []
    for index, mount in enumerate(mounts):
        (mount / f"file-{index}").write_bytes(b"." * 64 * KIB)
        command = [sys.executable, "-c", STORE_AND_SYNC_LATER, mount / f"file-{index}"]
        mappers.append(cluster.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert mappers[-1].stdout.readline() == b"\n"
        time.sleep(1.6)  # Staggers the polls of the mounts.
    time.sleep(10)
    paths = [other_mount / f"file-{index}" for index in range(len(mounts))]
    with cluster.pause(cluster.find_leader()):
        for path in paths:
            with path.open("r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"bbbb", 2 * KIB)
    for mapper in mappers:
        mapper.communicate(b"\n")
    assert [path.read_bytes()[:4] for path in paths] == [b"aaaa"] * len(paths)
    assert [mapper.returncode for mapper in mappers] == [0] * len(paths)


@pytest.mark.cluster_options(shards=1, meta_threads=1, mounts=4)
def test_write_of_an_idle_writer_is_visible_beside_a_paused_leader(cluster):
    load = ClientLoad(cluster, "churn", clients=1300, threads=1, readers=1, files_per_round=1, live_files=1)
    load.wait_for_phase("connected")
    other_mount, *mounts = cluster.mounts
    descriptors = []
    for index, mount in enumerate(mounts):
        descriptors.append(os.open(mount / f"file-{index}", os.O_WRONLY | os.O_CREAT))
        os.write(descriptors[-1], b"a")
        os.fsync(descriptors[-1])
        time.sleep(1.6)  # Staggers the polls of the mounts.
    time.sleep(5.5)

    def write_and_get_size(index):
        path = other_mount / f"file-{index}"
        assert path.read_bytes() == b"a"  # Waits for the new leader.
        os.write(descriptors[index], b"b")
        size = path.stat().st_size
        assert path.read_bytes() == b"ab"
        os.close(descriptors[index])
        return size

    with cluster.pause(cluster.find_leader()):
        calls = [start_call(write_and_get_size, index) for index in range(len(mounts))]
        assert [call.result() for call in calls] == [2] * len(mounts)
