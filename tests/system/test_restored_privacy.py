"""A restore shows newer content to nobody whom its directory has kept out (docs/guarantees.md, S1)."""

import contextlib

import pytest

from support.marks import expect_failure, requires_root
from support.users import OTHER_USER
from test_backup import create_backup, destroy_metadata, restore_backup

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1, movers=1, mounts=1)]


def assert_content_stays_private(cluster, private_path, restored_path):
    private_path.write_text("secret")
    private_path.chmod(0o644)
    cluster.run_firn("hsm", "archive", "--wait", private_path)
    destroy_metadata(cluster)

    restore_backup(cluster)

    with contextlib.suppress(PermissionError, FileNotFoundError):
        assert OTHER_USER.call(restored_path.read_text) != "secret"


@expect_failure("a file is moved to a private directory and rewritten; a restore shows that content at its old path")
def test_updated_file_of_a_private_directory_stays_private(cluster):
    path, private_path = cluster.mounts[0] / "file", cluster.mounts[0] / "private/file"
    private_path.parent.mkdir(0o700)
    path.write_text("template")
    create_backup(cluster)
    path.rename(private_path)
    assert_content_stays_private(cluster, private_path, path)


@expect_failure("a directory is made private and gets new files; a restore adopts them under its old mode")
def test_adopted_file_of_a_directory_that_was_made_private_stays_private(cluster):
    path = cluster.mounts[0] / "directory/file"
    path.parent.mkdir()
    path.parent.chmod(0o755)
    create_backup(cluster)
    path.parent.chmod(0o700)
    assert_content_stays_private(cluster, path, path)
