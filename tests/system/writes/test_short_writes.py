"""The count that a large write returns while another call waits for its file."""

import os
import time

import pytest

from support.files import MIB
from support.partition import create_network_namespace, get_port, slow_down_packets
from support.waiting import start_blocking_call


@pytest.mark.parametrize("changes_mode", [False, True])
def test_large_write_is_complete_on_a_healthy_cluster(stopped_cluster, changes_mode):
    cluster = stopped_cluster
    create_network_namespace(cluster)
    cluster.start_all(data_nodes=1)
    path, other_path = (mount / "checkpoint" for mount in cluster.mounts)
    block = b"y" * (24 * MIB)
    link = slow_down_packets(cluster, f"tcp dport {get_port(cluster.get_process('data-0'))}", bits_per_second=25e6)
    with link, path.open("wb", buffering=0) as file, other_path.open("rb"):
        writer = start_blocking_call(file.write, block)
        time.sleep(0.5)
        if changes_mode:
            os.chmod(path, 0o640)
        assert writer.result() == len(block)
