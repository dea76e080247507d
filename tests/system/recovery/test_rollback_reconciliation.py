"""An accepted rollback keeps the content of files, and can be undone (docs/operators/recovery.md)."""

import errno
import os
import time
from pathlib import Path

import pytest

from support.errors import get_errno
from support.files import KIB, MIB, make_content, write_file
from support.marks import requires_root
from support.recovery import (
    POSITION_DELAY,
    accept_metadata_disks,
    open_full_pipe,
    pause_running_archive,
    read_cluster_status,
    run_operator_command,
    save_metadata_disks,
    swap_metadata_disks,
    wait_for_chunk_bytes,
)
from support.waiting import wait_until

SIZE = 200 * KIB

pytestmark = [
    requires_root,
    pytest.mark.timeout(180),
    pytest.mark.cluster_options(mounts=1, shards=2, purge_delay="1h"),
]


def test_files_whose_chunks_are_gone_get_their_archive_copies_or_are_reported(cluster):
    root = cluster.mounts[0]
    contents = {name: write_file(root / name, SIZE) for name in ("unchanged", "rewritten", "deleted")}
    snapshot = save_metadata_disks(cluster, "old")
    contents["rewritten"] = write_file(root / "rewritten", 2 * SIZE, seed="second")
    (root / "deleted").unlink()
    cluster.archive_and_release(root / "unchanged", root / "rewritten")
    wait_for_chunk_bytes(cluster, 0)

    report = accept_metadata_disks(cluster, snapshot)

    assert (root / "unchanged").read_bytes() == contents["unchanged"]
    assert (root / "rewritten").read_bytes() == contents["rewritten"]
    assert get_errno((root / "deleted").read_bytes) == errno.EIO
    findings = {tuple(line.split()) for line in report.splitlines() if not line.startswith("Shard")}
    assert findings == {("updated", "/rewritten"), ("lost", "/deleted")}
    (root / "deleted").unlink()
    cluster.assert_fsck_passes()


def test_interrupted_acceptance_keeps_the_shard_halted_and_can_be_repeated(cluster):
    root = cluster.mounts[0]
    content = write_file(root / "released", SIZE)
    write_file(root / "deleted", SIZE)
    snapshot = save_metadata_disks(cluster, "old")
    (root / "deleted").unlink()
    cluster.archive_and_release(root / "released")
    wait_for_chunk_bytes(cluster, 0)
    swap_metadata_disks(cluster, snapshot)

    with open_full_pipe() as output:
        command = [cluster.binary_directory / "firn", "accept-history", "--config", cluster.directory / "firn.toml"]
        interrupted = cluster.spawn(*command, stdout=output)
        wait_until(lambda: "has ended" in run_operator_command(cluster, "status", check=False).stderr, "the command")
        cluster.kill_all()
        interrupted.kill()
    assert (
        "`firn accept-history` has ended"
        in cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False).stderr
    )
    report = run_operator_command(cluster, "accept-history").stdout

    cluster.start_all()
    assert report.split()[:2] == ["lost", "/deleted"]
    assert (root / "released").read_bytes() == content


@pytest.mark.cluster_options(archive_bandwidth="1MiB")
def test_copy_of_an_archive_that_ran_during_the_snapshot_survives_until_the_right_disks_return(cluster):
    path = cluster.mounts[0] / "file"
    content = write_file(path, 2 * MIB)
    with pause_running_archive(cluster, path):
        snapshot = save_metadata_disks(cluster, "old")
    cluster.archive_and_release(path)
    wait_for_chunk_bytes(cluster, 0)
    right_disks = save_metadata_disks(cluster, "right")

    accept_metadata_disks(cluster, snapshot)
    cluster.wait_until_idle()
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the purge of the abandoned attempt")
    accept_metadata_disks(cluster, right_disks)

    assert path.read_bytes() == content


def test_chunks_that_the_wrong_history_removes_survive_until_the_right_disks_return(cluster):
    root = cluster.mounts[0]
    old_content, update = write_file(root / "overwritten", 16 * MIB), make_content("update", 8 * MIB)
    deleted_content = write_file(root / "deleted", SIZE)
    cluster.run_firn("hsm", "archive", "--wait", root / "overwritten")
    snapshot = save_metadata_disks(cluster, "old")
    with (root / "overwritten").open("r+b") as file:
        file.write(update)
    wait_for_chunk_bytes(cluster, 16 * MIB + SIZE)
    right_disks = save_metadata_disks(cluster, "right")

    accept_metadata_disks(cluster, snapshot)
    wait_until(lambda: cluster.get_state(root / "overwritten")["released"], "the release")
    (root / "deleted").unlink()

    def are_all_chunks_handled():
        data = cluster.get_status()["data"]
        return data["quarantined_chunks"] == data["chunk_count"]

    wait_until(are_all_chunks_handled, "the removal events", 60)
    accept_metadata_disks(cluster, right_disks)

    assert (root / "overwritten").read_bytes() == update + old_content[len(update) :]
    assert (root / "deleted").read_bytes() == deleted_content
    cluster.assert_fsck_passes()


@pytest.mark.parametrize(
    "change",
    [
        lambda path: path.rename(path.with_name("renamed")),
        lambda path: path.chmod(0o600),
        lambda path: os.setxattr(path, "user.key", b"value"),
    ],
    ids=["rename", "chmod", "setxattr"],
)
def test_disks_that_lack_only_a_change_of_metadata_halt_the_shard(cluster, change):
    path = cluster.mounts[0] / "file"
    write_file(path, KIB)
    snapshot = save_metadata_disks(cluster, "old")
    change(path)
    time.sleep(POSITION_DELAY)

    swap_metadata_disks(cluster, snapshot)

    wait_until(lambda: read_cluster_status(cluster)["shards"][0]["halted"], "the halt")


@pytest.mark.parametrize(("role", "field"), [("data", "quarantined_chunks"), ("archive", "quarantined_copies")])
def test_drained_node_is_not_removed_while_it_has_the_data_of_the_lost_history(cluster, role, field):
    path = cluster.mounts[0] / "later"
    write_file(cluster.mounts[0] / "earlier", KIB)
    snapshot = save_metadata_disks(cluster, "old")
    content = write_file(path, SIZE) if role == "data" else cluster.create_released_file(path.name, SIZE)
    right_disks = save_metadata_disks(cluster, "right")
    accept_metadata_disks(cluster, snapshot)
    nodes = cluster.list_processes(role)
    wait_until(lambda: cluster.get_status()[role][field] == len(nodes), "the quarantine")

    for _ in nodes:
        cluster.run_firn("cluster", "add", "--dir", cluster.directory, role)
    for node in nodes:
        run_operator_command(cluster, "node", "drain", node.name)
    time.sleep(8)  # A drain with nothing to move takes 4 s.

    for node in nodes:
        assert "still holds data" in run_operator_command(cluster, "node", "remove", node.name, check=False).stderr
    accept_metadata_disks(cluster, right_disks)
    assert path.read_bytes() == content


@pytest.mark.parametrize(("drained_count", "is_removed"), [(3, False), (2, True)], ids=["three_drained", "two_removed"])
def test_disks_from_before_the_replacement_of_metadata_nodes_can_be_accepted(cluster, drained_count, is_removed):
    path = cluster.mounts[0] / "file"
    content = write_file(path, SIZE)
    snapshot = save_metadata_disks(cluster, "old")
    servers = cluster.list_processes("meta")[:drained_count]
    for _ in servers:
        cluster.run_firn("cluster", "add", "--dir", cluster.directory, "meta")
    for server in servers:
        run_operator_command(cluster, "node", "drain", server.name, "--wait")
        if is_removed:
            run_operator_command(cluster, "node", "remove", server.name)
            cluster.kill(server)

    accept_metadata_disks(cluster, snapshot)

    assert path.read_bytes() == content

    def have_drained_nodes_deleted_their_replicas():
        return is_removed or not any(list(Path(server.data_dir).glob("shard-*/CURRENT")) for server in servers)

    wait_until(have_drained_nodes_deleted_their_replicas, "the repeated moves", 90)
    cluster.assert_fsck_passes()


def test_disks_that_lack_only_a_change_that_no_storage_node_has_seen_halt_the_shard(cluster):
    path = cluster.mounts[0] / "file"
    write_file(path, KIB)
    snapshot = save_metadata_disks(cluster, "old")
    storage_nodes = cluster.list_processes("data") + cluster.list_processes("archive")
    cluster.kill(*storage_nodes)
    path.rename(path.with_name("renamed"))

    swap_metadata_disks(cluster, snapshot)
    for node in storage_nodes:
        cluster.start(node)

    def get_first_shard():
        shard = read_cluster_status(cluster)["shards"][0]
        return shard if shard["halted"] or shard["leader"] else None

    assert wait_until(get_first_shard, "the reports of the storage nodes")["halted"]
