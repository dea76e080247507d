"""Closes of a mount whose upload saturates a link of 1 Mbit/s."""

import os
import subprocess
import time

import pytest

from support import partition
from support.errors import get_errno
from support.files import MIB
from support.marks import requires_root
from support.waiting import start_call


@requires_root
@pytest.mark.cluster_options(shards=1, meta_threads=1)
def test_close_succeeds_beside_a_stat_on_a_low_bandwidth_link(stopped_cluster):
    cluster = stopped_cluster
    partition.create_network_namespace(cluster)
    subprocess.run([*cluster.launcher, "ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster.start_all()
    partition.restart_isolatable(cluster, cluster.get_process("mount-0"))
    (cluster.mounts[0] / "file").write_bytes(bytes(9 * MIB))  # Opens the connections.
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), delay=0.3, bits_per_second=1e6):
        time.sleep(2)  # The send limiter resets its window.
        upload = start_call(get_errno, (cluster.mounts[0] / "upload").write_bytes, os.urandom(500_000))
        closes = []
        while not upload.done():
            name = f"file-{len(closes)}"
            descriptor = os.open(cluster.mounts[0] / name, os.O_WRONLY | os.O_CREAT)
            os.write(descriptor, b"line\n")
            get_errno(os.stat, cluster.mounts[1] / name)
            closes.append(start_call(get_errno, os.close, descriptor))
        error_numbers = {call.result() for call in [upload, *closes]}
    assert error_numbers == {0}
