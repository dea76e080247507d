"""A drain that waits for the quarantine must move its items once a shard names them again (journal/membership.md)."""

import time

import pytest

from maintenance.test_drain_during_retention import DRAIN_DURATION
from maintenance.test_membership import add_node, retire_node
from support.archive_nodes import run_node_command
from support.files import KIB, assert_same_bytes, write_file
from support.marks import requires_root
from support.recovery import accept_metadata_disks, save_metadata_disks

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1, purge_delay="1h")]


@pytest.mark.parametrize("drains_under_wrong_history", [False, True])
def test_drain_moves_the_copies_that_leave_the_quarantine(cluster, drains_under_wrong_history):
    write_file(cluster.mounts[0] / "earlier", KIB)
    wrong_disks = save_metadata_disks(cluster, "wrong")
    content = cluster.create_released_file("later", 100 * KIB)
    # The transfer of a copy must take longer than the operator's commands.
    cluster.start_all(archive_mount_latency="5s")
    right_disks = save_metadata_disks(cluster, "right")
    accept_metadata_disks(cluster, wrong_disks)
    names = [node.name for node in cluster.list_processes("archive")]
    for _ in names:
        add_node(cluster, "archive")

    if not drains_under_wrong_history:
        accept_metadata_disks(cluster, right_disks)
    for name in names:
        run_node_command(cluster, "drain", name)
    if drains_under_wrong_history:
        time.sleep(DRAIN_DURATION)
        accept_metadata_disks(cluster, right_disks)
    for name in names:
        retire_node(cluster, name)

    assert_same_bytes((cluster.mounts[0] / "later").read_bytes(), content)
