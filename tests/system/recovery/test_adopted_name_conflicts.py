"""A restore keeps and reports all adopted files whose headers have one name, and chooses none (journal/backup.md)."""

import itertools

import pytest

from names.test_namespace import get_shard
from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from support.files import create_directories
from support.marks import requires_root
from support.recovery import read_conflicting_files

pytestmark = [
    requires_root,
    pytest.mark.timeout(180),
    pytest.mark.cluster_options(mounts=1, shards=2, movers=1, purge_delay="1h"),
]


def archive_text(cluster, path, text):
    path.write_text(text)
    cluster.run_firn("hsm", "archive", "--wait", path)


def replace_metadata(cluster, *arguments):
    destroy_metadata(cluster)
    return restore_backup(cluster, *arguments)[0]


@pytest.mark.parametrize("change", ["rewrite", "replace"])
def test_revived_file_and_its_successor_are_both_kept(cluster, change):
    path = cluster.mounts[0] / "file"
    archive_text(cluster, path, "first")
    create_backup(cluster)
    path.unlink()
    create_backup(cluster)
    replace_metadata(cluster, "--number", 1)
    archive_text(cluster, path, "second")
    if change == "rewrite":
        replace_metadata(cluster)
    else:
        path.unlink()
    archive_text(cluster, path, "third")

    replace_metadata(cluster)

    assert read_conflicting_files(path) == [b"second", b"third"]
    cluster.assert_fsck_passes()


def test_replaced_file_and_its_replacement_from_another_shard_are_reported(cluster):
    directories = create_directories(cluster.mounts[0], 2)
    assert get_shard(directories[0]) != get_shard(directories[1])
    create_backup(cluster)
    for source, target in directories, reversed(directories):
        archive_text(cluster, target / "file", "old")
        (source / "temporary").write_text("new")
        cluster.run_firn("hsm", "archive", "--wait", (source / "temporary").rename(target / "file"))

    report = replace_metadata(cluster)

    assert [line["has_name_conflict"] for line in report.values()] == [True, True]
    assert [read_conflicting_files(directory / "file") for directory in directories] == [[b"new", b"old"]] * 2
    cluster.assert_fsck_passes()


def test_replaced_file_does_not_get_the_name_of_an_earlier_file(cluster):
    directories = create_directories(cluster.mounts[0], 2)
    assert get_shard(directories[0]) != get_shard(directories[1])
    create_backup(cluster)
    targets = {
        source / f"temporary-{index}": target / f"file-{index}"
        for index, (source, target) in enumerate(itertools.product(directories, repeat=2))
    }
    for source, target in targets.items():
        source.write_text("new")
        target.write_text("old")
    cluster.run_firn("hsm", "archive", "--wait", *targets.values())
    cluster.run_firn("hsm", "archive", "--wait", *(source.rename(target) for source, target in targets.items()))

    replace_metadata(cluster)

    assert [read_conflicting_files(path) for path in targets.values()] == [[b"new", b"old"]] * len(targets)
