"""A data node that runs, but whose disk refuses writes."""

import json

import pytest

from support.archive_nodes import run_node_command
from support.campaign import run_checked_load
from support.waiting import wait_until


def get_node_status(cluster, name):
    return next(node for node in cluster.get_status()["nodes"] if node["name"] == name)


def get_node_state(cluster, name):
    nodes = json.loads(run_node_command(cluster, "list", "--json").stdout)["nodes"]
    return next(node["state"] for node in nodes if node["name"] == name)


@pytest.mark.load
@pytest.mark.timeout(300)
@pytest.mark.cluster_options(data_nodes=4, shards=2, replacement_delay="8s")
def test_node_is_reported_and_replaced_and_returns_once_it_can_write(cluster, disk_faults):
    with run_checked_load(cluster, call_timeout_ms=5000):
        with disk_faults.fail_segment_syncs(cluster.get_process("data-0")):
            wait_until(lambda: get_node_status(cluster, "data-0")["is_failing_writes"], "a reported failure")
            assert "Input/output error" in get_node_status(cluster, "data-0")["last_write_error"]
            assert "Write error" in cluster.run_firn("status", cluster.mounts[0]).stdout
            assert run_node_command(cluster, "safe-to-stop", "data-1", check=False).returncode == 75
            wait_until(lambda: get_node_state(cluster, "data-0") == "unused", "the replacement", timeout=90)
        wait_until(lambda: get_node_state(cluster, "data-0") == "active", "the return")
        assert not get_node_status(cluster, "data-0")["is_failing_writes"]
