"""How a node that lacks data catches up, and what the operator is told meanwhile."""

import re

import pytest

from support.files import KIB, create_tree
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(shards=1, meta_nodes=3)


def get_status_line(cluster, name):
    output = cluster.run_firn("status", "--config", cluster.directory / "firn.toml", check=False).stdout
    return next(line for line in output.splitlines() if line.startswith(f"{name} "))


def set_retained_bytes(cluster, value):
    cluster.stop_all()
    path = cluster.directory / "firn.toml"
    path.write_text(re.sub("raft_retained_bytes = .*", f'raft_retained_bytes = "{value}"', path.read_text()))


@pytest.mark.parametrize("name", ["data-0", "archive-0"])
def test_node_has_no_repair_count_before_its_inventory(cluster, name):
    create_tree(cluster.mounts, "tree", 5, 100 * KIB)
    cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0] / "tree")
    node = cluster.get_process(name)
    cluster.kill(node)
    cluster.wipe(node)
    with cluster.pause(*cluster.list_processes("meta")):
        cluster.run_firn("cluster", "start", "--dir", cluster.directory, name)
        assert "comparing inventories" in get_status_line(cluster, name)
    wait_until(lambda: ", 0 to repair" in get_status_line(cluster, name), "the repair")
    assert re.search(", 5 (chunks|copies), ", get_status_line(cluster, name))


def test_replica_with_stuck_disk_is_not_current(cluster, disk_faults):
    wait_until(lambda: cluster.get_status()["shards"][0]["leader"] == "meta-0", "the preferred leader")
    with disk_faults.inject("slow_sync", 15_000, cluster.get_process("meta-2")):
        (cluster.mounts[0] / "file").touch()
        wait_until(lambda: "meta-2(catching up)" in get_status_line(cluster, "1"), "the lag to show", 10)
        arguments = ("node", "safe-to-stop", "--config", cluster.directory / "firn.toml", "meta-1")
        assert cluster.run_firn(*arguments, check=False).returncode == 75


def test_too_few_retained_bytes_are_refused(cluster):
    set_retained_bytes(cluster, "0B")
    result = cluster.run_firn("status", "--config", cluster.directory / "firn.toml", check=False)
    assert "raft_retained_bytes" in result.stderr


def test_replica_catches_up_from_a_large_retained_log(cluster):
    set_retained_bytes(cluster, "2GiB")
    cluster.start_all()
    node = cluster.get_process("meta-2")
    cluster.kill(node)
    create_tree(cluster.mounts, "tree", 4500, 8 * KIB)
    cluster.start(node)
    wait_until(
        lambda: all(each.get("current") for each in cluster.get_status()["shards"][0]["replicas"]), "the replica"
    )
