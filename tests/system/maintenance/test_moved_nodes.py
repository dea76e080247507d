"""A node whose address changes while mounts run."""

import pytest

from support.archive_nodes import run_node_command
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_threads=1, movers=1, mounts=1)]


@pytest.mark.parametrize(("host", "timeout"), [("127.0.0.1", 60), ("127.0.0.2", 10)])
def test_mount_reaches_a_node_at_its_new_address(cluster, host, timeout):
    node = cluster.get_process("data-0")
    address = node.address.replace("127.0.0.1", host)
    config = cluster.directory / "firn.toml"
    cluster.kill(node)
    config.write_text(config.read_text().replace(f'"{node.address}"', f'"{address}"'))
    run_node_command(cluster, "add", node.name, "--role", "data", "--address", address)
    cluster.start(node)
    wait_until(lambda: run_node_command(cluster, "safe-to-stop", "data-1", check=False).returncode == 0, "safety", 60)
    wait_until(lambda: node.name not in cluster.get_status()["unreachable_nodes"], "a connection to data-0", timeout)
