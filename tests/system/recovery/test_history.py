"""Metadata that is empty, old or from another history destroys nothing (docs/operators/recovery.md)."""

import json
import shutil
import time

import pytest

from support.files import KIB, write_file
from support.marks import requires_root
from support.recovery import run_operator_command
from support.stored_cluster import STORED_CLUSTER_DIRECTORY, load_cluster
from support.waiting import wait_until
from upgrades.test_stored_formats import assert_digests, start_on_new_ports

# Longer than purge_delay, the first inventory and the reclamation of volumes and segments together.
DELETION_TIME = 5

pytestmark = requires_root


def copy_metadata(cluster, name):
    """Returns a copy of the directories of all metadata nodes, which are stopped."""
    target = cluster.scratch_directory / name
    for directory in cluster.directory.glob("data/meta-*"):
        shutil.copytree(directory, target / directory.name)
    return target


def replace_metadata(cluster, source):
    """Leaves the metadata nodes without directories if `source` is None."""
    for directory in cluster.directory.glob("data/meta-*"):
        shutil.rmtree(directory)
    if source:
        shutil.copytree(source, cluster.directory / "data", dirs_exist_ok=True)


def list_stored_files(cluster):
    paths = [*cluster.directory.glob("data/data-*/segments/*/*"), *cluster.directory.glob("data/archive-*/volumes/*/*")]
    return set(paths)


def write_files(cluster, name):
    """Writes a resident and a released file in the root directory, and returns their contents by name."""
    contents = {f"{name}-resident": write_file(cluster.mounts[0] / f"{name}-resident", 2048 * KIB)}
    return contents | {f"{name}-released": cluster.create_released_file(f"{name}-released", 100 * KIB)}


def assert_contents(cluster, contents):
    assert {name: (cluster.mounts[0] / name).read_bytes() for name in contents} == contents


def run_with_config(cluster, command, *arguments, check=True):
    return cluster.run_firn(command, "--config", cluster.directory / "firn.toml", *arguments, check=check)


def start_halted_cluster(cluster):
    result = cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False)
    assert result.returncode == 1
    assert "is halted" in result.stderr
    assert "firn accept-history" in result.stderr


@pytest.mark.cluster_options(mounts=1)
@pytest.mark.parametrize("is_empty", [True, False], ids=["empty", "old"])
def test_wrong_metadata_halts_the_cluster_until_the_right_disks_return(cluster, is_empty):
    contents = write_files(cluster, "first")
    cluster.stop_all()
    old_metadata = copy_metadata(cluster, "old")
    cluster.start_all()
    contents |= write_files(cluster, "second")
    cluster.stop_all()
    right_metadata = copy_metadata(cluster, "right")

    replace_metadata(cluster, None if is_empty else old_metadata)
    start_halted_cluster(cluster)
    status = run_with_config(cluster, "status", "--json", check=False)
    assert status.returncode == 1
    assert "is halted" in status.stderr
    assert json.loads(status.stdout)["shards"][0]["halted"]
    assert cluster.run_firn("fsck", cluster.mounts[0], check=False).returncode != 0
    backup = run_operator_command(cluster, "backup", "create", cluster.scratch_directory / "backup", check=False)
    assert (backup.returncode, "is halted" in backup.stderr) == (1, True)
    time.sleep(DELETION_TIME)
    logs = cluster.read_logs()
    assert all("is halted" in logs[name] for name in ("data-0", "archive-0"))
    cluster.stop_all()

    replace_metadata(cluster, right_metadata)
    cluster.start_all()
    assert_contents(cluster, contents)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(mounts=1)
def test_chunk_stored_during_the_last_poll_halts_an_empty_shard(cluster):
    """The data nodes keep running, and repeat a poll that began before they had the chunk."""
    servers = cluster.list_processes("meta")
    write_file(cluster.mounts[0] / "file", 100 * KIB)
    cluster.kill(*servers)
    for server in servers:
        cluster.wipe(server)

    start_halted_cluster(cluster)


@pytest.mark.cluster_options(mounts=1, purge_delay="1h")
def test_accepted_rollback_keeps_newer_data_in_quarantine_and_issues_new_fids(cluster):
    old_contents = write_files(cluster, "first")
    cluster.stop_all()
    old_metadata = copy_metadata(cluster, "old")
    cluster.start_all()
    new_contents = write_files(cluster, "second")
    lost_fids = {(cluster.mounts[0] / name).stat().st_ino for name in new_contents}
    cluster.stop_all()
    right_metadata = copy_metadata(cluster, "right")

    replace_metadata(cluster, old_metadata)
    start_halted_cluster(cluster)
    assert "Shard 1 serves" in run_with_config(cluster, "accept-history").stdout
    cluster.restart_all()
    assert_contents(cluster, old_contents)
    assert not lost_fids & {(cluster.mounts[0] / name).stat().st_ino for name in write_files(cluster, "third")}
    cluster.assert_fsck_passes()
    status = cluster.get_status()
    assert status["data"]["quarantined_chunks"] >= 3
    assert status["archive"]["quarantined_copies"] == 2
    assert "quarantine" in cluster.read_logs()["archive-0"]

    # The operator has been wrong, and finds the right disks after all.
    cluster.stop_all()
    replace_metadata(cluster, right_metadata)
    start_halted_cluster(cluster)
    run_with_config(cluster, "accept-history")
    cluster.restart_all(purge_delay="1s")
    assert_contents(cluster, old_contents | new_contents)
    cluster.run_firn("rm", "-r", *cluster.mounts[0].iterdir())
    cluster.wait_until_empty()
    wait_until(lambda: not list_stored_files(cluster), "the end of the quarantine", timeout=60)


def test_cluster_of_format_version_1_is_protected_at_its_first_start(stopped_cluster):
    cluster = stopped_cluster
    expected = load_cluster(cluster, STORED_CLUSTER_DIRECTORY / "version-1.tar.xz")
    right_metadata = copy_metadata(cluster, "right")
    stored_files = list_stored_files(cluster)

    replace_metadata(cluster, None)
    with pytest.raises(AssertionError, match="is halted"):
        start_on_new_ports(cluster, mounts=1, purge_delay="1s")
    time.sleep(DELETION_TIME)
    cluster.stop_all()
    volumes = {path for path in stored_files if "volumes" in path.parts}
    assert volumes
    assert volumes <= list_stored_files(cluster)

    replace_metadata(cluster, right_metadata)
    start_on_new_ports(cluster)
    assert_digests(cluster.mounts[0], expected["digests"])
    cluster.assert_fsck_passes()
