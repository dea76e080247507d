"""Procedures of the runbook on archive copies that are lost, imported, or beside an absent node."""

import json
import os
from pathlib import Path

import pytest

from support.archive_nodes import locate_copy, run_node_command
from support.files import KIB, list_regular_files, write_file
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.recovery import run_operator_command
from support.waiting import call_within, wait_until

FILE_SIZE = 100 * KIB

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, meta_threads=1, movers=1, mounts=1)]


def truncate_copies(cluster, content):
    for process in cluster.list_processes("archive"):
        for volume in list_regular_files(Path(process.data_dir) / "volumes"):
            if (offset := volume.read_bytes().find(content)) >= 0:
                with volume.open("r+b") as file:
                    file.truncate(offset)


def wait_for_node_state(cluster, name, state):
    def has_state():
        nodes = json.loads(run_operator_command(cluster, "node", "list", "--json").stdout)["nodes"]
        return any(node["name"] == name and node["state"] == state for node in nodes)

    wait_until(has_state, f"state {state} of {name}", 60, interval=0.5)


@pytest.mark.parametrize("omits_release", [False, True])
def test_archive_replaces_lost_copies_of_a_resident_file(cluster, omits_release):
    path = cluster.mounts[0] / "file"
    content = write_file(path, FILE_SIZE)
    cluster.run_firn("hsm", "archive", "--wait", path)
    truncate_copies(cluster, content)
    cluster.run_firn("fsck", cluster.mounts[0], check=False)
    wait_until(lambda: cluster.get_status()["archive"]["lost_copies"] == 2, "two lost copies")
    if not omits_release:
        cluster.run_firn("hsm", "release", path, check=False)

    cluster.run_firn("hsm", "archive", "--wait", path)
    assert cluster.get_status()["hsm"]["archives_completed"] == 2
    path.unlink()
    cluster.run_firn("undelete", path)
    assert path.read_bytes() == content


def test_archive_never_succeeds_for_a_file_without_a_copy(cluster):
    resident, released = cluster.mounts[0] / "resident", cluster.mounts[0] / "released"
    content = write_file(resident, FILE_SIZE)
    write_file(released, FILE_SIZE)
    cluster.run_firn("hsm", "archive", "--wait", resident)
    cluster.archive_and_release(released)
    with cluster.pause_archive():
        truncate_copies(cluster, content)
        assert cluster.run_firn("hsm", "archive", "--wait", resident, check=False).returncode == os.EX_TEMPFAIL
    result = cluster.run_firn("hsm", "archive", "--wait", resident, released, check=False)
    assert (result.returncode, str(released) in result.stderr, str(resident) in result.stderr) == (1, True, False)
    assert cluster.get_status()["hsm"]["archives_completed"] == 3


def test_safe_to_stop_refuses_at_once_after_the_loss_of_the_other_volume(cluster):
    def is_safe_to_stop():
        return run_node_command(cluster, "safe-to-stop", "archive-1", check=False).returncode == 0

    def get_repaired_count():
        return cluster.get_status()["archive"]["copies_repaired"]

    content = cluster.create_released_file("file", FILE_SIZE)
    wait_until(is_safe_to_stop, "the first inventory", 60, interval=0.25)
    locate_copy(cluster.get_process("archive-0"), content)[0].unlink()
    assert not is_safe_to_stop() or get_repaired_count() == 1
    wait_until(is_safe_to_stop, "the rebuild", 60, interval=0.25)
    assert get_repaired_count() == 1


@pytest.mark.cluster_options(archive_nodes=3)
@pytest.mark.parametrize("stops_node", [False, True])
def test_imported_volume_is_retired_beside_a_drained_node(cluster, stops_node):
    run_import(cluster, format_manifest(write_volumes(cluster, {"file": b"content"}, node_indexes=(0,))))
    (volume,) = cluster.list_volumes()
    run_operator_command(cluster, "node", "drain", "archive-2", "--wait")
    if stops_node:
        cluster.kill(cluster.get_process("archive-2"))

    arguments = ("volume", "retire", "--wait", cluster.mounts[0], volume["volume"])
    command = cluster.spawn(cluster.binary_directory / "firn", *arguments)
    wait_until(lambda: command.poll() is not None, "the end of the retirement", 20)
    assert command.returncode == 0


@pytest.mark.cluster_options(archive_nodes=3)
@pytest.mark.parametrize("stops_node", [False, True])
def test_lost_copy_is_counted_beside_a_drained_node(cluster, stops_node):
    run_operator_command(cluster, "node", "drain", "archive-2", "--wait")
    content = cluster.create_released_file("file", FILE_SIZE)
    if stops_node:
        cluster.kill(cluster.get_process("archive-2"))

    truncate_copies(cluster, content)
    cluster.spawn(cluster.binary_directory / "firn", "fsck", cluster.mounts[0])
    wait_until(lambda: cluster.get_status()["archive"]["lost_copies"] > 0, "a lost copy", 20)


@pytest.mark.cluster_options(archive_nodes=1, replacement_delay="6s")
@pytest.mark.parametrize("has_outage", [False, True])
def test_copies_are_in_two_domains_after_an_outage(cluster, has_outage):
    for name in ("archive-1", "archive-2"):
        cluster.run_firn("cluster", "add", "--dir", cluster.directory, "archive", "--domain", "rack")
        wait_for_node_state(cluster, name, "active")
    path = cluster.mounts[0] / "file"
    content = write_file(path, FILE_SIZE)
    if has_outage:
        process = cluster.get_process("archive-0")
        cluster.kill(process)
        command = cluster.spawn("timeout", 15, cluster.binary_directory / "firn", "hsm", "archive", "--wait", path)
        command.wait()  # The archive may end now, or wait for the node.
        cluster.start(process)
        wait_for_node_state(cluster, "archive-0", "active")
    cluster.run_firn("hsm", "archive", "--wait", path)

    def has_copy_outside_rack():
        return any(volume["node"] == "archive-0" and volume["copies"] for volume in cluster.list_volumes())

    wait_until(has_copy_outside_rack, "a copy on archive-0", 20, interval=0.5)
    cluster.run_firn("hsm", "release", path)
    cluster.kill(cluster.get_process("archive-1"), cluster.get_process("archive-2"))
    assert call_within(60, path.read_bytes) == content
