"""The failure domains of an imported file's copies when the file is released again."""

import json

from support.manifest import format_manifest, run_import, write_volumes
from support.recovery import run_operator_command
from support.waiting import wait_until


def list_node_states(cluster):
    nodes = json.loads(run_operator_command(cluster, "node", "list", "--json").stdout)["nodes"]
    return [node["state"] for node in nodes if node["role"] == "archive"]


def test_imported_file_is_released_with_copies_in_two_domains(cluster):
    for _ in range(2):
        cluster.run_firn("cluster", "add", "--dir", cluster.directory, "archive", "--domain", "rack")
    wait_until(lambda: list_node_states(cluster) == ["active"] * 4, "four active archive nodes")
    run_import(cluster, format_manifest(write_volumes(cluster, {"/file": b"content"}, node_indexes=(2, 3))))
    path = cluster.mounts[0] / "file"
    cluster.run_firn("hsm", "restore", "--wait", path)

    cluster.archive_and_release(path)

    node_names = {volume["node"] for volume in cluster.list_volumes() if volume["copies"]}
    assert node_names - {"archive-2", "archive-3"}
