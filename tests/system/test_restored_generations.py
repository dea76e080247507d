"""Which of several archived versions of a path a restore keeps."""

import pytest

from support.files import append_bytes, list_regular_files
from support.marks import expect_failure, requires_root
from support.recovery import run_operator_command, swap_metadata_disks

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


@pytest.mark.parametrize(
    "appends",
    [False, pytest.param(True, marks=expect_failure("an append under the wrong backup replaces the right content"))],
)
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


@pytest.mark.parametrize(
    "generation",
    [1, pytest.param(0, marks=expect_failure("a later deleted generation takes the name of an undeleted one"))],
)
def test_undeleted_generation_keeps_its_name(cluster, generation):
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
    assert path.read_bytes() == contents[generation]
