"""The drain of a node that keeps the copies of a history which an operator has given up."""

import time

import pytest

from support.archive_nodes import add_archive_node, run_node_command
from support.files import KIB, assert_same_bytes, write_file
from support.marks import requires_root
from support.recovery import accept_metadata_disks, save_metadata_disks
from support.waiting import wait_until

# A drain with nothing to move takes 4 s.
DRAIN_DURATION = 8
# With the election, this stays below the 5 s after which a silent node counts as dead.
HEARTBEAT_DELAY = 3
LIVENESS_TIMEOUT = 5

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1, purge_delay="1h")]


def test_drain_waits_for_the_quarantine_across_a_change_of_the_map_leader(cluster):
    write_file(cluster.mounts[0] / "earlier", KIB)
    snapshot = save_metadata_disks(cluster, "old")
    content = cluster.create_released_file("later", 100 * KIB)
    right_disks = save_metadata_disks(cluster, "right")
    accept_metadata_disks(cluster, snapshot)
    nodes = cluster.list_processes("archive")
    wait_until(lambda: cluster.get_status()["archive"]["quarantined_copies"] == len(nodes), "the quarantine")
    for _ in nodes:
        add_archive_node(cluster)
    for node in nodes:
        run_node_command(cluster, "drain", node.name)
    time.sleep(DRAIN_DURATION)
    servers = cluster.list_processes("meta")

    cluster.kill(*servers)
    with cluster.pause(*nodes):
        for server in servers:
            cluster.start(server)
        time.sleep(HEARTBEAT_DELAY)
    time.sleep(HEARTBEAT_DELAY)

    for node in nodes:
        if run_node_command(cluster, "remove", node.name, check=False).returncode == 0:
            cluster.kill(node)
    accept_metadata_disks(cluster, right_disks)
    assert_same_bytes((cluster.mounts[0] / "later").read_bytes(), content)


@pytest.mark.parametrize(("role", "field"), [("data", "quarantined_chunks"), ("archive", "quarantined_copies")])
def test_drain_waits_for_the_quarantine_of_a_node_that_falls_silent(cluster, role, field):
    write_file(cluster.mounts[0] / "earlier", KIB)
    snapshot = save_metadata_disks(cluster, "old")
    write_file(cluster.mounts[0] / "later", 100 * KIB)
    cluster.run_firn("hsm", "archive", "--wait", cluster.mounts[0] / "later")
    accept_metadata_disks(cluster, snapshot)
    nodes = cluster.list_processes(role)
    wait_until(lambda: cluster.get_status()[role][field] >= len(nodes), "the quarantine")
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, role)
    name = nodes[0].name
    run_node_command(cluster, "drain", name)

    cluster.kill(nodes[0])
    time.sleep(LIVENESS_TIMEOUT + HEARTBEAT_DELAY)

    assert "in quarantine" in run_node_command(cluster, "remove", name, check=False).stderr
    run_node_command(cluster, "undrain", name)
    run_node_command(cluster, "drain", name, "--wait")
    run_node_command(cluster, "remove", name)


def test_drain_of_a_node_that_has_just_died_does_not_wait_for_its_quarantine(cluster):
    write_file(cluster.mounts[0] / "earlier", KIB)
    snapshot = save_metadata_disks(cluster, "old")
    write_file(cluster.mounts[0] / "later", 100 * KIB)
    accept_metadata_disks(cluster, snapshot)
    nodes = cluster.list_processes("data")
    wait_until(lambda: cluster.get_status()["data"]["quarantined_chunks"] >= len(nodes), "the quarantine")
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, "data")

    cluster.kill(nodes[0])

    run_node_command(cluster, "drain", nodes[0].name, "--wait")
    run_node_command(cluster, "remove", nodes[0].name)
