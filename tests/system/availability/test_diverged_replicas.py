"""Replicas whose stores differ or are corrupt, although no read has failed."""

import os
import subprocess
from pathlib import Path

import pytest

from support.campaign import run_checked_load
from support.disk_faults import flip_bit
from support.files import KIB, assert_same_bytes, write_file
from support.marks import reproduces_open_bug
from support.recovery import run_operator_command, swap_metadata_disks
from support.waiting import wait_until

pytestmark = pytest.mark.cluster_options(shards=1, leader_balancing_delay="1s")

FILE_SIZE = 100 * KIB


def get_replica(cluster, name):
    return next(replica for replica in cluster.get_status()["shards"][0]["replicas"] if replica["node"] == name)


def wait_until_verified(cluster, name, divergence_count=0):
    def is_verified():
        replica = get_replica(cluster, name)
        is_scrubbed = replica.get("current") and replica["scrub_passes_completed"] > 0
        return is_scrubbed and replica["divergences_found"] == divergence_count

    wait_until(is_verified, f"a verified replica on {name}", timeout=60)


def wait_until_leading(cluster, name):
    wait_until(lambda: cluster.get_status()["shards"][0]["leader"] == name, f"leadership of {name}")


def wipe_node(cluster, name):
    """The node then gets a checkpoint, so its records are in table files and no longer in its log."""
    node = cluster.get_process(name)
    cluster.kill(node)
    cluster.wipe(node)
    cluster.start(node)
    wait_until_verified(cluster, name)


def delete_records(cluster, node, path_fid):
    """Deletes the inode, the extents and the chunk references of a file from the store of a killed node."""
    prefixes = [(table + path_fid.to_bytes(8, "big")).hex() for table in (b"i", b"x", b"c")]
    command = [cluster.binary_directory / "firn_delete_records", Path(node.data_dir) / "shard-1", *prefixes]
    assert int(subprocess.check_output(command)) >= len(prefixes)


@pytest.mark.load
@pytest.mark.timeout(300)
def test_diverged_replica_is_rebuilt_under_load(cluster):
    content = write_file(cluster.mounts[0] / "file", FILE_SIZE)
    fid = cluster.get_state(cluster.mounts[0] / "file")["fid"]
    wipe_node(cluster, "meta-0")
    with run_checked_load(cluster, call_timeout_ms=5000):
        node = cluster.get_process("meta-0")
        cluster.kill(node)
        delete_records(cluster, node, fid)
        cluster.start(node)
        wait_until_verified(cluster, "meta-0", divergence_count=1)
        wait_until_leading(cluster, "meta-0")
    assert (Path(node.data_dir) / "shard-1.corrupt").is_dir()
    assert [get_replica(cluster, name)["divergences_found"] for name in ("meta-1", "meta-2")] == [0, 0]
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), content)


def delete_table(cluster, node, table):
    command = [cluster.binary_directory / "firn_delete_records", Path(node.data_dir) / "shard-1", table.hex()]
    assert int(subprocess.check_output(command)) > 0


def create_attribute_that_the_leader_lacks(cluster):
    """Needs meta_scrub_interval=0, which stands for a loss after the leader's first pass. Returns the file's path."""
    path = cluster.mounts[0] / "file"
    path.touch()
    os.setxattr(path, "user.origin", b"run 17")
    fid = path.stat().st_ino
    # Filling the log flushes the store. After a checkpoint, the replica would replay its checks and find the loss.
    filler_path = cluster.mounts[0] / "filler"
    filler_path.touch()
    node = cluster.get_process("meta-0")

    def fill_log():
        os.setxattr(filler_path, "user.value", os.urandom(60 * KIB))
        return list(Path(node.data_dir).glob("shard-1/*.sst"))

    wait_until(fill_log, "a flush of the store", timeout=60, interval=0)
    for _ in range(50):
        fill_log()
    cluster.kill(node)
    delete_table(cluster, node, b"X" + fid.to_bytes(8, "big"))
    cluster.start(node)
    wait_until_leading(cluster, "meta-0")
    return path


@reproduces_open_bug("a leader that loses a record after its first pass answers reads of it wrongly")
@pytest.mark.cluster_options(meta_scrub_interval="0s")
def test_read_finds_a_record_that_only_a_verified_leader_has_lost(cluster):
    path = create_attribute_that_the_leader_lacks(cluster)

    assert os.listxattr(cluster.mounts[1] / path.name) == ["user.origin"]


@pytest.mark.cluster_options(meta_scrub_interval="0s")
def test_backup_has_the_records_that_only_the_leader_has_lost(cluster):
    """No record count covers extended attributes."""
    path = create_attribute_that_the_leader_lacks(cluster)
    backup_directory = cluster.scratch_directory / "backup"

    run_operator_command(cluster, "backup", "create", backup_directory)

    cluster.kill(*cluster.list_processes("mount"))
    swap_metadata_disks(cluster)
    run_operator_command(cluster, "backup", "restore", backup_directory)
    cluster.start_all()
    assert os.getxattr(path, "user.origin") == b"run 17"


def start_until_aborted(cluster, name):
    def count_aborts():
        return cluster.read_logs()[name].count("[critical]")

    abort_count = count_aborts()
    cluster.expected_aborts.add(name)
    cluster.run_firn("cluster", "start", "--dir", cluster.directory, name, check=False)
    wait_until(lambda: count_aborts() > abort_count and not cluster.get_process(name).pid, f"an abort of {name}")


@pytest.mark.parametrize("table", [b"c", b"S"], ids=["chunk_references", "sessions"])
def test_replica_that_fails_an_invariant_is_rebuilt_once_a_majority_has_applied_the_entry(cluster, table):
    """Without its chunk references, a replica aborts at the truncation; without its sessions, at its start."""
    contents = [write_file(cluster.mounts[0] / name, FILE_SIZE) for name in ("kept", "truncated")]
    wipe_node(cluster, "meta-2")
    node = cluster.get_process("meta-2")
    cluster.kill(node)
    delete_table(cluster, node, table)
    os.truncate(cluster.mounts[0] / "truncated", 0)
    start_until_aborted(cluster, "meta-2")

    # One other replica does not show that the entry can be applied.
    with cluster.pause(cluster.get_process("meta-1")):
        cluster.run_firn("cluster", "start", "--dir", cluster.directory, "meta-2", check=False)
        assert "no majority has applied it" in cluster.read_logs()["meta-2"]
    wait_until(lambda: not cluster.get_process("meta-2").pid, "the second abort")
    assert not (Path(node.data_dir) / "shard-1.corrupt").exists()

    write_file(cluster.mounts[0] / "later", 1)
    cluster.start(node)
    wait_until_verified(cluster, "meta-2", divergence_count=1)
    assert (Path(node.data_dir) / "shard-1.corrupt").is_dir()
    assert_same_bytes((cluster.mounts[1] / "kept").read_bytes(), contents[0])
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(meta_scrub_interval="2s")
def test_corrupt_table_file_is_replaced_without_a_restart(cluster):
    content = write_file(cluster.mounts[0] / "file", FILE_SIZE)
    wipe_node(cluster, "meta-2")
    node = cluster.get_process("meta-2")
    # The data block is cached or stale, so only the verification of the file reads it.
    for path in Path(node.data_dir).glob("shard-1/*.sst"):
        flip_bit(path, 10)
    wait_until_verified(cluster, "meta-2", divergence_count=1)
    assert cluster.get_process("meta-2").pid == node.pid
    assert "checksum mismatch" in cluster.read_logs()["meta-2"]
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), content)


@pytest.mark.timeout(240)
@pytest.mark.cluster_options(meta_scrub_interval="2s")
def test_corrupt_leader_lets_an_intact_voter_send_the_checkpoint(cluster):
    content = write_file(cluster.mounts[0] / "file", FILE_SIZE)
    wipe_node(cluster, "meta-0")
    wait_until_leading(cluster, "meta-0")
    absent_node = cluster.get_process("meta-2")
    cluster.kill(absent_node)
    cluster.wipe(absent_node)
    for path in Path(cluster.get_process("meta-0").data_dir).glob("shard-1/*.sst"):
        flip_bit(path, 10)
    wait_until(lambda: get_replica(cluster, "meta-0").get("disputed"), "a dispute")

    cluster.start(absent_node)

    wait_until_verified(cluster, "meta-2")
    wait_until_verified(cluster, "meta-0", divergence_count=1)
    assert_same_bytes((cluster.mounts[1] / "file").read_bytes(), content)
    cluster.assert_fsck_passes()


@pytest.mark.timeout(240)
@pytest.mark.cluster_options(meta_scrub_interval="2s")
def test_nothing_is_rebuilt_or_deleted_without_a_majority(cluster):
    paths = [cluster.mounts[0] / f"file-{index}" for index in range(3)]
    contents = [write_file(path, FILE_SIZE) for path in paths]
    fids = [state["fid"] for state in cluster.list_states(*paths)]
    cluster.run_firn("hsm", "archive", "--wait", *paths)
    nodes = cluster.list_processes("meta")
    for node in nodes:
        wipe_node(cluster, node.name)
    nodes = cluster.list_processes("meta")
    cluster.kill(*nodes)
    for node, fid in zip(nodes[:2], fids, strict=False):
        delete_records(cluster, node, fid)
    for node in nodes:
        cluster.start(node)

    def are_all_disputed():
        return all(replica.get("disputed") for replica in cluster.get_status()["shards"][0]["replicas"])

    wait_until(are_all_disputed, "a dispute")
    wait_until_leading(cluster, "meta-0")
    assert cluster.get_status()["disputed_shards"] == [1]
    assert "DISPUTED" in cluster.run_firn("status", cluster.mounts[0]).stdout

    paths.pop().unlink()
    contents.pop()

    # A start compares the inventory with the leader, which lacks one of the files.
    for node in cluster.list_processes("data") + cluster.list_processes("archive"):
        cluster.kill(node)
        cluster.start(node)

    def get_reconciled_status():
        status = cluster.get_status()
        is_busy = status["unreachable_nodes"] or status["data"]["is_reconciling"] or status["archive"]["is_reconciling"]
        return not is_busy and status

    status = wait_until(get_reconciled_status, "the inventories")
    assert (status["data"]["chunk_count"], status["archive"]["copy_count"]) == (9, 6)
    assert [replica["divergences_found"] for replica in status["shards"][0]["replicas"]] == [0, 0, 0]

    # The runbook's remedy keeps the state of meta-2.
    nodes = cluster.list_processes("meta")[:2]
    cluster.kill(*nodes)
    for node in nodes:
        store = Path(node.data_dir) / "shard-1"
        store.rename(store.with_suffix(".disputed"))
        cluster.start(node)
    for name in ("meta-0", "meta-1", "meta-2"):
        wait_until_verified(cluster, name)
    wait_until(lambda: not cluster.get_status()["disputed_shards"], "the end of the dispute")
    for path, content in zip(paths, contents, strict=True):
        assert_same_bytes((cluster.mounts[1] / path.name).read_bytes(), content)
    cluster.assert_fsck_passes()
