"""An adopted file has the name and the owner that it had when its copy was written (docs/operators/recovery.md)."""

import os

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.files import KIB, create_directories, list_regular_files
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(movers=1, mounts=1, purge_delay="1h")]


def retire_volumes_and_restore(cluster):
    for volume in cluster.list_volumes():
        cluster.run_firn("volume", "retire", "--wait", cluster.mounts[0], volume["volume"])
    destroy_metadata(cluster)
    restore_backup(cluster)


@pytest.mark.cluster_options(shards=1, archive_quiet_time="1s")
def test_file_that_is_truncated_after_its_release_is_adopted_under_its_name(cluster):
    path = cluster.mounts[0] / "file"
    create_backup(cluster)
    cluster.create_released_file(path.name, 200 * KIB)
    os.truncate(path, 100 * KIB)
    wait_until(lambda: not cluster.get_state(path)["dirty"], "the second archive")
    destroy_metadata(cluster)

    restore_backup(cluster)

    assert list_regular_files(cluster.mounts[0]) == [path]


@pytest.mark.cluster_options(shards=2)
def test_moved_file_of_a_retired_volume_is_adopted_under_its_name(cluster):
    source, target = (directory / "file" for directory in create_directories(cluster.mounts[0], 2))
    create_backup(cluster)
    run_import(cluster, format_manifest(write_volumes(cluster, {source.relative_to(cluster.mounts[0]): b"content"})))
    source.rename(target)

    retire_volumes_and_restore(cluster)

    assert list_regular_files(cluster.mounts[0]) == [target]


@pytest.mark.cluster_options(shards=1)
def test_deleted_file_of_a_retired_volume_is_adopted_with_its_owner(cluster):
    path = cluster.mounts[0] / "file"
    create_backup(cluster)
    run_import(cluster, format_manifest(write_volumes(cluster, {path.name: b"content"})))
    owner = path.stat().st_uid
    path.unlink()

    retire_volumes_and_restore(cluster)

    assert list_regular_files(cluster.mounts[0]) == [path]
    assert path.stat().st_uid == owner


@pytest.mark.cluster_options(shards=1)
def test_adopted_file_inherits_norelease_from_its_directory(cluster):
    path = cluster.mounts[0] / "directory/file"
    path.parent.mkdir()
    cluster.run_firn("hsm", "set", "--norelease", path.parent)
    create_backup(cluster)
    path.write_bytes(bytes(100 * KIB))
    cluster.run_firn("hsm", "archive", "--wait", path)
    destroy_metadata(cluster)

    restore_backup(cluster)

    assert "norelease" in cluster.run_firn("hsm", "flags", path).stdout
