"""Restores after the records that they rely on have moved, or were never written, and the space that they retain."""

import shutil
import stat
import time

import pytest

from recovery.test_backup import create_backup, restore_backup
from recovery.test_restored_content import restore_on_empty_disks
from support.archive_nodes import add_archive_node, run_node_command
from support.files import KIB, MIB, assert_same_bytes, write_file
from support.marks import requires_root
from support.recovery import POSITION_DELAY, run_operator_command, wait_for_chunk_bytes
from support.small_disks import move_to_small_disks
from support.stored_cluster import STORED_CLUSTER_DIRECTORY, load_cluster
from support.waiting import call_within, wait_until
from upgrades.test_stored_formats import start_on_new_ports

pytestmark = [requires_root, pytest.mark.timeout(180)]
small_cluster = pytest.mark.cluster_options(mounts=1, shards=1, purge_delay="1h")


def drain_archive_nodes(cluster):
    old_nodes = cluster.list_processes("archive")
    for _ in old_nodes:
        add_archive_node(cluster)
    for node in old_nodes:
        run_node_command(cluster, "drain", node.name, "--wait")
        cluster.kill(node)
        run_node_command(cluster, "remove", node.name)


def wipe_archive_nodes_in_turn(cluster):
    for node in cluster.list_processes("archive"):
        cluster.kill(node)
        cluster.wipe(node)
        cluster.start(node)
        wait_until(lambda: cluster.get_status()["archive"]["bytes_stored"] >= 400 * KIB, "the rebuild", 60)


@small_cluster
@pytest.mark.parametrize("replace_nodes", [drain_archive_nodes, wipe_archive_nodes_in_turn], ids=["drain", "wipe"])
def test_undelete_is_repeated_after_the_replacement_of_the_nodes_that_recorded_it(cluster, replace_nodes):
    path = cluster.mounts[0] / "file"
    content = cluster.create_released_file(path.name, 200 * KIB)
    path.unlink()
    create_backup(cluster)
    cluster.run_firn("undelete", path)
    time.sleep(POSITION_DELAY)
    replace_nodes(cluster)

    restore_on_empty_disks(cluster)

    assert_same_bytes(call_within(60, path.read_bytes), content, path.name)


def test_root_file_whose_header_cannot_tell_of_an_acl_is_adopted_for_its_owner_only(stopped_cluster):
    cluster = stopped_cluster
    load_cluster(cluster, STORED_CLUSTER_DIRECTORY / "version-1.tar.xz")
    start_on_new_ports(cluster, mounts=1, archive_mount_latency="10ms", purge_delay="36500d")
    cluster.stop_all()
    for directory in cluster.directory.glob("data/meta-*"):
        shutil.rmtree(directory)
    (cluster.scratch_directory / "backup").mkdir()
    cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False)

    restore_backup(cluster)

    # The policy may have archived the other files since the upgrade.
    for name in ("archived", "released", "restored"):
        assert (cluster.mounts[0] / name).stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0


@small_cluster
def test_release_after_a_confirmed_restore_makes_space_for_a_writer(cluster):
    move_to_small_disks(cluster, cluster.list_processes("data"), 128 * MIB)
    write_file(cluster.mounts[0] / "earlier", 64 * MIB)
    create_backup(cluster)
    restore_on_empty_disks(cluster)
    cluster.archive_and_release(cluster.mounts[0] / "earlier")
    wait_until(lambda: cluster.get_status()["data"]["quarantined_chunks"] > 0, "the retention")
    run_operator_command(cluster, "backup", "confirm")
    wait_for_chunk_bytes(cluster, 0)

    content = write_file(cluster.mounts[0] / "later", 64 * MIB)

    assert_same_bytes((cluster.mounts[0] / "later").read_bytes(), content)


@small_cluster
@pytest.mark.cluster_options(movers=1, archive_quiet_time="1s", archive_seek_time="50ms")
def test_policy_releases_later_files_while_the_disks_retain_earlier_ones(cluster):
    mount = cluster.mounts[0]
    move_to_small_disks(cluster, cluster.list_processes("data"), 128 * MIB)
    write_file(mount / "kept", 16 * MIB)
    write_file(mount / "deleted", 56 * MIB)
    create_backup(cluster)
    restore_on_empty_disks(cluster)
    (mount / "deleted").unlink()

    for index in range(24):
        write_file(mount / f"later{index}", 2 * MIB)
        cluster.run_firn("hsm", "archive", "--wait", mount / f"later{index}")

    assert [cluster.get_state(mount / name)["released"] for name in ("kept", "later0")] == [False, True]
