"""The path of an open file that is renamed during a slow write."""

import os
import time

from support.files import MIB
from support.partition import create_network_namespace, get_port, slow_down_packets
from support.waiting import start_blocking_call


def test_descriptor_follows_a_rename_during_a_write(stopped_cluster):
    cluster = stopped_cluster
    create_network_namespace(cluster)
    cluster.start_all(data_nodes=1)
    path, other_path = (mount / "output.tmp" for mount in cluster.mounts)
    link = slow_down_packets(cluster, f"tcp dport {get_port(cluster.get_process('data-0'))}", bits_per_second=25e6)
    with link, path.open("wb", buffering=0) as file, other_path.open("rb"):
        writer = start_blocking_call(file.write, b"y" * (8 * MIB))
        time.sleep(0.5)
        new_path = path.rename(path.with_name("output"))
        writer.result()
        assert os.path.relpath(os.readlink(f"/proc/self/fd/{file.fileno()}"), path.parent) == new_path.name
