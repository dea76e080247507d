"""What a finished `firn undelete` leaves for a second run, and on the archive nodes."""

import time

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.files import KIB, assert_same_bytes
from support.marks import requires_root
from support.waiting import start_call, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1, purge_delay="1h")]


def create_deleted_file(cluster, name):
    content = cluster.create_released_file(name, 100 * KIB)
    (cluster.mounts[0] / name).unlink()
    return cluster.mounts[0] / name, content


def test_second_run_passes_over_the_files_of_the_first(cluster):
    paths = [create_deleted_file(cluster, name)[0] for name in ("first", "second")]
    cluster.run_firn("undelete", paths[0])

    cluster.run_firn("undelete", *paths)

    assert all(path.exists() for path in paths)
    paths[0].rename(paths[0].with_name("moved"))
    paths[0].touch()
    assert "File exists" in cluster.run_firn("undelete", paths[0], check=False).stderr


def test_undelete_survives_the_loss_of_the_metadata_as_soon_as_it_returns(cluster):
    path, content = create_deleted_file(cluster, "file")
    create_backup(cluster)
    with cluster.pause_archive():
        undelete = start_call(lambda: cluster.run_firn("undelete", path))
        wait_until(path.exists, "the undelete")
        time.sleep(0.5)
        assert not undelete.done()
    undelete.result(30)
    destroy_metadata(cluster)

    restore_backup(cluster)

    assert_same_bytes(path.read_bytes(), content)


def test_undelete_succeeds_only_once_an_archive_node_has_recorded_it(cluster):
    paths = [create_deleted_file(cluster, name)[0] for name in ("first", "second")]
    nodes = cluster.list_processes("archive")
    outcomes = []

    def run_undelete(*arguments):
        result = cluster.run_firn("undelete", *arguments, check=False)
        return result.returncode, "not yet recorded" in result.stderr

    for node, path in zip(nodes, paths, strict=True):
        cluster.kill(node)
        outcomes.append(run_undelete(path))

    assert outcomes == [(0, False), (75, True)]
    assert run_undelete(paths[1]) == run_undelete("-r", cluster.mounts[0]) == (75, True)
    cluster.start(nodes[0])
    wait_until(lambda: run_undelete(paths[1]) == (0, False), "a recorded undelete")


def test_mark_is_removed_after_the_purge_of_its_object(cluster):
    (kept, content), (purged, _) = (create_deleted_file(cluster, name) for name in ("kept", "purged"))
    create_backup(cluster)
    cluster.run_firn("undelete", kept, purged)
    purged.unlink()
    cluster.restart_all(purge_delay="1s")
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the purge")

    cluster.restart_all(purge_delay="1h")

    wait_until(lambda: str(cluster.read_logs()).count("removed 1 undelete marks") == 2, "the removal of the marks")
    destroy_metadata(cluster)
    restore_backup(cluster)
    assert_same_bytes(kept.read_bytes(), content)
