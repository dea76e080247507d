"""A restore undoes the renames since its backup, which must not hand a file to expiry."""

import pytest

from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from space.test_classes import EXPIRY_TIMEOUT, apply_class, list_files, wait_for_expiry, write_files
from support.marks import requires_root
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(mounts=1, archive_mount_latency="10ms")]


def test_files_that_had_left_an_expiring_tree_stay_until_they_are_renamed(cluster):
    mount = cluster.mounts[0]
    scratch = mount / "scratch"
    write_files(mount, "scratch/result", "scratch/run/output", "scratch/unused", "project/draft")
    # The open files cannot expire before the backup.
    with (scratch / "result").open(), (scratch / "run/output").open():
        apply_class(cluster, scratch, "scratch", "--no-archive", "--delete-unused-after", "2s")
        create_backup(cluster)
        for old_name, new_name in (("scratch/result", "result"), ("scratch/run", "run"), ("project/draft", "paper")):
            (mount / old_name).rename(mount / "project" / new_name)
    write_files(mount, "project/run/later")
    cluster.run_firn("hsm", "archive", "-r", "--wait", mount / "project")
    destroy_metadata(cluster)

    lines, _ = restore_backup(cluster)

    assert {path: line["archived_path"] for path, line in lines.items() if line["kind"] == "moved"} == {
        "/scratch/result": "/project/result",
        "/project/draft": "/project/paper",
    }
    wait_for_expiry(scratch)
    wait_until(lambda: not (scratch / "unused").exists(), "the expiry of the unused file", EXPIRY_TIMEOUT)
    assert list_files(scratch) == ["result", "run/later", "run/output"]
    (scratch / "result").rename(scratch / "renamed")
    wait_until(lambda: not (scratch / "renamed").exists(), "the expiry of the renamed file", EXPIRY_TIMEOUT)
