"""Another mount's stat must not make the close of a running writer fail."""

import errno
import os
import subprocess
import threading
import time

import pytest

from support import partition
from support.errors import get_errno
from support.files import MIB
from support.marks import OpenBugError, check_symptom, expect_failure, requires_root
from support.waiting import start_call, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_threads=1)]

ETHERNET_MTU = 1500
LOOPBACK_MTU = 65536


@pytest.fixture
def mtu():
    return LOOPBACK_MTU


@pytest.fixture
def isolatable_cluster(stopped_cluster, mtu):
    partition.create_network_namespace(stopped_cluster)
    subprocess.run([*stopped_cluster.launcher, "ip", "link", "set", "lo", "mtu", str(mtu)], check=True)
    stopped_cluster.start_all()
    partition.restart_isolatable(stopped_cluster, stopped_cluster.get_process("mount-0"))
    return stopped_cluster


def write_lines(path, stop):
    """Returns the errno of the close."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    while not stop.wait(0.05):
        os.write(descriptor, b"line\n")
    return get_errno(os.close, descriptor)


def test_close_succeeds_while_the_leader_is_reached_through_its_followers(isolatable_cluster):
    cluster = isolatable_cluster
    for round_index in range(3):
        names = [f"file-{round_index}-{index}" for index in range(24)]
        stop = threading.Event()
        writers = [start_call(write_lines, cluster.mounts[0] / name, stop) for name in names]
        time.sleep(2)
        with partition.cut_off_from_group(cluster, cluster.find_leader()):
            stats = []
            for name in names:
                stats.append(start_call(get_errno, os.stat, cluster.mounts[1] / name))
                time.sleep(0.02)
            time.sleep(2)
        stop.set()
        assert {call.result() for call in writers + stats} == {0}


def test_close_succeeds_on_a_saturated_link(isolatable_cluster):
    cluster = isolatable_cluster
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), bits_per_second=100e6):
        for name in ("first", "second"):
            writer = start_call((cluster.mounts[0] / name).write_bytes, bytes(64 * MIB))
            wait_until(lambda name=name: name in os.listdir(cluster.mounts[1]), "the creation")
            while not writer.done():
                time.sleep(4)
                get_errno(os.stat, cluster.mounts[1] / name)
            writer.result()


@pytest.mark.parametrize("mtu", [ETHERNET_MTU, LOOPBACK_MTU])
def test_close_succeeds_beside_frequent_stats(isolatable_cluster):
    """Each write precedes the first stat of its file, so it is buffered."""
    cluster = isolatable_cluster
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), bits_per_second=10e6):
        upload = start_call((cluster.mounts[0] / "upload").write_bytes, bytes(6 * MIB))
        closes = []
        while not upload.done():
            name = f"file-{len(closes)}"
            descriptor = os.open(cluster.mounts[0] / name, os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, b"line\n")
            try:
                assert (cluster.mounts[1] / name).stat().st_size == len(b"line\n")
            finally:
                closes.append(start_call(get_errno, os.close, descriptor))
            get_errno(os.stat, cluster.mounts[1] / "upload")
        upload.result()
        assert {close.result() for close in closes} == {0}


@expect_failure("a writer whose polls a lossy leader delays by 1 s counts as paused", strict=False, raises=OpenBugError)
def test_close_succeeds_while_the_leader_loses_packets(isolatable_cluster):
    """Only the reader's packets reach the leader without loss, so that its calls are in time to miss the buffers."""
    cluster = isolatable_cluster
    names = [f"file-{index}" for index in range(40)]
    stop = threading.Event()
    writers = [start_call(write_lines, cluster.mounts[1] / name, stop) for name in names]
    wait_until(lambda: len(os.listdir(cluster.mounts[0])) == len(names), "the creations")
    match = f"meta skgid != {partition.ISOLATED_GID} tcp dport {partition.get_port(cluster.find_leader())}"
    with partition.slow_down_packets(cluster, match, delay=0.02, loss_rate=0.3):
        stats = []
        for name in names:
            stats.append(start_call(get_errno, os.stat, cluster.mounts[0] / name))
            time.sleep(0.1)
        stop.set()
        error_numbers = {call.result() for call in writers + stats}
    check_symptom(error_numbers, expected={0}, symptom={0, errno.ETIMEDOUT})
