"""A restore shows newer content to nobody whom its directory has kept out (docs/guarantees.md, S1)."""

import contextlib
import stat

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.files import create_directories
from support.marks import requires_root
from support.users import OTHER_USER

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1)]


def assert_content_stays_private(cluster, private_path, restored_path):
    private_path.write_text("secret")
    private_path.chmod(0o644)
    cluster.run_firn("hsm", "archive", "--wait", private_path)
    destroy_metadata(cluster)

    restore_backup(cluster)

    with contextlib.suppress(PermissionError, FileNotFoundError):
        assert OTHER_USER.call(restored_path.read_text) != "secret"


def test_updated_file_of_a_private_directory_stays_private(cluster):
    path, private_path = cluster.mounts[0] / "file", cluster.mounts[0] / "private/file"
    private_path.parent.mkdir(0o700)
    path.write_text("template")
    create_backup(cluster)
    path.rename(private_path)
    assert_content_stays_private(cluster, private_path, path)


def test_adopted_file_of_a_directory_that_was_made_private_stays_private(cluster):
    path = cluster.mounts[0] / "directory/file"
    path.parent.mkdir()
    path.parent.chmod(0o755)
    create_backup(cluster)
    path.parent.chmod(0o700)
    assert_content_stays_private(cluster, path, path)


@pytest.mark.cluster_options(shards=3)
def test_file_below_a_directory_that_was_moved_to_a_private_one_stays_private(cluster):
    mount = cluster.mounts[0]
    (mount / "private").mkdir(0o700)
    (mount / "a/b/c/d").mkdir(parents=True)
    create_backup(cluster)
    (mount / "a/b").rename(mount / "private/b")
    assert_content_stays_private(cluster, mount / "private/b/c/d/file", mount / "a/b/c/d/file")


def test_updated_file_stays_private_under_a_removed_hard_link(cluster):
    private_path, link = cluster.mounts[0] / "private/file", cluster.mounts[0] / "public/link"
    private_path.parent.mkdir(0o700)
    link.parent.mkdir(0o755)
    private_path.write_text("template")
    link.hardlink_to(private_path)
    create_backup(cluster)
    link.unlink()
    assert_content_stays_private(cluster, private_path, link)


@pytest.mark.cluster_options(shards=3)
def test_files_keep_their_modes_unless_a_restriction_is_lost(cluster):
    (cluster.mounts[0] / "group").mkdir(0o750)
    unchanged, opened, target = create_directories(cluster.mounts[0] / "group", 3)
    opened.chmod(0o700)
    (unchanged / "moved").write_text("template")
    create_backup(cluster)
    opened.chmod(0o755)
    moved = (unchanged / "moved").rename(target / "moved")
    for path in (unchanged / "new", opened / "new", moved):
        path.write_text("content")
        path.chmod(0o664)
        cluster.run_firn("hsm", "archive", "--wait", path)
    destroy_metadata(cluster)

    restore_backup(cluster)

    for path in (unchanged / "new", opened / "new", unchanged / "moved"):
        assert (path.read_text(), stat.S_IMODE(path.stat().st_mode)) == ("content", 0o664)
