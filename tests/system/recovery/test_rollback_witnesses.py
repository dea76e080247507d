"""Who notices that all metadata disks lack the last acknowledged change (journal/metadata-history.md)."""

import time

import pytest

from support.files import KIB, write_file
from support.marks import requires_root
from support.recovery import (
    read_cluster_status,
    run_operator_command,
    save_metadata_disks,
    swap_metadata_disks,
)
from support.waiting import start_call, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(mounts=1, shards=1, movers=1, purge_delay="1h")]


def list_storage_nodes(cluster):
    return cluster.list_processes("data") + cluster.list_processes("archive")


def start_on_disks(cluster, servers, source):
    for server in servers:
        cluster.roll_back(server, source / server.name)
        cluster.start(server)


def wait_for_first_shard(cluster):
    def get_first_shard():
        shard = read_cluster_status(cluster)["shards"][0]
        return shard if shard["halted"] or shard["leader"] else None

    return wait_until(get_first_shard, "the reports of the storage nodes")


@pytest.mark.parametrize("has_storage_nodes", [True, False], ids=["storage_nodes_up", "storage_nodes_down"])
def test_change_whose_mount_dies_halts_the_shard_only_if_a_storage_node_has_seen_it(cluster, has_storage_nodes):
    """Without any witness the rollback is outside the fault model, and the shard serves its earlier state whole."""
    path = cluster.mounts[0] / "file"
    content = write_file(path, KIB)
    snapshot = save_metadata_disks(cluster, "old")
    servers, mounts = cluster.list_processes("meta"), cluster.list_processes("mount")
    stopped_nodes = [] if has_storage_nodes else list_storage_nodes(cluster)
    cluster.kill(*stopped_nodes)
    path.rename(path.with_name("renamed"))
    time.sleep(0.2)  # Beyond the fault model's window of 10 ms, and well within a storage node's poll of 1 s.
    cluster.kill(*servers, *mounts)

    start_on_disks(cluster, servers, snapshot)
    for node in stopped_nodes:
        cluster.start(node)

    assert wait_for_first_shard(cluster)["halted"] == has_storage_nodes
    if not has_storage_nodes:
        cluster.start_all()
        assert (list(cluster.mounts[0].iterdir()), path.read_bytes()) == ([path], content)


@pytest.mark.parametrize("is_rolled_back", [True, False])
def test_cold_start_waits_for_a_paused_mount(cluster, is_rolled_back):
    path = cluster.mounts[0] / "file"
    write_file(path, KIB)
    snapshot = save_metadata_disks(cluster, "old")
    servers, storage_nodes = cluster.list_processes("meta"), list_storage_nodes(cluster)
    cluster.kill(*storage_nodes)
    path.rename(path.with_name("renamed"))
    cluster.kill(*servers)
    for server in servers if is_rolled_back else ():
        cluster.roll_back(server, snapshot / server.name)
    for process in *storage_nodes, servers[0]:
        cluster.start(process)

    def count_elections():
        return sum(log.count("shard 1: leading in term") for log in cluster.read_logs().values())

    election_count = count_elections()
    with cluster.pause(*cluster.list_processes("mount")):
        for server in servers[1:]:
            cluster.start(server)
        wait_until(lambda: count_elections() > election_count, "the election")
        first_answer = start_call(lambda: wait_for_first_shard(cluster))
        time.sleep(3)

    assert bool(first_answer.result()["halted"]) == is_rolled_back


@pytest.mark.parametrize("remedy", ["right_disks", "accept_history"])
def test_shard_that_a_mount_has_halted_serves_again(cluster, remedy):
    path = cluster.mounts[0] / "file"
    content = write_file(path, KIB)
    snapshot = save_metadata_disks(cluster, "old")
    storage_nodes = list_storage_nodes(cluster)
    cluster.kill(*storage_nodes)
    new_path = path.rename(path.with_name("renamed"))
    right_disks = save_metadata_disks(cluster, "right")
    swap_metadata_disks(cluster, snapshot)
    for node in storage_nodes:
        cluster.start(node)
    wait_until(lambda: "a mount" in run_operator_command(cluster, "status", check=False).stdout, "the halt")

    if remedy == "right_disks":
        swap_metadata_disks(cluster, right_disks)
    else:
        run_operator_command(cluster, "accept-history")

    assert not wait_for_first_shard(cluster)["halted"]
    assert (new_path if remedy == "right_disks" else path).read_bytes() == content
    write_file(path.with_name("later"), KIB)
