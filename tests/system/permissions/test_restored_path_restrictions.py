"""Restrictions of a path that the mode of a restored file must replace (docs/guarantees.md, S1)."""

import contextlib
import os
import stat

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.files import MIB, write_file
from support.marks import requires_root
from support.users import GROUP_MEMBER, OTHER_USER, OWNER
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1)]


def assert_moved_file_stays_private(cluster, path, private_path):
    path.chmod(0o644)
    create_backup(cluster)
    path.rename(private_path)
    private_path.write_text("secret")
    cluster.run_firn("hsm", "archive", "--wait", private_path)
    destroy_metadata(cluster)

    restore_backup(cluster)

    with contextlib.suppress(PermissionError, FileNotFoundError):
        assert OTHER_USER.call(path.read_text) != "secret"


@pytest.mark.parametrize("uid", [OTHER_USER.uid, 0], ids=["user", "root"])
def test_owner_whom_a_directory_kept_out_cannot_read_newer_content(cluster, uid):
    path, private_path = cluster.mounts[0] / "submission", cluster.mounts[0] / "private/submission"
    private_path.parent.mkdir(0o700)
    path.write_text("template")
    os.chown(path, uid, -1)
    assert_moved_file_stays_private(cluster, path, private_path)


@pytest.mark.parametrize("ancestor_mode", [0o711, 0o755], ids=oct)
def test_newer_content_under_an_unlisted_name_stays_private(cluster, ancestor_mode):
    home = cluster.mounts[0] / "home"
    for directory, mode in ((home, ancestor_mode), (home / "public", 0o755), (home / "unlisted", 0o711)):
        directory.mkdir()
        directory.chmod(mode)
    (home / "public/file").write_text("template")
    assert_moved_file_stays_private(cluster, home / "public/file", home / "unlisted/unguessable")


def archive_secret(cluster, path):
    path.write_text("secret")
    path.chmod(0o644)
    cluster.run_firn("hsm", "archive", "--wait", path)


@pytest.mark.parametrize("renamed_path", [None, "unlisted/directory", "unlisted/directory/file"])
def test_content_is_private_only_if_its_unlisted_name_has_changed(cluster, renamed_path):
    path = new_path = cluster.mounts[0] / "unlisted/directory/file"
    for directory in (path.parent.parent, path.parent):
        directory.mkdir()
        directory.chmod(0o711)
    path.write_text("template")
    create_backup(cluster)
    if renamed_path:
        source = cluster.mounts[0] / renamed_path
        new_path = source.rename(source.with_name("unguessable")) / path.relative_to(source)
    archive_secret(cluster, new_path)
    destroy_metadata(cluster)

    restore_backup(cluster)

    assert (path.read_text(), stat.S_IMODE(path.stat().st_mode)) == ("secret", 0o600 if renamed_path else 0o644)


@pytest.mark.parametrize("kind", ["adopted", "older_version"])
def test_lost_and_found_admits_an_owner_only_if_the_directory_did(cluster, kind):
    paths = [cluster.mounts[0] / name / name for name in ("private", "public")]
    if kind == "adopted":
        create_backup(cluster)
    for path, mode in zip(paths, (0o700, 0o755), strict=True):
        path.parent.mkdir()
        path.parent.chmod(mode)
        path.touch()
        os.chown(path, OTHER_USER.uid, -1)
        archive_secret(cluster, path)
    if kind == "older_version":
        for path in paths:
            write_file(path, MIB)
        create_backup(cluster)
        for path in paths:
            os.truncate(path, 0)
        wait_until(lambda: cluster.get_status()["data"]["bytes_used"] == 0, "the removal of chunks")
    destroy_metadata(cluster)

    restore_backup(cluster)

    uids = {path.name: int(path.parents[1].name) for path in cluster.mounts[0].glob("lost+found/*/*/*")}
    assert uids == {"private": 0, "public": OTHER_USER.uid}


def test_path_is_read_only_to_a_limited_depth(cluster):
    paths = [cluster.mounts[0] / ("d/" * depth) / "file" for depth in (255, 256)]
    paths[1].parent.mkdir(parents=True)
    create_backup(cluster)
    for path in paths:
        archive_secret(cluster, path)
    destroy_metadata(cluster)

    restore_backup(cluster)

    assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [0o644, 0o600]


def test_link_in_a_private_directory_does_not_restrict_a_public_file(cluster):
    path, link = cluster.mounts[0] / "file", cluster.mounts[0] / "snapshot/file"
    link.parent.mkdir(0o700)
    path.write_text("template")
    os.chown(path, OTHER_USER.uid, -1)
    link.hardlink_to(path)
    create_backup(cluster)
    archive_secret(cluster, link)
    destroy_metadata(cluster)

    restore_backup(cluster)

    assert (path.read_text(), path.stat().st_uid, stat.S_IMODE(path.stat().st_mode)) == (
        "secret",
        OTHER_USER.uid,
        0o644,
    )


@pytest.mark.parametrize("archived_name", ["project/file", "home/file"])
def test_restored_file_is_as_open_as_its_most_open_link(cluster, archived_name):
    root = cluster.mounts[0]
    for directory, mode, uid in (root / "project", 0o750, 0), (root / "home", 0o700, GROUP_MEMBER.uid):
        directory.mkdir(mode)
        os.chown(directory, uid, OWNER.gid)
    kept_path, moved_path = root / "project/file", root / "public"
    for path in kept_path, moved_path:
        path.write_text("template")
        os.chown(path, GROUP_MEMBER.uid, OWNER.gid)
    create_backup(cluster)
    (root / "home/file").hardlink_to(kept_path)
    (root / "home/file.moved").hardlink_to(moved_path.rename(root / "project/file.moved"))
    archive_secret(cluster, root / archived_name)
    archive_secret(cluster, root / f"{archived_name}.moved")
    destroy_metadata(cluster)

    restore_backup(cluster)

    assert OWNER.call(kept_path.read_text) == "secret"
    with pytest.raises(PermissionError):
        OTHER_USER.call(moved_path.read_text)


def test_removed_public_link_does_not_expose_newer_content(cluster):
    """An inode with over 32 names can still list the directory of a removed one."""
    path, directory = cluster.mounts[0] / "file", cluster.mounts[0] / "private"
    directory.mkdir(0o700)
    path.write_text("template")
    path.chmod(0o644)
    create_backup(cluster)
    for index in range(40):
        (directory / str(index)).hardlink_to(path)
    path.unlink()
    archive_secret(cluster, directory / "0")
    destroy_metadata(cluster)

    restore_backup(cluster)

    assert path.read_text() == "secret"
    with pytest.raises(PermissionError):
        OTHER_USER.call(path.read_text)
