"""Which of several archived versions of a path a restore keeps."""

import pytest

from support.files import KIB, append_bytes, list_regular_files, write_file
from support.marks import requires_root
from support.recovery import read_conflicting_files, run_operator_command, swap_metadata_disks

pytestmark = [
    requires_root,
    pytest.mark.cluster_options(shards=1, meta_threads=1, movers=1, mounts=1, purge_delay="1h"),
]


def create_backup(cluster):
    run_operator_command(cluster, "backup", "create", cluster.scratch_directory / "backup")


def restore_backup(cluster, number):
    swap_metadata_disks(cluster)
    run_operator_command(cluster, "backup", "restore", cluster.scratch_directory / "backup", "--number", number)
    cluster.start_all()


@pytest.mark.parametrize("appends", [False, True])
def test_content_of_the_right_backup_survives_an_append_under_the_wrong_one(cluster, appends):
    path = cluster.mounts[0] / "log"
    for line in (b"first\n", b"second\n"):
        append_bytes(path, line)
        create_backup(cluster)

    restore_backup(cluster, 1)
    if appends:
        append_bytes(path, b"third\n")
    cluster.run_firn("hsm", "archive", "--wait", path)
    restore_backup(cluster, 2)
    assert b"first\nsecond\n" in [file.read_bytes() for file in list_regular_files(cluster.mounts[0])]


def test_copy_from_the_wrong_backup_becomes_a_separate_file(cluster):
    root = cluster.mounts[0]
    paths = [root / "resident", root / "released"]
    contents = {path: write_file(path, 200 * KIB) for path in paths}
    create_backup(cluster)
    for path in paths:
        append_bytes(path, b"right")
    cluster.archive_and_release(root / "released")
    create_backup(cluster)
    restore_backup(cluster, 1)
    for path in paths:
        path.write_bytes(b"wrong")
    cluster.run_firn("hsm", "archive", "--wait", *paths)

    restore_backup(cluster, 2)

    cluster.assert_fsck_passes()
    assert {path: path.read_bytes() for path in paths} == {path: contents[path] + b"right" for path in paths}
    adopted_paths = list_regular_files(root / "lost+found")
    assert [path.read_bytes() for path in adopted_paths] == [b"wrong", b"wrong"]
    # The objects of both files have the same FID in their ids.
    cluster.archive_and_release(*paths, *adopted_paths)
    for path in adopted_paths:
        path.unlink()
    cluster.run_firn("undelete", *adopted_paths)
    assert [path.read_bytes()[-5:] for path in (*paths, *adopted_paths)] == [b"right", b"right", b"wrong", b"wrong"]
    cluster.assert_fsck_passes()


@pytest.mark.parametrize("generation", [1, 0])
def test_undeleted_generation_is_kept_beside_the_other(cluster, generation):
    path = cluster.mounts[0] / "file"
    create_backup(cluster)
    contents = (b"first", b"second")
    fids = []
    for content in contents:
        path.write_bytes(content)
        cluster.run_firn("hsm", "archive", "--wait", path)
        fids.append(path.stat().st_ino)
        path.unlink()
    cluster.run_firn("undelete", "--fid", fids[generation], path)

    restore_backup(cluster, 1)
    assert read_conflicting_files(path) == list(contents)
