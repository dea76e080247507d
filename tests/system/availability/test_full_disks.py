"""Disks that really are full, or nearly so."""

import errno
import os
import random
import shutil
import time

import pytest

from support.errors import get_errno
from support.files import KIB, MIB, assert_tree_content, create_tree, write_file
from support.manifest import format_manifest, run_import
from support.marks import reproduces_open_bug, requires_root
from support.small_disks import fill_disk, free_disk, get_available_bytes, move_to_small_disks
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(meta_nodes=3, data_nodes=3)]


def check_safe_to_stop(cluster, name):
    return cluster.run_firn("node", "safe-to-stop", "--config", cluster.directory / "firn.toml", name, check=False)


def are_replicas_current(cluster):
    return all(replica.get("current") for shard in cluster.get_status()["shards"] for replica in shard["replicas"])


@pytest.mark.cluster_options(shards=1)
def test_leader_with_full_disk_is_a_failed_node(cluster):
    node = cluster.get_process("meta-0")
    move_to_small_disks(cluster, [node], 128 * MIB)
    wait_until(lambda: cluster.get_status()["shards"][0]["leader"] == node.name, "the preferred leader")
    fill_disk(node)
    # More than the segments of the log can hold.
    paths = create_tree(cluster.mounts, "tree", 3000, 8 * KIB)
    (cluster.mounts[0] / paths.pop()).unlink()
    assert "meta-0 leaves leadership to its peers: full_disk" in cluster.run_firn("status", cluster.mounts[0]).stdout
    for _ in range(10):
        assert not are_replicas_current(cluster)
        assert "meta-0 has a full disk" in check_safe_to_stop(cluster, "meta-1").stderr
        time.sleep(0.1)

    free_disk(node)
    wait_until(lambda: check_safe_to_stop(cluster, "meta-1").returncode == 0, "the recovery of meta-0")
    cluster.kill(cluster.get_process("meta-1"))
    (cluster.mounts[0] / paths.pop()).unlink()
    assert_tree_content(cluster.mounts[1], paths[::20], 8 * KIB)


@pytest.mark.cluster_options(shards=1)
def test_leader_refuses_creates_before_it_fills_its_followers(cluster):
    followers = cluster.list_processes("meta")[1:]
    move_to_small_disks(cluster, followers, 128 * MIB)
    (cluster.mounts[0] / "file").touch()
    fill_metadata_disks(cluster, followers, 12 * MIB)
    (cluster.mounts[0] / "file").unlink()


def import_stubs(cluster, directory_name, file_count):
    row = [100, 0, 0, 644, 1, 1, "-", "archive-0", "synthetic-1", 0]
    paths = (f"/{directory_name}/{random.randbytes(120).hex()}" for _ in range(file_count))
    run_import(cluster, format_manifest([path, *row] for path in paths))


def fill_metadata_disks(cluster, nodes, available_bytes):
    for node in nodes:
        fill_disk(node, available_bytes)
    wait_until(lambda: get_errno(os.mknod, cluster.mounts[0] / str(time.time())) == errno.ENOSPC, "ENOSPC", 10)


def wait_for_log_line(cluster, text):
    wait_until(lambda: any(text in log for log in cluster.read_logs().values()), repr(text))


@pytest.mark.cluster_options(shards=1, purge_delay="1h")
def test_renames_and_removals_do_not_fill_nearly_full_metadata_disks(cluster):
    nodes = cluster.list_processes("meta")
    move_to_small_disks(cluster, nodes, 512 * MIB)
    import_stubs(cluster, "tree", 10_000)
    fill_metadata_disks(cluster, nodes, 62 * MIB)
    assert get_errno(os.rename, cluster.mounts[0] / "tree", cluster.mounts[0] / "renamed") == errno.ENOSPC
    cluster.run_firn("rm", "-r", cluster.mounts[0] / "tree")
    assert min(map(get_available_bytes, nodes)) > 0


@pytest.mark.cluster_options(shards=1, purge_delay="1h")
def test_removals_leave_a_gap_before_they_fill_the_disk_of_a_follower(cluster):
    followers = cluster.list_processes("meta")[1:]
    move_to_small_disks(cluster, followers, 512 * MIB)
    import_stubs(cluster, "tree", 10_000)
    cluster.run_firn("rm", "-r", cluster.mounts[0] / "tree")
    path, unrelated_path = cluster.mounts[0] / "run/file", cluster.mounts[0] / "unrelated"
    path.parent.mkdir()
    path.touch()
    old_fid = path.stat().st_ino
    path.unlink()
    path.touch()
    unrelated_path.touch()
    unrelated_path.unlink()
    # The reserve is 64 MiB. One voter with less than half of it suffices.
    fill_disk(followers[0], 12 * MIB)
    fill_metadata_disks(cluster, followers[1:], 50 * MIB)
    wait_for_log_line(cluster, "cannot be undeleted")

    path.unlink()
    for follower in followers:
        free_disk(follower)
    wait_for_log_line(cluster, "deletions are recorded again")

    for arguments, message in (([path], "--fid"), (["-r", path.parent], "Incomplete")):
        refusal = cluster.run_firn("undelete", *arguments, check=False)
        assert (refusal.returncode, message in refusal.stderr, path.exists()) == (1, True, False)
    cluster.run_firn("undelete", unrelated_path)
    cluster.run_firn("undelete", "--fid", old_fid, path)
    path.unlink()
    cluster.run_firn("undelete", path)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(shards=1, meta_nodes=1, purge_delay="1h")
def test_unlink_works_after_undelete_records_have_used_up_the_reserve(cluster):
    nodes = cluster.list_processes("meta")
    move_to_small_disks(cluster, nodes, 512 * MIB)
    import_stubs(cluster, "tree", 10_000)
    import_stubs(cluster, "last", 1)
    cluster.run_firn("rm", "-r", cluster.mounts[0] / "tree")
    fill_metadata_disks(cluster, nodes, 2 * MIB)
    wait_for_log_line(cluster, "cannot be undeleted")
    next((cluster.mounts[0] / "last").iterdir()).unlink()


@reproduces_open_bug("on nearly full metadata disks, a user's removals of over 16,384 archived files leave no record")
@pytest.mark.cluster_options(shards=1, meta_nodes=1, purge_delay="1h")
def test_large_tree_that_is_deleted_on_full_disks_is_undeleted(cluster):
    nodes = cluster.list_processes("meta")
    move_to_small_disks(cluster, nodes, 512 * MIB)
    import_stubs(cluster, "earlier", 10_000)
    import_stubs(cluster, "tree", 17_000)
    cluster.run_firn("rm", "-r", cluster.mounts[0] / "earlier")
    fill_metadata_disks(cluster, nodes, 30 * MIB)
    wait_for_log_line(cluster, "cannot be undeleted")
    cluster.run_firn("rm", "-r", cluster.mounts[0] / "tree")
    free_disk(nodes[0])
    wait_for_log_line(cluster, "deletions are recorded again")

    cluster.run_firn("undelete", "-r", cluster.mounts[0] / "tree", check=False)

    assert len(os.listdir(cluster.mounts[0] / "tree")) == 17_000


@pytest.mark.cluster_options(shards=1, meta_nodes=1)
def test_metadata_node_starts_and_deletes_on_a_completely_full_disk(cluster):
    move_to_small_disks(cluster, cluster.list_processes("meta"), 128 * MIB)
    (cluster.mounts[0] / "file").touch()
    (node,) = cluster.list_processes("meta")
    cluster.kill(node)
    fill_disk(node)
    cluster.start(node, timeout=30)
    (cluster.mounts[0] / "file").unlink()


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
@pytest.mark.cluster_options(archive_volume_size="4MiB")
def test_deletion_frees_completely_full_storage_disks(cluster, is_restarted):
    nodes = cluster.list_processes("data") + cluster.list_processes("archive")
    move_to_small_disks(cluster, nodes, 96 * MIB)
    create_tree(cluster.mounts, "tree", 150, 200 * KIB)
    cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0] / "tree")
    if is_restarted:
        cluster.kill(*cluster.list_processes("data"), *cluster.list_processes("archive"))
    for node in nodes:
        fill_disk(node)
    if is_restarted:
        cluster.start_all()
    shutil.rmtree(cluster.mounts[0] / "tree")
    wait_until(lambda: min(map(get_available_bytes, nodes)) > 16 * MIB, "free space", 60, interval=0.5)
    wait_until(lambda: get_errno(write_file, cluster.mounts[0] / "new", 200 * KIB) == 0, "a write", interval=0.5)
