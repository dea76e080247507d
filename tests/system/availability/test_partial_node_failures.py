"""Nodes that still send heartbeats, although their disk hangs or a part of their traffic is lost."""

import os
import threading
import time

import pytest

from support.commands import assert_readable
from support.errors import get_errno
from support.files import KIB, MIB, create_tree, write_file
from support.frozen_disks import freeze_disk, move_to_ext4, requires_ext4
from support.marks import reproduces_open_bug, requires_root
from support.partial_outage import ROOT_SHARD, create_directory_on_shard
from support.partition import ISOLATED_GID, create_network_namespace, drop_packets, get_port, start_isolatable
from support.waiting import start_call, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=2)]


def get_voters(cluster):
    return {shard["id"]: {replica["node"] for replica in shard["replicas"]} for shard in cluster.get_status()["shards"]}


def format_ports(cluster, names):
    return "{ " + ", ".join(get_port(cluster.get_process(name)) for name in names) + " }"


def assert_readable_beside_hung_archives(cluster, released_size, directories):
    node = move_to_ext4(cluster, cluster.get_process("archive-1"))
    content = cluster.create_released_file("released", released_size)
    paths = [directory / "new" for directory in directories]
    for path in paths:
        write_file(path, MIB)
    with freeze_disk(node):
        cluster.run_firn("hsm", "archive", *paths)
        time.sleep(15)  # The scheduler finds the node stalled, and assigns the archives again.
        assert_readable(cluster, cluster.mounts[0] / "released", content)


@requires_ext4
@reproduces_open_bug("an archive that waits for a hanging disk blocks restores from the other node's open volume")
def test_restore_proceeds_beside_a_hung_archive_disk(cluster):
    assert_readable_beside_hung_archives(cluster, 100 * KIB, cluster.mounts[:1])


@requires_ext4
@pytest.mark.cluster_options(shards=4, archive_volume_size="1MiB")
@reproduces_open_bug("archives that wait for a hanging disk hold all drives of the other node")
def test_hung_archive_disk_leaves_a_drive_of_the_other_node(cluster):
    mount = cluster.mounts[0]
    directories = [create_directory_on_shard(mount, mount / f"shard-{shard}", shard) for shard in range(1, 5)]
    assert_readable_beside_hung_archives(cluster, 2 * MIB, directories)


@requires_ext4
@pytest.mark.cluster_options(meta_nodes=4, replacement_delay="6s")
@reproduces_open_bug("a metadata node whose disk hangs is never replaced")
def test_metadata_node_with_a_hung_disk_is_replaced(cluster):
    def is_replaced():
        os.mknod(cluster.mounts[0] / str(time.monotonic_ns()))
        return node.name not in get_voters(cluster)[ROOT_SHARD]

    node = move_to_ext4(cluster, cluster.get_process("meta-1"))
    assert not is_replaced()
    with freeze_disk(node):
        wait_until(is_replaced, "the replacement of meta-1", 45, 1)


@pytest.mark.cluster_options(meta_nodes=5, shards=5)
@reproduces_open_bug("a mover that cannot reach one shard keeps getting its restores, so readers wait")
def test_restore_avoids_a_mover_that_cannot_reach_its_shard(stopped_cluster):
    start_isolatable(cluster := stopped_cluster, "mover-0")
    voters, mount = get_voters(cluster), cluster.mounts[0]
    shard = max(voters, key=lambda shard: len(voters[ROOT_SHARD] - voters[shard]))
    create_directory_on_shard(mount, mount / "directory", shard)
    content = cluster.create_released_file("directory/file", 100 * KIB)

    with drop_packets(
        cluster, [f"meta skgid {ISOLATED_GID} tcp dport {format_ports(cluster, voters[shard])} counter drop"]
    ):
        time.sleep(10)  # The mover finds a route through the nodes that it still reaches.
        assert_readable(cluster, mount / "directory/file", content)


@pytest.mark.cluster_options(shards=3)
@reproduces_open_bug("a leader whose link drops large frames keeps its shards, so writes time out", is_slow=True)
def test_write_succeeds_if_the_link_of_a_leader_drops_large_frames(stopped_cluster):
    def change_names(path):
        while not has_ended.wait(0.02):
            get_errno(os.mknod, path)
            get_errno(os.unlink, path)

    def write_synchronously():
        with open(directory / "file", "wb", buffering=0) as file:
            file.write(bytes(4 * KIB))
            os.fsync(file.fileno())

    create_network_namespace(cluster := stopped_cluster)
    cluster.start_all()
    directory = create_directory_on_shard(cluster.mounts[0], cluster.mounts[0] / "directory", 2)
    port = get_port(cluster.get_process(cluster.get_status()["shards"][1]["leader"]))
    rules = [f"meta skgid 0 tcp {field} {port} meta length > 1500 counter drop" for field in ("dport", "sport")]
    has_ended = threading.Event()
    for mount in cluster.mounts:
        start_call(change_names, mount / "directory" / mount.name)
    try:
        with drop_packets(cluster, rules):
            time.sleep(15)  # Enough for a failover.
            assert get_errno(write_synchronously) == 0
    finally:
        has_ended.set()


@pytest.mark.cluster_options(meta_nodes=1, data_nodes=4, replacement_delay="6s")
@reproduces_open_bug("a data node that reaches only the metadata nodes is never replaced", is_slow=True)
def test_data_node_that_reaches_only_the_metadata_nodes_is_replaced(stopped_cluster):
    def count_replicas():
        return sum(node.get("chunk_count", 0) for node in cluster.get_status()["nodes"])

    create_network_namespace(cluster := stopped_cluster)
    cluster.start_all()
    node, *peers = cluster.list_processes("data")
    metadata_gid, file_count = ISOLATED_GID + 1, 40
    cluster.stop_all()
    cluster.start(cluster.get_process("meta-0"), group=metadata_gid)
    cluster.start(node, group=ISOLATED_GID)
    cluster.start_all()
    rules = [
        f"meta skgid != {metadata_gid} tcp dport {get_port(node)} counter drop",
        f"meta skgid {ISOLATED_GID} tcp dport {format_ports(cluster, [peer.name for peer in peers])} counter drop",
    ]

    with drop_packets(cluster, rules):
        create_tree(cluster.mounts[:1], "files", file_count, 100 * KIB)
        wait_until(lambda: count_replicas() >= 3 * file_count, "three replicas of each chunk", 45, 1)
