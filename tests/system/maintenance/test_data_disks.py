"""Data nodes with several disks, and of unequal capacity."""

import errno
import json
import os
import shutil
import subprocess
import tomllib
import uuid
from pathlib import Path

import pytest

from support.campaign import run_checked_load
from support.disk_faults import corrupt_stored_copies
from support.files import KIB, MIB, assert_same_bytes, write_file
from support.marks import requires_root
from support.stored_cluster import STORED_CLUSTER_DIRECTORY, compute_digest, load_cluster
from support.waiting import wait_until
from upgrades.test_stored_formats import start_on_new_ports


def run_disk_command(cluster, verb, *arguments, check=True):
    return cluster.run_firn("disk", verb, "--config", cluster.directory / "firn.toml", *arguments, check=check)


def list_disks(cluster, name="data-0"):
    lines = run_disk_command(cluster, "list", "--json", name).stdout.splitlines()
    return {disk["path"]: disk for disk in map(json.loads, lines)}


def list_configured_disks(cluster, name="data-0"):
    nodes = tomllib.loads((cluster.directory / "firn.toml").read_text())["nodes"]
    return next(node.get("disks") for node in nodes if node["name"] == name)


def wait_for_disk(cluster, name, path, **expected):
    def has_expected_fields():
        disk = list_disks(cluster, name)[path]
        return all(disk[field] == value for field, value in expected.items())

    wait_until(has_expected_fields, f"{path} of {name} with {expected}", timeout=90, interval=0.5)


def write_until_disk_has_error(cluster, name, path, message):
    """A disk gets a chunk only while it is its node's emptiest."""

    def has_error():
        write_file(cluster.mounts[0] / f"filler-{uuid.uuid4()}", MIB)
        return message in list_disks(cluster, name)[path]["error"]

    wait_until(has_error, f"an error of {path} of {name}", timeout=120, interval=0.3)


def wait_until_settled(cluster):
    def is_settled():
        listing = cluster.run_firn("node", "list", "--config", cluster.directory / "firn.toml", "--json").stdout
        nodes = json.loads(listing)["nodes"]
        return not json.loads(listing)["moves"] and all(node["state"] == "active" for node in nodes)

    wait_until(is_settled, "the end of all moves", timeout=90, interval=0.5)


def write_files(cluster, count, size):
    return {str(index): write_file(cluster.mounts[0] / str(index), size + index) for index in range(count)}


def assert_files(cluster, contents):
    for name, content in contents.items():
        assert_same_bytes((cluster.mounts[-1] / name).read_bytes(), content, name)


def mount_tmpfs(path, size):
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "disk", path], check=True)


def count_sockets(process):
    links = [os.path.realpath(path) for path in Path(f"/proc/{process.pid}/fd").iterdir()]
    return sum("socket:" in link for link in links)


@pytest.mark.cluster_options(data_disks=60, shards=2)
def test_one_process_serves_sixty_disks(cluster):
    contents = write_files(cluster, 180, 100 * KIB)
    node = cluster.get_process("data-0")
    assert {path.name for path in Path(node.data_dir).glob("disk*")} == {f"disk{index}" for index in range(60)}
    wait_until(lambda: all(disk["chunk_count"] > 0 for disk in list_disks(cluster).values()), "chunks on each disk")
    assert count_sockets(node) < 60
    # The start has listed all disks at once.
    wait_until(lambda: len(os.listdir(f"/proc/{node.pid}/task")) < 60, "fewer threads than disks", timeout=60)
    cluster.kill_all()
    cluster.start_all()
    assert_files(cluster, contents)
    cluster.assert_fsck_passes()

    run_disk_command(cluster, "drain", "--wait", "data-0", "disk7")
    run_disk_command(cluster, "remove", "data-0", "disk7")
    cluster.restart_all(data_disks=61)
    assert set(list_disks(cluster)) == {f"disk{index}" for index in range(61)} - {"disk7"}
    refusal = cluster.run_firn("cluster", "up", "--dir", cluster.directory, "--data-disks", 2, check=False)
    assert (refusal.returncode, "firn disk drain" in refusal.stderr) == (2, True)


@pytest.mark.load
@pytest.mark.timeout(400)
@pytest.mark.cluster_options(data_disks=4, data_nodes=4, shards=2, replacement_delay="8s")
def test_disks_fail_hang_vanish_and_are_replaced_under_load(cluster, disk_faults):
    directories = [Path(cluster.get_process(f"data-{index}").data_dir) for index in range(4)]
    with run_checked_load(cluster):
        with disk_faults.inject_at("fail_sync", errno.EIO, [directories[0] / "disk1"]):
            write_until_disk_has_error(cluster, "data-0", "disk1", "Input/output error")
            wait_for_disk(cluster, "data-0", "disk1", state="failed", chunk_count=0)
            assert "data-0: disk1: " in cluster.run_firn("status", cluster.mounts[0]).stdout
        wait_for_disk(cluster, "data-0", "disk1", state="active")

        with disk_faults.inject_at("slow_sync", 25_000, [directories[1] / "disk2"]):
            write_until_disk_has_error(cluster, "data-1", "disk2", "has not returned")
        wait_for_disk(cluster, "data-1", "disk2", state="active")

        (directories[2] / "disk0").rename(cluster.scratch_directory / "unmounted")
        (directories[2] / "disk0").mkdir()
        wait_for_disk(cluster, "data-2", "disk0", state="failed", chunk_count=0)
        assert list((directories[2] / "disk0").iterdir()) == []
        run_disk_command(cluster, "replace", "data-2", "disk0")
        wait_until(lambda: list_disks(cluster, "data-2")["disk0"]["chunk_count"] > 0, "chunks on the new disk")
        wait_until_settled(cluster)


@pytest.mark.cluster_options(data_disks=3, shards=2)
def test_start_with_missing_old_and_swapped_disks(cluster):
    node, other = cluster.get_process("data-0"), cluster.get_process("data-1")
    directory = Path(node.data_dir)
    write_files(cluster, 12, MIB)
    with cluster.pause(node):
        shutil.copytree(directory / "disk1", cluster.scratch_directory / "old")
    contents = write_files(cluster, 24, 200 * KIB)
    cluster.stop_all()
    shutil.rmtree(directory / "disk1")
    (cluster.scratch_directory / "old").rename(directory / "disk1")
    shutil.rmtree(directory / "disk0")
    (Path(other.data_dir) / "disk0").rename(directory / "disk0")
    (Path(other.data_dir) / "disk0").mkdir()
    foreign_files = sorted((directory / "disk0").rglob("*"))

    cluster.start_all(purge_delay="1s")
    assert_files(cluster, contents)
    for name, error in (("data-0", "another disk"), ("data-1", "is empty")):
        wait_for_disk(cluster, name, "disk0", state="failed", chunk_count=0)
        assert error in list_disks(cluster, name)["disk0"]["error"]
    cluster.assert_fsck_passes()
    assert sorted((directory / "disk0").rglob("*")) == foreign_files


@pytest.mark.cluster_options(shards=2)
def test_node_with_one_disk_gets_more_and_gives_one_up(cluster):
    contents = write_files(cluster, 20, 300 * KIB)
    disk = cluster.scratch_directory / "new disk"
    for arguments, message in (
        (("add", "data-0", disk), "No such file"),
        (("add", "data-0", cluster.scratch_directory), "must be empty"),
        (("add", "meta-0", disk), "not a data node"),
        (("add", "data-0", "../other"), "inside the data directory"),
        (("drain", "data-0", "."), "last active disk"),
        (("drain", "data-0", "unknown"), "has no disk"),
    ):
        result = run_disk_command(cluster, *arguments, check=False)
        assert (result.returncode, message in result.stderr) == (2, True), result.stderr
    assert list_configured_disks(cluster) is None

    disk.mkdir()
    for _ in range(2):
        run_disk_command(cluster, "add", "data-0", f"{disk}/")
    assert list_configured_disks(cluster) == [".", str(disk)]
    assert "drain" in run_disk_command(cluster, "remove", "data-0", ".", check=False).stderr
    run_disk_command(cluster, "drain", "--wait", "data-0", ".")
    run_disk_command(cluster, "remove", "data-0", ".")
    assert list_configured_disks(cluster) == [str(disk)]

    cluster.restart_all()
    assert list(list_disks(cluster)) == [str(disk)]
    cluster.assert_fsck_passes()
    with cluster.pause(cluster.get_process("data-1"), cluster.get_process("data-2")):
        assert_files(cluster, contents)


@requires_root
@pytest.mark.cluster_options(shards=2)
def test_small_node_and_small_disk_add_to_the_capacity(stopped_cluster):
    def get_capacity():
        return cluster.get_status()["fast_tier"]["capacity"]

    cluster = stopped_cluster
    cluster.start_all()
    cluster.stop_all()
    for index in range(3):
        mount_tmpfs(cluster.directory / f"data/data-{index}", 128 * MIB)
    cluster.start_all()
    contents = write_files(cluster, 100, 512 * KIB)
    wait_until(lambda: get_capacity() == 112 * MIB, "the capacity of one node")

    def has_capacity(expected):
        capacity = get_capacity()
        assert capacity >= 112 * MIB
        return capacity == pytest.approx(expected, rel=0.005)

    mount_tmpfs(cluster.directory / "data/data-3", 32 * MIB)
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, "data")
    wait_until(lambda: has_capacity((3 * 112 + 28) * MIB / 3), "the capacity with the small node")
    mount_tmpfs(cluster.directory / "data/data-3/disk1", 16 * MIB)
    run_disk_command(cluster, "add", "data-3", "disk1")
    expected_capacity = (3 * 112 + 28 + 14) * MIB / 3
    wait_until(lambda: has_capacity(expected_capacity), "the capacity with the small disk")
    wait_until(
        lambda: shutil.disk_usage(cluster.mounts[1]).total == pytest.approx(expected_capacity, rel=0.005), "df's size"
    )
    wait_until_settled(cluster)
    assert not any(state["released"] for state in cluster.list_states("-r", cluster.mounts[0]))
    assert_files(cluster, contents)
    cluster.assert_fsck_passes()


@requires_root
@pytest.mark.cluster_options(data_disks=4, shards=2)
def test_disks_on_one_file_system_count_its_space_once(stopped_cluster):
    def wait_for_capacity():
        wait_until(lambda: cluster.get_status()["fast_tier"]["capacity"] == 112 * MIB, "the capacity of one tmpfs")
        wait_until(lambda: shutil.disk_usage(cluster.mounts[1]).total == 112 * MIB, "df's size")

    cluster = stopped_cluster
    cluster.start_all()
    cluster.stop_all()
    for index in range(3):
        mount_tmpfs(cluster.directory / f"data/data-{index}", 128 * MIB)
    cluster.start_all()
    wait_for_capacity()
    cluster.stop_all()
    for index in range(3):
        shutil.rmtree(cluster.directory / f"data/data-{index}/disk0")
    cluster.start_all()
    wait_for_capacity()


@pytest.mark.cluster_options(data_disks=1, shards=2)
def test_wait_for_a_drain_ends_if_a_chunk_is_lost(cluster):
    content = write_file(cluster.mounts[0] / "lost", 100 * KIB)
    nodes = cluster.list_processes("data")
    wait_until(lambda: all(list_disks(cluster, node.name)["disk0"]["chunk_count"] for node in nodes), "3 replicas")
    with cluster.pause(*nodes):
        for node in nodes:
            corrupt_stored_copies(node, content)
    run_disk_command(cluster, "add", "data-0", "disk1")
    result = run_disk_command(cluster, "drain", "--wait", "data-0", "disk0", check=False)
    assert (result.returncode, "firn fsck" in result.stderr) == (1, True), result.stderr
    (cluster.mounts[0] / "lost").unlink()
    wait_for_disk(cluster, "data-0", "disk0", state="drained")


@pytest.mark.cluster_options(shards=2)
def test_two_paths_of_one_directory_are_one_disk(cluster):
    directory = cluster.scratch_directory / "disk"
    directory.mkdir()
    paths = [cluster.scratch_directory / f"link{index}" for index in range(8)]
    for path in paths:
        path.symlink_to(directory)
    cluster.stop_all()
    config = cluster.directory / "firn.toml"
    line = 'name = "data-0"\n'
    config.write_text(config.read_text().replace(line, f"{line}disks = {json.dumps(list(map(str, paths)))}\n"))
    cluster.start_all()
    wait_until(lambda: any(disk["state"] == "active" for disk in list_disks(cluster).values()), "an active disk")
    contents = write_files(cluster, 16, 100 * KIB)
    assert len(list(directory.iterdir())) == 1
    wait_until(lambda: sum("same disk" in disk["error"] for disk in list_disks(cluster).values()) == 7, "the errors")
    assert_files(cluster, contents)


@pytest.mark.cluster_options(shards=2)
def test_empty_mount_point_is_not_formatted_if_only_the_data_directory_has_chunks(cluster):
    write_files(cluster, 4, 100 * KIB)
    disk = cluster.scratch_directory / "disk"
    disk.mkdir()
    run_disk_command(cluster, "add", "data-0", disk)
    node = cluster.get_process("data-0")
    cluster.kill(node)
    shutil.rmtree(Path(node.data_dir) / "index")
    disk.rename(cluster.scratch_directory / "unmounted")
    disk.mkdir()
    cluster.start(node)
    assert list(disk.iterdir()) == []
    (cluster.scratch_directory / "unmounted").rename(disk)
    wait_for_disk(cluster, "data-0", str(disk), state="active")


@requires_root
@pytest.mark.parametrize("name", ["version-1", "version-4"])
def test_stored_cluster_moves_to_several_disks_once_it_is_finalized(stopped_cluster, name):
    cluster = stopped_cluster
    expected = load_cluster(cluster, STORED_CLUSTER_DIRECTORY / f"{name}.tar.xz")
    start_on_new_ports(cluster, mounts=1, data_disks=2, archive_mount_latency="100ms")
    assert "firn upgrade finalize" in list_disks(cluster)["disk0"]["error"]
    assert list(cluster.directory.glob("data/data-*/disk*")) == []

    def try_finalize():
        return cluster.run_firn("upgrade", "finalize", cluster.mounts[0], check=False).returncode == 0

    wait_until(try_finalize, "the upgrade", timeout=90, interval=1)
    for node in cluster.list_processes("data"):
        wait_until(lambda node=node: list(list_disks(cluster, node.name)) == ["disk0", "disk1"], "the move")
    cluster.restart_all()
    digests = {path: compute_digest((cluster.mounts[0] / path).read_bytes()) for path in expected["digests"]}
    assert digests == expected["digests"]
    cluster.assert_fsck_passes()
