"""Storage nodes read only their part of the shards' inventories, also after an upgrade."""

import re

import pytest

from maintenance.test_membership import is_safe_to_stop, run_command
from support.files import KIB, assert_tree_content, create_tree
from support.marks import requires_root
from support.stored_cluster import STORED_CLUSTER_DIRECTORY, load_cluster
from support.waiting import wait_until
from upgrades.test_stored_formats import assert_digests, assert_replicas_agree, start_on_new_ports

FILE_COUNT = 300
FILE_SIZE = 9 * KIB  # Above max_inline_file_size.
SHARD_COUNT = 2

pytestmark = requires_root


def wait_for_inventories(cluster, role):
    """Returns the sums of the status of the nodes of `role`, once none has anything to compare or repair."""

    def get_settled_status():
        status = cluster.get_status()
        sums = status[role]
        return not (status["unreachable_nodes"] or sums["is_reconciling"] or sums["pending_repairs"]) and sums

    return wait_until(get_settled_status, f"the inventories of the {role} nodes", timeout=90)


def restart_nodes(cluster, role):
    nodes = cluster.list_processes(role)
    cluster.kill(*nodes)
    for node in nodes:
        cluster.start(node)


@pytest.mark.cluster_options(shards=SHARD_COUNT, data_nodes=12)
def test_drain_of_a_data_node_reads_only_the_groups_that_move(cluster):
    paths = create_tree(cluster.mounts[:1], "tree", FILE_COUNT, FILE_SIZE)
    restart_nodes(cluster, "data")
    before = wait_for_inventories(cluster, "data")
    assert before["inventory_records_read"] >= 2 * 3 * FILE_COUNT

    run_command(cluster, "node", "drain", "data-0", "--wait")
    after = wait_for_inventories(cluster, "data")
    moved_count = after["chunks_repaired"] - before["chunks_repaired"]
    # With fewer chunks than groups, most of the records are those that show the end of a group.
    record_count = after["inventory_records_read"] - before["inventory_records_read"]
    assert 0 < moved_count <= record_count < before["inventory_records_read"] / 2
    assert_tree_content(cluster.mounts[1], paths, FILE_SIZE)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(shards=SHARD_COUNT, archive_mount_latency="10ms")
def test_restarted_archive_nodes_read_digests_although_purges_are_pending(cluster):
    mount = cluster.mounts[0]
    paths = create_tree([mount], "tree", FILE_COUNT, KIB)
    cluster.run_firn("hsm", "archive", "-r", "--wait", mount / "tree")
    (mount / paths[0]).unlink()
    (mount / paths[1]).write_bytes(b"new")
    cluster.run_firn("hsm", "archive", "--wait", mount / paths[1])
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 2, "the purge records")

    restart_nodes(cluster, "archive")
    # A slow machine allows several comparisons, each with one digest for each node and shard.
    assert 0 < wait_for_inventories(cluster, "archive")["inventory_records_read"] < FILE_COUNT / 4
    wait_until(lambda: is_safe_to_stop(cluster, "archive-0"), "a safe stop")


@pytest.mark.parametrize("name", ["version-1", "version-2", "version-3", "version-4"])
def test_stored_cluster_is_indexed_online_and_then_repairs_empty_disks(stopped_cluster, name):
    cluster = stopped_cluster
    expected = load_cluster(cluster, STORED_CLUSTER_DIRECTORY / f"{name}.tar.xz")
    start_on_new_ports(cluster, mounts=1, archive_mount_latency="10ms", purge_delay="36500d", meta_scrub_interval="2s")
    mount = cluster.mounts[0]

    def find_indexed_shards():
        return set(map(int, re.findall(r"shard (\d+): has indexed", "".join(cluster.read_logs().values()))))

    # The sessions of the stored mounts have an earlier level until they expire.
    wait_until(lambda: cluster.run_firn("upgrade", "finalize", mount, check=False).returncode == 0, "the level", 90)
    used_shards = {inode["st_ino"] >> 48 for inode in expected["inodes"].values()}
    wait_until(lambda: find_indexed_shards() >= used_shards, "the indexes")
    cluster.wait_until_idle()
    for role in ("data", "archive"):
        wait_for_inventories(cluster, role)
        node = cluster.get_process(f"{role}-1")
        cluster.kill(node)
        cluster.wipe(node)
        cluster.start(node)
        wait_for_inventories(cluster, role)
    assert_digests(mount, expected["digests"])
    assert_replicas_agree(cluster)
    cluster.assert_fsck_passes()
