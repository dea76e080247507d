"""This version opens the data directories that earlier versions wrote. Never rewrite a file in stored_clusters."""

import base64
import contextlib
import json
import os
import socket
import time
import tomllib

import pytest

from support.files import KIB, write_file
from support.marks import requires_root
from support.stored_cluster import (
    STAGE_NAME,
    STORED_CLUSTER_DIRECTORY,
    compute_digest,
    describe_class,
    describe_inodes,
    describe_states,
    list_accounts,
    list_changes,
    list_stages,
    load_cluster,
    restore_stored_backup,
)
from support.usage import read_usage, walk_usage
from support.waiting import wait_until

SESSION_TIMEOUT = 30
NAMES_WITH_BACKUP = ["version-2", "version-3", "version-3-restored", "version-4", "version-4-features"]

pytestmark = requires_root


def start_on_new_ports(cluster, **options):
    """`cluster up` chooses other ports if one is taken, and issues the missing certificates."""
    config = tomllib.loads((cluster.directory / "firn.toml").read_text())
    host, port = config["nodes"][0]["address"].split(":")
    with socket.socket() as listener:
        with contextlib.suppress(OSError):
            listener.bind((host, int(port)))
            listener.listen()
        cluster.start_all(**options)


def assert_digests(mount, expected_digests):
    assert {name: compute_digest((mount / name).read_bytes()) for name in expected_digests} == expected_digests


def assert_paths_are_found(cluster, inodes):
    """`firn path` exits with 75 until the shards have recorded the directories of the stored names."""
    fids = {inode["st_ino"] for inode in inodes.values()}

    def try_lookup():
        result = cluster.run_firn("path", "--json", "--mount", cluster.mounts[0], *fids, check=False)
        assert result.returncode in (0, os.EX_TEMPFAIL), result.stderr
        return result.returncode == 0 and [json.loads(line) for line in result.stdout.splitlines()]

    actual = {}
    for line in wait_until(try_lookup, "the paths"):
        path = os.fsdecode(base64.b64decode(line["path_base64"])) if "path_base64" in line else line["path"]
        actual[os.path.relpath(path, cluster.mounts[0])] = line["fid"]
    assert actual == {name: inode["st_ino"] for name, inode in inodes.items()}


def assert_replicas_agree(cluster):
    """Each replica has replayed another part of the old log, and a difference in any byte would rebuild it."""

    def list_checked_replicas():
        replicas = [replica for shard in cluster.get_status()["shards"] for replica in shard["replicas"]]
        return (
            all(replica.get("scrub_passes_completed") or replica.get("disputed") for replica in replicas) and replicas
        )

    replicas = wait_until(list_checked_replicas, "the state checks", timeout=60)
    assert [replica for replica in replicas if replica["disputed"] or replica["divergences_found"]] == []


def release_tree(cluster, directory):
    """Releases are refused until the stored session of the crashed mount has expired, since it may have open files."""

    def try_release():
        result = cluster.run_firn("hsm", "release", "-r", directory, check=False)
        assert result.returncode in (0, os.EX_TEMPFAIL), result.stderr
        return result.returncode == 0

    wait_until(try_release, "the release", timeout=2 * SESSION_TIMEOUT, interval=1)


@pytest.mark.parametrize("name", ["version-1", "version-1-inline", *NAMES_WITH_BACKUP])
def test_stored_cluster_is_intact_and_usable(stopped_cluster, name):
    cluster = stopped_cluster
    expected = load_cluster(cluster, STORED_CLUSTER_DIRECTORY / f"{name}.tar.xz")

    # The mount latency keeps the stored requests from completing, and the purge delay keeps the purge record.
    start_on_new_ports(cluster, mounts=1, archive_mount_latency="1h", purge_delay="36500d", meta_scrub_interval="2s")
    mount = cluster.mounts[0]
    assert describe_inodes(mount) == expected["inodes"]
    assert_replicas_agree(cluster)
    stamps = [tomllib.loads(path.read_text()) for path in cluster.directory.glob("data/*/identity.toml")]
    assert {stamp["format_version"] for stamp in stamps} == {"4"}
    assert_paths_are_found(cluster, expected["inodes"])
    assert describe_states(cluster, list(expected["states"])) == expected["states"]
    assert cluster.get_status()["hsm"]["pending_purges"] >= expected["pending_purges"] > 0
    stored_volumes = [volume for volume in cluster.list_volumes() if volume["copies"] and volume["state"] != "imported"]
    assert stored_volumes
    assert all(0 < volume["live_bytes"] <= volume["total_bytes"] for volume in stored_volumes)
    # lstat does not show the resident bytes of sparse and partly released files. fsck checks those below.
    cluster.run_firn("quota", "set", "--project", mount / "other_shard", mount)
    counted, walked = read_usage(cluster), walk_usage(cluster, [mount / "other_shard", *mount.glob("project")])
    assert {key: usage[:2] for key, usage in counted.items()} == {key: usage[:2] for key, usage in walked.items()}

    cluster.restart_all(archive_mount_latency="100ms", purge_delay="1s")
    cluster.wait_until_idle()
    assert cluster.get_state(mount / "queued_archive")["archived"]
    assert not cluster.get_state(mount / "queued_restore")["released"]
    assert_digests(mount, expected["digests"])
    assert describe_inodes(mount) == expected["inodes"]
    cluster.assert_fsck_passes()
    cluster.run_firn("fsck", "--verify-content", mount)

    # A later purge could empty a listed volume, which its node then erases.
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the end of the purges", timeout=60)
    # The stored volumes are repacked and retired by the counters that the first start has computed.
    cluster.run_firn("volume", "repack", "--wait", "--live-percent", 100, mount)
    for volume in cluster.list_volumes():
        if volume["state"] == "closed":
            cluster.run_firn("volume", "retire", "--wait", mount, volume["volume"])
    assert not {volume["volume"] for volume in stored_volumes} & {volume["volume"] for volume in cluster.list_volumes()}
    assert cluster.get_status()["archive"]["bytes_to_repack"] == 0

    new_digest = compute_digest(write_file(mount / "other_shard/new", KIB))
    cluster.run_firn("hsm", "clear", "-r", "--norelease", mount)
    cluster.run_firn("hsm", "archive", "-r", "--wait", mount)
    if "stages" in expected:
        # Fails once the stored request has expired.
        cluster.run_firn("stage", "release", STAGE_NAME, mount, check=False)
    release_tree(cluster, mount)
    assert_digests(mount, expected["digests"] | {"other_shard/new": new_digest})

    cluster.run_firn("rm", "-r", *mount.iterdir())
    cluster.wait_until_empty()
    cluster.assert_fsck_passes()


@pytest.mark.parametrize("uses_backup", [False, True], ids=["data_directories", "backup"])
@pytest.mark.parametrize("name", NAMES_WITH_BACKUP)
def test_stored_accounts_and_deleted_files_are_intact(stopped_cluster, name, uses_backup):
    cluster = stopped_cluster
    expected = load_cluster(cluster, STORED_CLUSTER_DIRECTORY / f"{name}.tar.xz")
    # The mount latency keeps the stored restore from changing the resident bytes.
    start_on_new_ports(cluster, mounts=1, archive_mount_latency="1h", purge_delay="36500d")
    mount = cluster.mounts[0]
    assert list_accounts(cluster) == expected["accounts"]
    cluster.restart_all(archive_mount_latency="100ms")
    if uses_backup:
        restore_stored_backup(cluster)
    assert describe_inodes(mount) == expected["inodes"]
    cluster.run_firn("undelete", "-r", mount / "deleted")
    assert_digests(mount, expected["digests"] | expected["deleted_digests"])
    cluster.assert_fsck_passes()


@pytest.mark.parametrize("uses_backup", [False, True], ids=["data_directories", "backup"])
def test_stored_split_directory_change_log_class_and_staging_request_are_intact(stopped_cluster, uses_backup):
    cluster = stopped_cluster
    expected = load_cluster(cluster, STORED_CLUSTER_DIRECTORY / "version-4-features.tar.xz")
    start_on_new_ports(cluster, mounts=1, archive_mount_latency="100ms", purge_delay="36500d")
    mount = cluster.mounts[0]
    if uses_backup:
        restore_stored_backup(cluster)
        assert "gap" in [change["type"] for change in list_changes(cluster)]
    else:
        assert list_changes(cluster)[: len(expected["changes"])] == expected["changes"]

    assert json.loads(cluster.run_firn("directory", "info", "--json", mount / "split").stdout)["partitions"] > 1
    assert describe_class(cluster, mount / "split") == expected["class"]
    assert len(expected["stages"]) == 1
    wait_until(
        lambda: list_stages(cluster) == [stage for stage in expected["stages"] if stage["expires"] > time.time()],
        "the staging request, or its expiry",
    )


def test_stored_copy_chunk_replaces_the_chunks_of_a_backup_from_an_earlier_generation(stopped_cluster):
    cluster = stopped_cluster
    expected = load_cluster(cluster, STORED_CLUSTER_DIRECTORY / "version-3-restored.tar.xz")
    start_on_new_ports(cluster, mounts=1, archive_mount_latency="100ms", purge_delay="36500d")

    restore_stored_backup(cluster, "--number", 1)

    assert_digests(cluster.mounts[0], expected["first_backup_digests"] | {"released": expected["digests"]["released"]})
