"""Repairs, restores and archives of large chunks over a link with little bandwidth."""

import os

import pytest

from support.files import MIB, assert_same_bytes, write_file
from support.marks import requires_root
from support.partition import create_network_namespace, get_port, slow_down_packets
from support.waiting import call_within, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=2, mounts=1, movers=1)]

# Each transfer needs at most a third of this time on its link.
TRANSFER_TIMEOUT = 60


@pytest.fixture
def cluster(stopped_cluster):
    create_network_namespace(stopped_cluster)
    stopped_cluster.start_all()
    return stopped_cluster


def limit_bandwidth(cluster, port_field, servers, bits_per_second):
    """`port_field` is "dport" for the requests to `servers`, and "sport" for their responses."""
    ports = ", ".join(map(get_port, servers))
    return slow_down_packets(cluster, f"tcp {port_field} {{ {ports} }}", bits_per_second=bits_per_second)


def wait_until_request_ends(cluster, path):
    wait_until(lambda: cluster.get_state(path)["action"] == "none", "the request's end", TRANSFER_TIMEOUT, interval=1)


def test_wiped_data_node_is_repaired(cluster):
    file_size = 96 * MIB
    write_file(cluster.mounts[0] / "file", file_size)

    def has_all_replicas():
        return cluster.get_status()["data"]["bytes_used"] == 3 * file_size

    wait_until(has_all_replicas, "three replicas")
    wiped_node, *peers = cluster.list_processes("data")
    cluster.kill(wiped_node)
    cluster.wipe(wiped_node)
    with limit_bandwidth(cluster, "sport", peers, 50e6):
        cluster.start(wiped_node)
        wait_until(has_all_replicas, "the repair", TRANSFER_TIMEOUT, interval=1)


def test_restore_ends(cluster):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, 128 * MIB)
    with limit_bandwidth(cluster, "dport", cluster.list_processes("data"), 160e6):
        cluster.run_firn("hsm", "restore", path)
        wait_until_request_ends(cluster, path)
    assert not cluster.get_state(path)["released"]
    assert_same_bytes(path.read_bytes(), content)


def assert_archive_ends(cluster, file_size, port_field, role, bits_per_second):
    path = cluster.mounts[0] / "file"
    write_file(path, file_size)
    with limit_bandwidth(cluster, port_field, cluster.list_processes(role), bits_per_second):
        cluster.run_firn("hsm", "archive", path)
        wait_until_request_ends(cluster, path)
    assert cluster.get_state(path)["archived"]


def test_archive_ends(cluster):
    assert_archive_ends(cluster, 96 * MIB, "sport", "data", bits_per_second=50e6)


def test_archive_ends_behind_a_narrow_link_to_the_archive_nodes(cluster):
    """Each piece takes longer than the lease of its drive."""
    assert_archive_ends(cluster, 12 * MIB, "dport", "archive", bits_per_second=12e6)


def test_restore_ends_behind_a_narrow_link_from_the_archive_nodes(cluster):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, 12 * MIB)
    read_bytes = cluster.get_status()["archive"]["bytes_read"]
    with limit_bandwidth(cluster, "sport", cluster.list_processes("archive"), 6e6):
        cluster.run_firn("hsm", "restore", path)
        wait_until_request_ends(cluster, path)
    assert not cluster.get_state(path)["released"]
    assert_same_bytes(path.read_bytes(), content)
    assert cluster.get_status()["archive"]["bytes_read"] - read_bytes < 13 * MIB


def test_chunk_that_takes_longer_than_a_request_is_stored(cluster):
    path = cluster.mounts[0] / "file"
    with limit_bandwidth(cluster, "dport", cluster.list_processes("data"), 5e6):
        content = write_file(path, 4 * MIB)
    assert_same_bytes(path.read_bytes(), content)


def test_large_file_is_read(cluster):
    path = cluster.mounts[0] / "file"
    content = write_file(path, 32 * MIB)
    with path.open("rb") as file, limit_bandwidth(cluster, "sport", cluster.list_processes("data"), 25e6):
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert_same_bytes(call_within(TRANSFER_TIMEOUT, file.read), content)
