"""Closes of a mount whose upload saturates a link of 1 Mbit/s."""

import errno
import os
import subprocess
import time

import pytest

from availability.test_high_latency_links import close_files_beside_upload
from support import partition
from support.errors import get_errno
from support.files import MIB
from support.marks import OpenBugError, check_symptom, expect_failure, requires_root

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_threads=1)]

IDLE_LINK_BUG = expect_failure(
    "a stat misses a buffer when an upload first fills the link", strict=False, raises=OpenBugError
)


@pytest.fixture
def connected_cluster(stopped_cluster):
    cluster = stopped_cluster
    partition.create_network_namespace(cluster)
    subprocess.run([*cluster.launcher, "ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster.start_all()
    partition.restart_isolatable(cluster, cluster.get_process("mount-0"))
    (cluster.mounts[0] / "file").write_bytes(bytes(9 * MIB))  # Opens the connections.
    return cluster


def test_close_outlasts_the_retransmissions_on_a_distant_link(connected_cluster):
    cluster = connected_cluster
    content = os.urandom(500_000)
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), delay=0.6, bits_per_second=1e6):
        time.sleep(2)  # The send limiter resets its window.
        (cluster.mounts[0] / "upload").write_bytes(content)
    assert (cluster.mounts[1] / "upload").read_bytes() == content


@pytest.mark.parametrize("delay", [pytest.param(0, marks=IDLE_LINK_BUG), 0.3])
def test_close_succeeds_beside_a_stat_on_a_low_bandwidth_link(connected_cluster, delay):
    cluster = connected_cluster
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), delay=delay, bits_per_second=1e6):
        time.sleep(2)  # The send limiter resets its window.
        error_numbers = close_files_beside_upload(cluster, os.urandom(500_000))
    check_symptom(error_numbers, expected={0}, symptom={0, errno.ETIMEDOUT})


@expect_failure("a paused writer on a congested link delays a stat by up to 8 s", strict=False, raises=AssertionError)
def test_paused_writer_on_a_congested_link_delays_a_stat_only_briefly(connected_cluster):
    cluster = connected_cluster
    mount = cluster.get_process("mount-0")
    with partition.slow_down_link(cluster, mount, delay=0.4, bits_per_second=1e6):
        descriptor = os.open(cluster.mounts[0] / "log", os.O_WRONLY | os.O_CREAT)
        for _ in range(3):  # Each commit samples the round trip.
            os.write(descriptor, b"line\n")
            os.fsync(descriptor)
        os.write(descriptor, b"line\n")
        with cluster.pause(mount):
            start_time = time.monotonic()
            os.stat(cluster.mounts[1] / "log")
            duration = time.monotonic() - start_time
        get_errno(os.close, descriptor)  # Reports that the stat has missed the buffer.
    assert duration < 2.5  # The guaranteed 1.1 s, the last packet's delay, and a margin.
