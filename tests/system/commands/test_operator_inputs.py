"""Numbers, configuration files and manifests in the forms in which operators give them."""

import json
import shutil
import tomllib

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.recovery import run_operator_command

VOLUME_COLUMN = 9

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1)]


def format_inline_nodes(text):
    """Returns the same configuration with its nodes as an array of inline tables."""
    tables = [
        "  {" + ", ".join(f"{key} = {json.dumps(value)}" for key, value in node.items()) + "},\n"
        for node in tomllib.loads(text)["nodes"]
    ]
    return text[: text.index("[[nodes]]")] + "nodes = [\n" + "".join(tables) + "]\n"


def add_mover(cluster, config_path):
    arguments = ["--config", config_path, "mover-1", "--role", "mover", "--address", "127.0.0.1:1"]
    return cluster.run_firn("node", "add", *arguments, check=False)


def assert_config_lists_nodes_of_map(cluster, config_path):
    listing = json.loads(run_operator_command(cluster, "node", "list", "--json").stdout)
    configured_nodes = tomllib.loads(config_path.read_text())["nodes"]
    assert {node["name"] for node in configured_nodes} == {node["name"] for node in listing["nodes"]}


def test_backup_number_with_leading_zeros_is_decimal(cluster):
    for number in range(1, 11):
        (cluster.mounts[0] / "number").write_text(str(number))
        create_backup(cluster)
    manifest = max((cluster.scratch_directory / "backup").glob("backup-*"))
    destroy_metadata(cluster)

    restore_backup(cluster, "--number", manifest.name.removeprefix("backup-"))

    assert (cluster.mounts[0] / "number").read_text() == "10"


def test_node_add_keeps_inline_node_tables_consistent_with_the_map(cluster):
    config_path = cluster.directory / "inline.toml"
    config_path.write_text(format_inline_nodes((cluster.directory / "firn.toml").read_text()))

    add_mover(cluster, config_path)

    assert_config_lists_nodes_of_map(cluster, config_path)


def test_node_add_edits_the_target_of_a_symbolic_link(cluster):
    config_path = shutil.copy(cluster.directory / "firn.toml", cluster.directory / "target.toml")
    link = cluster.directory / "link.toml"
    link.symlink_to(config_path)

    assert add_mover(cluster, link).returncode == 0

    assert_config_lists_nodes_of_map(cluster, config_path)


def test_piped_lines_before_a_missing_volume_are_imported(cluster):
    rows = write_volumes(cluster, {f"file{index}": b"content" for index in range(5)})
    rows[-1][VOLUME_COLUMN] += 1

    result = run_import(cluster, format_manifest(rows), is_piped=True, check=False)

    assert "line 5" in result.stderr
    assert json.loads(result.stdout)["imported"] == 4
