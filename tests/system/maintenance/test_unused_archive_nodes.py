"""A drain beside an archive node that has been added, and has not started yet."""

import json
import time

import pytest

from support.archive_nodes import run_node_command
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = [
    requires_root,
    pytest.mark.cluster_options(shards=1, meta_threads=1, movers=1, mounts=1, archive_nodes=1),
]

START_DELAY = 6


def register_archive_node(cluster, name):
    """Returns its process, which does not run."""
    address = cluster.get_process("archive-0").address.replace("127.0.0.1", "127.0.0.2")
    run_node_command(cluster, "add", name, "--role", "archive", "--address", address)
    cluster.expected_down.add(name)
    return cluster.get_process(name)


def wait_until_active(cluster, name):
    def is_active():
        nodes = json.loads(run_node_command(cluster, "list", "--json").stdout)["nodes"]
        return any(node["name"] == name and node["state"] == "active" for node in nodes)

    wait_until(is_active, f"state active of {name}")


@pytest.mark.parametrize("starts_late", [False, True])
def test_replacement_of_an_archive_node_keeps_two_domains(cluster, starts_late):
    for name in ("archive-1", "archive-2"):
        cluster.run_firn("cluster", "add", "--dir", cluster.directory, "archive", "--domain", "rack")
        wait_until_active(cluster, name)
    cluster.create_released_file("file", 100_000)
    replacement = register_archive_node(cluster, "archive-3")
    if starts_late:
        run_node_command(cluster, "drain", "archive-0", check=False)
        time.sleep(START_DELAY)
    cluster.start(replacement)
    wait_until_active(cluster, replacement.name)
    run_node_command(cluster, "drain", "archive-0", "--wait")
    assert replacement.name in [volume["node"] for volume in cluster.list_volumes() if volume["copies"]]
