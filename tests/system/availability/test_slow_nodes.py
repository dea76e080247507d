"""The main job while one metadata node is slow, or is cut off from some of its callers."""

import contextlib
import time

import pytest

from support.campaign import Campaign
from support.files import KIB, MIB
from support.marks import requires_root
from support.partition import (
    ISOLATED_GID,
    create_network_namespace,
    cut_off_from_group,
    restart_isolatable,
    slow_down_link,
)
from support.processes import throttle_process
from support.waiting import call_within, map_in_parallel, wait_until

pytestmark = [pytest.mark.load, pytest.mark.timeout(240), pytest.mark.cluster_options(max_inline_file_size="0B")]

CALL_TIMEOUT = 10
RESIGNATION_TIMEOUT = 10
LOAD_OPTIONS = {"rate": 300, "duration": "120s", "files": 100, "bytes": MIB, "directories": 30, "create_size": "1KiB"}


@contextlib.contextmanager
def run_checked_load(cluster):
    campaign = Campaign(cluster, cluster.mounts, **LOAD_OPTIONS)
    campaign.start_load()
    yield
    campaign.stop_load()
    report = campaign.wait_for_report()
    assert report["failed_calls"] == []
    assert report["steps"][0]["slowest_call_ms"] < 1000 * CALL_TIMEOUT


def assert_resigns(cluster, server, fault, impairment):
    # An ordinary election can take its shards before the node knows that it is slow.
    def has_resigned():
        status = cluster.get_status()
        return server.name in status["slow_nodes"] and server.name not in [s["leader"] for s in status["shards"]]

    with run_checked_load(cluster):
        assert cluster.get_process(server.name).leader
        with fault:
            wait_until(has_resigned, f"{server.name} to lead no shard", RESIGNATION_TIMEOUT)
            wait_until(lambda: not cluster.get_process(server.name).leader, "a new leader of the cluster map", 2)
            status = cluster.get_status()
            assert status["slow_nodes"] == [server.name]
            assert {node["name"]: node.get("impairment") for node in status["nodes"]}[server.name] == impairment
            assert (
                f"{server.name} leaves leadership to its peers: {impairment}"
                in cluster.run_firn("status", cluster.mounts[0]).stdout
            )


@requires_root
@pytest.mark.parametrize(
    "conditions",
    [
        {"delay": 0.05},
        {"delay": 0.2},
        {"bits_per_second": 300_000},
        {"loss_rate": 0.1},
        {"loss_rate": 0.1, "is_inbound": True},
    ],
    ids=["50ms", "200ms", "narrow", "lossy", "lossy_inbound"],
)
def test_leader_with_slow_network_resigns(stopped_cluster, conditions):
    cluster = stopped_cluster
    create_network_namespace(cluster)
    cluster.start_all()
    server = cluster.find_leader()
    restart_isolatable(cluster, server)
    server = cluster.get_process(server.name)
    assert_resigns(cluster, server, slow_down_link(cluster, server, **conditions), "slow_network")


def test_leader_with_slow_disk_resigns(cluster, disk_faults):
    server = cluster.find_leader()
    assert_resigns(cluster, server, disk_faults.inject("slow_sync", 500, server), "slow_disk")


def test_status_gives_the_impairment_of_a_slow_node_that_does_not_answer(cluster, disk_faults):
    server = cluster.find_leader()
    with run_checked_load(cluster), disk_faults.inject("slow_sync", 500, server):
        wait_until(lambda: server.name in cluster.get_status()["slow_nodes"], "a slow node", RESIGNATION_TIMEOUT)
        time.sleep(1)  # Several probe intervals, so that the peers have its report.
        with cluster.pause(server):
            status = cluster.get_status()
    assert server.name in status["slow_nodes"]
    (node,) = [node for node in status["nodes"] if node["name"] == server.name]
    assert (node["reachable"], node.get("impairment")) == (False, "slow_disk")


def test_leader_with_little_cpu_time_resigns(cluster):
    server = cluster.find_leader()
    assert_resigns(cluster, server, throttle_process(server.pid, stop_seconds=0.18, run_seconds=0.02), "slow_cpu")


@requires_root
@pytest.mark.parametrize("roles", [("mount",), ("mover", "data")], ids="-".join)
def test_calls_and_restores_go_on_while_a_leader_is_cut_off_from_some_roles(stopped_cluster, roles):
    cluster = stopped_cluster
    create_network_namespace(cluster)
    cluster.start_all()
    for process in cluster.list_processes():
        if process.role in roles:
            cluster.kill(process)
            cluster.start(process, group=ISOLATED_GID)
    # New directories are spread over all shards.
    names = [f"directory{index}/file" for index in range(16)]
    for name in names:
        (cluster.mounts[0] / name).parent.mkdir()
    contents = map_in_parallel(lambda name: cluster.create_released_file(name, 100 * KIB), names)

    def read_file(name):
        return call_within(CALL_TIMEOUT, (cluster.mounts[1] / name).read_bytes)

    with run_checked_load(cluster), cut_off_from_group(cluster, cluster.find_leader()):
        start_time = time.monotonic()
        assert map_in_parallel(read_file, names) == contents
        # A call that waits for the link must exceed its bound.
        time.sleep(max(0, start_time + CALL_TIMEOUT + 1 - time.monotonic()))
