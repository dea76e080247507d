"""`firn status` and `firn fsck` on real processes."""

import errno
import json
import os
import threading
from pathlib import Path

import pytest

from support.disk_faults import corrupt_stored_copies, find_stored_copies
from support.errors import raises_errno
from support.files import KIB, MIB, create_tree, write_file
from support.waiting import call_within, start_call, wait_until


def run_fsck(cluster, *options):
    result = cluster.run_firn("fsck", "--json", *options, cluster.mounts[0], check=False)
    return result.returncode, json.loads(result.stdout)


def test_status_counts_files_bytes_and_restores(cluster):
    create_tree(cluster.mounts, "tree", file_count=10, file_size=64 * KIB)
    wait_until(lambda: cluster.get_status()["data"]["bytes_used"] == 3 * 640 * KIB, "three replicas")
    cluster.archive_and_release(cluster.mounts[0] / "tree")
    cluster.run_firn("hsm", "restore", "-r", "--wait", cluster.mounts[1] / "tree")

    status = cluster.get_status()
    assert status["files"] == status["hsm"]["restores_completed"] == status["archive"]["objects"] == 10
    assert status["archive"]["bytes_stored"] == 2 * status["archive"]["bytes_read"] == 2 * 640 * KIB
    assert len(status["archive"]["drives"]) == 8
    assert all(shard["leader"] and len(shard["replicas"]) == 3 for shard in status["shards"])
    assert status["archive"]["available_bytes"] > 0
    wait_until(lambda: not any(r["lag"] for s in cluster.get_status()["shards"] for r in s["replicas"]), "no lag")
    assert "10 files" in cluster.run_firn("status", cluster.mounts[0]).stdout


def test_status_names_a_paused_node_and_the_restarts_that_are_unsafe(cluster):
    def list_safe_nodes():
        return [node["name"] for node in call_within(10, cluster.get_status)["nodes"] if node.get("safe_to_restart")]

    wait_until(lambda: len(list_safe_nodes()) == 3, "three current replicas")
    with cluster.pause(cluster.get_process("meta-1")):
        assert list_safe_nodes() == []
        assert cluster.get_status()["unreachable_nodes"] == ["meta-1"]


def test_status_and_node_list_show_a_dead_mover(cluster):
    def list_reachable_movers():
        listing = cluster.run_firn("node", "list", "--json", "--config", cluster.directory / "firn.toml").stdout
        return {node["name"]: node["reachable"] for node in json.loads(listing)["nodes"] if node["role"] == "mover"}

    assert list_reachable_movers() == {"mover-0": True, "mover-1": True}
    mover = cluster.get_process("mover-1")
    cluster.kill(mover)
    wait_until(lambda: cluster.get_status()["unreachable_nodes"] == ["mover-1"], "the detection")
    assert list_reachable_movers() == {"mover-0": True, "mover-1": False}
    cluster.start(mover)
    wait_until(lambda: cluster.get_status()["unreachable_nodes"] == [], "the mover's return")


@pytest.mark.parametrize(("role", "field"), [("archive", "lost_copies"), ("data", "lost_chunks")])
def test_status_counts_lost_data_until_its_file_is_deleted(cluster, role, field):
    path = cluster.mounts[0] / "file"
    content = write_file(path, 60 * KIB)
    if role == "archive":
        cluster.archive_and_release(path)
    nodes = cluster.list_processes(role)
    wait_until(lambda: all(find_stored_copies(node, content) for node in nodes), "all copies")
    for node in nodes:
        corrupt_stored_copies(node, content)
    with raises_errno(errno.EIO):
        (cluster.mounts[1] / "file").read_bytes()
    wait_until(lambda: cluster.get_status()[role][field] == len(nodes), "the count of lost copies")
    assert "cannot be rebuilt" in cluster.run_firn("status", cluster.mounts[0]).stdout
    path.unlink()
    wait_until(lambda: cluster.get_status()[role][field] == 0, "the end of the loss", timeout=60)


@pytest.mark.cluster_options(fast_tier_capacity="64MiB")
def test_statfs_and_status_show_the_configured_capacity(cluster):
    def get_space():
        statistics = os.statvfs(cluster.mounts[1])
        return statistics.f_blocks * statistics.f_frsize, statistics.f_bavail * statistics.f_frsize

    assert get_space() == (64 * MIB, 64 * MIB)
    create_tree(cluster.mounts, "tree", file_count=10, file_size=MIB, files_per_directory=2)
    wait_until(lambda: get_space() == (64 * MIB, 54 * MIB), "the new usage")
    expected = {"capacity": 64 * MIB, "resident_bytes": 10 * MIB, "available_bytes": 54 * MIB}
    assert expected.items() <= cluster.get_status()["fast_tier"].items()


def test_status_shows_the_oldest_wait(cluster):
    for name in ("older", "newer"):
        cluster.create_released_file(name, 64 * KIB)
    assert cluster.get_status()["hsm"]["oldest_wait"] is None
    movers = cluster.list_processes("mover")
    cluster.kill(*movers)
    cluster.run_firn("hsm", "restore", cluster.mounts[0] / "older")
    wait_until(lambda: cluster.get_status()["hsm"]["oldest_wait"]["age_ms"] > 500, "a growing age")
    reader = cluster.start_blocked_reader(cluster.mounts[0] / "newer")

    state = cluster.get_state(cluster.mounts[0] / "older")
    prefix = f"the restore of FID {state['fid']} for uid {os.getuid()} waits for "

    def wait_for_reason(suffix):
        wait_until(lambda: cluster.get_status()["hsm"]["oldest_wait"]["reason"] == prefix + suffix, suffix)
        assert prefix + suffix in cluster.run_firn("status", cluster.mounts[0]).stdout

    wait_for_reason("a mover; no answer from mover-0, mover-1")
    archive_nodes = cluster.list_processes("archive")
    cluster.kill(*archive_nodes)
    cluster.start(movers[0])
    wait_for_reason("an archive node; no answer from archive-0, archive-1")
    cluster.start(archive_nodes[0])
    reader.result(timeout=60)
    wait_until(lambda: cluster.get_status()["hsm"]["oldest_wait"] is None, "the end of the wait")


def test_fsck_finds_lost_and_corrupted_chunks(cluster):
    content = write_file(cluster.mounts[0] / "file", 256 * KIB)
    cluster.assert_fsck_passes()
    files = [path for node in cluster.list_processes("data") for path in Path(node.data_dir).rglob("*")]
    for path in filter(Path.is_file, files):
        if (offset := path.read_bytes().find(content[:64])) >= 0:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(64))
    exit_status, report = run_fsck(cluster, "--verify-content")
    assert (exit_status, report["missing_chunks"], len(report["details"])) == (1, 3, 3)


def test_fsck_fails_with_a_node_down(cluster):
    cluster.kill(cluster.get_process("archive-1"))
    exit_status, report = run_fsck(cluster)
    assert (exit_status, report["errors"]) == (1, ["cannot scan archive-1: UNREACHABLE"])


def test_fsck_passes_during_concurrent_changes(cluster):
    create_tree(cluster.mounts, "tree", file_count=3000, file_size=0)
    stop = threading.Event()

    def change_namespace(index):
        base = cluster.mounts[index % 2] / "tree"
        source, target = (base / f"model{model}/moving{index}" for model in (index, 15 - index))
        source.mkdir()
        while not stop.is_set():
            write_file(source / "file", 8 * KIB)
            os.link(source / "file", base / f"link{index}")
            source, target = source.rename(target), source
            (source / "file").unlink()
            (base / f"link{index}").unlink()

    writers = [start_call(change_namespace, index) for index in range(6)]
    try:
        for _ in range(5):
            exit_status, report = run_fsck(cluster)
            assert exit_status == 0, report
            assert not any(report.values())
    finally:
        stop.set()
    for writer in writers:
        writer.result(timeout=30)
