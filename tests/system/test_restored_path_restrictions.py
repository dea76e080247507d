"""Restrictions of a path that the mode of a restored file must replace (docs/guarantees.md, S1)."""

import contextlib
import os

import pytest

from support.marks import expect_failure, requires_root
from support.users import OTHER_USER
from test_backup import create_backup, destroy_metadata, restore_backup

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


OWNER_EXPOSURE = expect_failure("a file is moved where its owner has no access, and changed; a restore exposes it")


@pytest.mark.parametrize("uid", [pytest.param(OTHER_USER.uid, marks=OWNER_EXPOSURE), 0], ids=["user", "root"])
def test_owner_whom_a_directory_kept_out_cannot_read_newer_content(cluster, uid):
    path, private_path = cluster.mounts[0] / "submission", cluster.mounts[0] / "private/submission"
    private_path.parent.mkdir(0o700)
    path.write_text("template")
    os.chown(path, uid, -1)
    assert_moved_file_stays_private(cluster, path, private_path)


NESTED_EXPOSURE = expect_failure("an ancestor has the mode of a file's unlistable directory; a restore exposes it")


@pytest.mark.parametrize("ancestor_mode", [pytest.param(0o711, marks=NESTED_EXPOSURE), 0o755], ids=oct)
def test_newer_content_under_an_unlisted_name_stays_private(cluster, ancestor_mode):
    home = cluster.mounts[0] / "home"
    for directory, mode in ((home, ancestor_mode), (home / "public", 0o755), (home / "unlisted", 0o711)):
        directory.mkdir()
        directory.chmod(mode)
    (home / "public/file").write_text("template")
    assert_moved_file_stays_private(cluster, home / "public/file", home / "unlisted/unguessable")
