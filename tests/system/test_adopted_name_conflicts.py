"""Which of several adopted files gets the name that all of their headers have (docs/backup.md)."""

import itertools

import pytest

from support.files import create_directories
from support.marks import requires_root
from test_backup import create_backup, destroy_metadata, restore_backup
from test_namespace import get_shard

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
    restore_backup(cluster, *arguments)


@pytest.mark.parametrize("change", ["rewrite", "replace"])
def test_name_of_a_revived_file_gets_the_newest_content(cluster, change):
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

    assert path.read_text() == "third"
    cluster.assert_fsck_passes()


def test_file_from_another_shard_keeps_the_name_that_it_has_replaced(cluster):
    directories = create_directories(cluster.mounts[0], 2)
    assert get_shard(directories[0]) != get_shard(directories[1])
    create_backup(cluster)
    for source, target in directories, reversed(directories):
        archive_text(cluster, target / "file", "old")
        (source / "temporary").write_text("new")
        cluster.run_firn("hsm", "archive", "--wait", (source / "temporary").rename(target / "file"))

    replace_metadata(cluster)

    assert [(directory / "file").read_text() for directory in directories] == ["new", "new"]
    cluster.assert_fsck_passes()


def test_earlier_file_keeps_the_name_that_it_has_replaced(cluster):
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

    assert [path.read_text() for path in targets.values()] == ["new"] * len(targets)
