"""Requests end, or go on elsewhere, when an archive node is full, failing or down."""

import contextlib
import errno
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from support.archive_nodes import move_to_tmpfs, run_node_command
from support.files import KIB, MIB, assert_same_bytes, create_tree, make_content, write_file
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.waiting import call_within, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=2, mounts=1)]


def make_volumes_read_only(node):
    """The cluster's teardown unmounts the directory."""
    directory = Path(node.data_dir) / "volumes"
    subprocess.run(["mount", "--bind", "-o", "ro", directory, directory], check=True)


@contextlib.contextmanager
def hide_volumes(cluster, nodes, outage):
    """Restarts `nodes`, which closes their volumes, and replaces their directories of volumes before or after that."""
    directories = [Path(node.data_dir) / "volumes" for node in nodes]
    cluster.kill(*nodes)
    for node in nodes if outage != "empty_at_start" else ():
        cluster.start(node)
    for directory in directories:
        directory.rename(directory.with_suffix(".hidden"))
        directory.touch() if outage == "not_a_directory" else directory.mkdir()
    for node in nodes if outage == "empty_at_start" else ():
        cluster.start(node)
    wait_until(lambda: sum("storage_error" in node for node in cluster.get_status()["nodes"]) == len(nodes), "errors")
    yield
    for directory in directories:
        directory.unlink() if outage == "not_a_directory" else directory.rmdir()
        directory.with_suffix(".hidden").rename(directory)


@pytest.mark.parametrize("outage", ["not_a_directory", "empty", "empty_at_start"])
def test_outage_of_all_volumes_loses_no_copy(cluster, outage):
    mount = cluster.mounts[0]
    content = cluster.create_released_file("released", 100 * KIB)
    write_file(mount / "resident", 100 * KIB)
    write_file(mount / "new", 100 * KIB)
    cluster.run_firn("hsm", "archive", "--wait", mount / "resident")
    with hide_volumes(cluster, cluster.list_processes("archive"), outage):
        reader = cluster.start_blocked_reader(mount / "released")
        cluster.run_firn("hsm", "archive", mount / "new")
        assert cluster.run_firn("hsm", "release", mount / "resident", check=False).returncode == os.EX_TEMPFAIL
        wait_until(lambda: "restore_volume" in "".join(cluster.read_logs().values()), "a failed attempt to restore")
        assert "is not mounted" in cluster.run_firn("status", mount).stdout
    assert_same_bytes(reader.result(60), content)
    assert cluster.wait_until_idle()["archives_failed"] == 0
    cluster.run_firn("hsm", "release", "-r", mount)
    assert cluster.get_status()["archive"]["bad_copies_found"] == 0
    cluster.assert_fsck_passes()


def test_outage_of_the_volumes_of_one_node_blocks_no_restore(cluster):
    content = cluster.create_released_file("file", 100 * KIB)
    with hide_volumes(cluster, [cluster.get_process("archive-0")], "empty"):
        assert_same_bytes(call_within(30, (cluster.mounts[0] / "file").read_bytes), content)
        assert "cannot reach its volumes" in run_node_command(cluster, "safe-to-stop", "archive-1", check=False).stderr


def test_full_archive_fails_all_requests_and_leaves_no_tombstones(cluster, disk_faults):
    file_count = 600
    create_tree(cluster.mounts, "tree", file_count, KIB, files_per_directory=300)
    node = cluster.get_process("archive-0")
    with disk_faults.inject("available", 0, node):
        cluster.run_firn("hsm", "archive", "-r", cluster.mounts[0] / "tree")
        assert cluster.wait_until_idle()["archives_failed"] == file_count
        # Each file has had four attempts. Only one whose claim has expired needs a purge.
        assert cluster.get_status()["hsm"]["pending_purges"] < file_count
    assert {state["last_error"] for state in cluster.list_states("-r", cluster.mounts[0])} == {
        os.strerror(errno.ENOSPC)
    }
    cluster.archive_and_release(cluster.mounts[0] / "tree")


def test_file_that_does_not_fit_fails_no_other_archive(cluster):
    mount = cluster.mounts[0]
    move_to_tmpfs(cluster, "archive-0", 32 * MIB)
    small_paths = [mount / f"small{index}" for index in range(20)]
    for path in small_paths:
        write_file(path, 100 * KIB)
    write_file(mount / "z-large", 40 * MIB)
    assert cluster.run_firn("hsm", "archive", "-r", "--wait", mount, check=False).returncode == 1
    assert all(state["archived"] for state in cluster.list_states(*small_paths))
    assert cluster.get_state(mount / "z-large")["last_error"] == os.strerror(errno.ENOSPC)


@pytest.mark.cluster_options(repack_delay="1h")
def test_deletion_frees_the_space_of_a_full_node_without_the_repack_delay(cluster):
    mount = cluster.mounts[0]
    directory = Path(move_to_tmpfs(cluster, "archive-0", 32 * MIB).data_dir)
    content = cluster.create_released_file("kept", KIB)
    cluster.create_released_file("deleted", 8 * MIB)
    (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - 4 * MIB))  # Up to the reserve.
    (mount / "deleted").unlink()
    wait_until(lambda: shutil.disk_usage(directory).free > 10 * MIB, "the repack", 60, 0.5)
    assert_same_bytes((mount / "kept").read_bytes(), content)


@pytest.mark.cluster_options(archive_nodes=3, archive_drives=6)
def test_archives_avoid_a_node_that_fails_its_writes(cluster):
    mount = cluster.mounts[0]
    # The node with the least space is chosen last.
    node = move_to_tmpfs(cluster, "archive-0", 512 * MIB)
    move_to_tmpfs(cluster, "archive-1", 512 * MIB)
    move_to_tmpfs(cluster, "archive-2", 256 * MIB)
    make_volumes_read_only(node)
    for index in range(3):
        write_file(mount / str(index), MIB)
        cluster.run_firn("hsm", "archive", "--wait", mount / str(index), timeout=60)
    assert [entry["name"] for entry in cluster.get_status()["nodes"] if "last_write_error" in entry] == [node.name]
    assert f"{node.name} cannot store copies" in cluster.run_firn("status", mount).stdout


def test_archive_fails_if_a_required_node_fails_its_writes(cluster):
    path = cluster.mounts[0] / "file"
    write_file(path, MIB)
    make_volumes_read_only(cluster.get_process("archive-0"))
    assert cluster.run_firn("hsm", "archive", "--wait", path, check=False, timeout=60).returncode == 1
    assert cluster.get_state(path)["last_error"] == os.strerror(errno.EIO)


@pytest.mark.cluster_options(archive_nodes=4, fast_tier_capacity="50MiB")
def test_policy_releases_other_files_while_those_of_a_down_node_are_the_oldest(cluster):
    mount = cluster.mounts[0]
    for index in range(20):
        write_file(mount / f"old{index}", MIB)
    cluster.run_firn("hsm", "archive", "-r", "--wait", mount)
    cluster.kill(cluster.get_process(max(cluster.list_volumes(), key=lambda volume: volume["copies"])["node"]))
    for index in range(60):
        write_file(mount / f"new{index}", MIB)
    assert cluster.get_state(mount / "new0")["released"]


def test_restores_from_a_down_node_delay_none_from_a_live_one(cluster):
    mount = cluster.mounts[0]
    names = [f"old{index}" for index in range(40)]
    rows = [row for name in names for row in write_volumes(cluster, {name: make_content(name, KIB)}, (0,))]
    run_import(cluster, format_manifest(rows))
    content = cluster.create_released_file("new", 10 * KIB)
    cluster.kill(cluster.get_process("archive-0"))
    cluster.run_firn("hsm", "restore", *(mount / name for name in names))
    cluster.run_firn("hsm", "restore", "--wait", mount / "new", timeout=40)
    assert_same_bytes(call_within(30, (mount / "new").read_bytes), content)
