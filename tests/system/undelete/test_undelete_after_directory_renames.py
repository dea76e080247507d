"""`firn undelete -r` of a tree whose path was later used by a directory that has been renamed."""

import shutil

import pytest

FILE_NAMES = ["first", "second"]

pytestmark = pytest.mark.cluster_options(purge_delay="1h")


@pytest.fixture
def deleted_directory(cluster):
    """The path of a removed directory that had the archived files FILE_NAMES."""
    directory = cluster.mounts[0] / "run"
    directory.mkdir()
    for name in FILE_NAMES:
        (directory / name).write_text(name)
    cluster.run_firn("hsm", "archive", "-r", "--wait", directory)
    shutil.rmtree(directory)
    return directory


def test_tree_returns_after_the_rename_of_its_replacement(cluster, deleted_directory):
    deleted_directory.mkdir()
    deleted_directory.rename(deleted_directory.with_name("renamed"))

    cluster.run_firn("undelete", "-r", deleted_directory)

    assert sorted(path.name for path in deleted_directory.iterdir()) == FILE_NAMES


def test_remaining_files_return_into_a_renamed_undeleted_directory(cluster, deleted_directory):
    cluster.run_firn("undelete", deleted_directory / FILE_NAMES[0])
    renamed_directory = deleted_directory.rename(deleted_directory.with_name("renamed"))

    cluster.run_firn("undelete", "-r", renamed_directory)

    assert sorted(path.name for path in renamed_directory.iterdir()) == FILE_NAMES


def test_remaining_file_returns_by_its_path_after_two_undeletes_and_renames(cluster, deleted_directory):
    cluster.run_firn("undelete", deleted_directory / FILE_NAMES[0])
    directory = deleted_directory.rename(deleted_directory.with_name("renamed"))
    shutil.rmtree(directory)
    cluster.run_firn("undelete", directory / FILE_NAMES[0])
    directory = directory.rename(directory.with_name("renamed again"))

    cluster.run_firn("undelete", directory / FILE_NAMES[1])

    assert [(directory / name).read_text() for name in FILE_NAMES] == FILE_NAMES


def test_renamed_undeleted_directory_returns_whole_after_its_removal(cluster, deleted_directory):
    cluster.run_firn("undelete", deleted_directory / FILE_NAMES[0])
    directory = deleted_directory.rename(deleted_directory.with_name("renamed"))
    shutil.rmtree(directory)

    cluster.run_firn("undelete", "-r", directory)

    assert sorted(path.name for path in directory.iterdir()) == FILE_NAMES
