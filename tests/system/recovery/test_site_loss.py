"""A restore after all nodes have lost their disks, and with them the cluster map."""

import os
import re

import pytest

from maintenance.test_membership import add_node, list_nodes, retire_node, run_command
from names.test_namespace import make_directory_on_shard
from recovery.test_backup import assert_restore_is_refused, create_backup, restore_backup
from support.backend_fixtures import provide_backend, start_cluster_with_backend  # noqa: F401
from support.files import KIB, assert_same_bytes
from support.marks import requires_root

pytestmark = [
    requires_root,
    pytest.mark.timeout(300),
    pytest.mark.cluster_options(shards=1, movers=1, mounts=1, archive_mount_latency="10ms", archive_seek_time="0s"),
]


def lose_all_disks(cluster, change_configuration=lambda: None):
    """The back ends survive."""
    servers = [process for process in cluster.list_processes() if process.pid and process.role != "mount"]
    cluster.stop_all()
    change_configuration()
    for server in servers:
        if server.data_dir and os.path.exists(server.data_dir):
            cluster.wipe(server)
    for server in servers:
        cluster.start(server)


@pytest.mark.parametrize("is_backup_older", [False, True], ids=["in the backup", "after the backup"])
def test_restore_uses_added_archive_nodes(cluster, is_backup_older):
    if is_backup_older:
        create_backup(cluster)
        add_node(cluster, "archive")
        retire_node(cluster, "archive-2")
    for name in ("archive-0", "archive-1"):
        add_node(cluster, "archive")
        if is_backup_older:
            run_command(cluster, "node", "drain", name, "--wait")
        else:
            retire_node(cluster, name)
    content = cluster.create_released_file("file", 100 * KIB)
    if not is_backup_older:
        create_backup(cluster)
    lose_all_disks(cluster)

    _, totals = restore_backup(cluster)

    assert totals["lost"] == 0
    assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)


@pytest.mark.parametrize("is_backup_older", [False, True], ids=["in the backup", "after the backup"])
@pytest.mark.parametrize("role", ["meta", "data", "archive"])
def test_restore_needs_no_removed_node(cluster, role, is_backup_older):
    if is_backup_older:
        create_backup(cluster)
    add_node(cluster, role)
    run_command(cluster, "node", "drain", f"{role}-0", "--wait")
    cluster.kill(cluster.get_process(f"{role}-0"))
    run_command(cluster, "node", "remove", f"{role}-0")
    content = cluster.create_released_file("file", 100 * KIB)
    if not is_backup_older:
        create_backup(cluster)
    lose_all_disks(cluster)

    restore_backup(cluster)

    assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)
    assert list_nodes(cluster)[0][f"{role}-0"]["state"] == "removed"


def test_restore_uses_the_addresses_of_the_configuration(cluster):
    add_node(cluster, "mover")
    content = cluster.create_released_file("file", 100 * KIB)
    create_backup(cluster)
    config_path = cluster.directory / "firn.toml"
    addresses = [cluster.get_process(name).address for name in ("archive-0", "archive-1")]
    exchanged_text = re.sub(
        "|".join(map(re.escape, addresses)), lambda match: addresses[match[0] == addresses[0]], config_path.read_text()
    )
    lose_all_disks(cluster, lambda: config_path.write_text(exchanged_text))

    restore_backup(cluster)

    assert_same_bytes((cluster.mounts[0] / "file").read_bytes(), content)
    assert list_nodes(cluster)[0]["archive-0"]["address"] == addresses[1]


def test_restore_names_the_files_whose_undelete_may_be_lost(cluster):
    cluster.create_released_file("file", 100 * KIB)
    (cluster.mounts[0] / "file").unlink()
    create_backup(cluster)
    cluster.run_firn("undelete", cluster.mounts[0] / "file")
    lose_all_disks(cluster)

    lines, _ = restore_backup(cluster)

    assert {path: line["kind"] for path, line in lines.items()} == {"/file": "deleted"}


def test_restore_is_refused_until_a_shard_with_copies_is_added_again(cluster):
    create_backup(cluster)
    run_command(cluster, "shard", "add", "1")
    cluster.restart_all()  # The mount places directories by the map that it has.
    directory = make_directory_on_shard(cluster.mounts[0], "directory", lambda shard: shard == 2)
    content = cluster.create_released_file(directory.name + "/file", 100 * KIB)
    lose_all_disks(cluster)

    assert_restore_is_refused(cluster, "firn shard add")
    run_command(cluster, "shard", "add", "1")
    lines, _ = restore_backup(cluster)

    assert_same_bytes((cluster.mounts[0] / lines["file"]["lost_found_path"].lstrip("/")).read_bytes(), content)
