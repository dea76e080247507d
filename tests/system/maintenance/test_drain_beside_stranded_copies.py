"""The drain of one archive node while another leaving node has copies that cannot be moved."""

import json

import pytest

from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.recovery import run_operator_command
from support.waiting import wait_until

pytestmark = [
    requires_root,
    pytest.mark.cluster_options(shards=1, meta_threads=1, movers=1, mounts=1, archive_nodes=4, replacement_delay="6s"),
]


@pytest.mark.parametrize("node_indexes", [(0, 1), (0,)])
def test_drain_ends_or_fails_beside_a_dead_node(cluster, tmp_path, node_indexes):
    run_import(cluster, format_manifest(write_volumes(cluster, {"file": b"content"}, node_indexes)))
    cluster.kill(cluster.get_process("archive-0"))

    def has_replacement_begun():
        listing = json.loads(run_operator_command(cluster, "node", "list", "--json").stdout)
        return listing["moves"] or any(node["state"] == "unused" for node in listing["nodes"])

    wait_until(has_replacement_begun, "the replacement of archive-0", 60, interval=0.5)
    arguments = ("node", "drain", "--config", cluster.directory / "firn.toml", "archive-3", "--wait")
    error_path = tmp_path / "stderr"
    with error_path.open("w") as error_file:
        command = cluster.spawn(cluster.binary_directory / "firn", *arguments, stderr=error_file)
    wait_until(lambda: command.poll() is not None, "the end of the drain", 30)
    assert command.returncode == (0 if len(node_indexes) == 2 else 1)
    assert command.returncode == 0 or "once archive-0 is started" in error_path.read_text()
