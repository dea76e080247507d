"""An import of lines that an earlier one has applied, and of their corrections."""

import json
import os
import shutil
import stat

import pytest

from support.manifest import format_manifest, run_import, write_volumes
from support.marks import reproduces_open_bug, requires_root

pytestmark = requires_root

UID_COLUMN, MODE_COLUMN, CHECKSUM_COLUMN, OFFSET_COLUMN = 2, 4, 7, 10


def import_rows(cluster, rows, *arguments):
    """Returns the exit status, and the counts of imported, already imported, skipped and conflicting lines."""
    result = run_import(cluster, format_manifest(rows), *arguments, check=False)
    summary = json.loads(result.stdout)
    return result.returncode, [summary[key] for key in ("imported", "already_imported", "skipped", "conflicts")]


def describe_tree(directory):
    statuses = {str(path.relative_to(directory)): path.lstat() for path in directory.rglob("*")}
    return {path: (status.st_uid, stat.S_IMODE(status.st_mode)) for path, status in statuses.items()}


def make_tree_rows(cluster, directory):
    top = directory.name
    paths = ("kept", "removed", "renamed", "private/kept", "gone/file", "moved/file")
    file_rows = write_volumes(cluster, {f"{top}/{path}": path.encode() for path in paths})
    return [
        *([f"{top}/{name}/", 0, 7, 8, "750"] for name in ("private", "gone", "moved")),
        *file_rows,
        [f"{top}/symbolic", 4, 7, 8, "777", 1, 1, "symlink", "kept"],
        [f"{top}/hard", *file_rows[0][1:CHECKSUM_COLUMN], "hardlink", f"{top}/kept"],
    ]


def test_repeated_import_keeps_the_changes_of_users(shared_cluster, directory):
    rows = make_tree_rows(shared_cluster, directory)
    assert import_rows(shared_cluster, rows) == (0, [8, 0, 0, 0])
    imported_tree = describe_tree(directory)
    for name in ("removed", "symbolic", "hard"):
        (directory / name).unlink()
    for name in ("renamed", "moved"):
        (directory / name).rename(directory / f"new-{name}")
    shutil.rmtree(directory / "gone")
    (directory / "private").chmod(0o700)
    (directory / "kept").chmod(0o600)
    changed_tree = describe_tree(directory)

    assert import_rows(shared_cluster, rows) == (0, [0, 2, 9, 0])
    assert describe_tree(directory) == changed_tree

    assert import_rows(shared_cluster, rows, "--reapply") == (0, [6, 2, 0, 0])
    assert describe_tree(directory) == changed_tree | imported_tree | dict.fromkeys(("kept", "hard"), (1234, 0o600))


@pytest.mark.parametrize("skipped_line_count", [0, 2])
def test_new_line_recreates_a_removed_directory_with_its_owner_and_mode(shared_cluster, directory, skipped_line_count):
    rows = [[f"{directory.name}/private/", 0, 7, 8, "700"]]
    rows += write_volumes(shared_cluster, {f"{directory.name}/private/{name}": b"data" for name in ("old", "sub/new")})
    import_rows(shared_cluster, rows[:-1])
    shutil.rmtree(directory / "private")

    assert import_rows(shared_cluster, rows[skipped_line_count:]) == (0, [1, 0, 2 - skipped_line_count, 0])

    assert describe_tree(directory)["private"] == (7, 0o700)
    assert os.listdir(directory / "private") == ["sub"]


@pytest.mark.parametrize("is_archived_again", [False, True])
@pytest.mark.parametrize(("column", "wrong_value"), [(OFFSET_COLUMN, 0), (UID_COLUMN, 1), (MODE_COLUMN, "644")])
def test_corrected_line_is_a_conflict_until_its_file_is_removed(
    shared_cluster, directory, column, wrong_value, is_archived_again
):
    path = directory / "file"
    (row,) = write_volumes(shared_cluster, {f"{directory.name}/file": b"content"}, node_indexes=(0,))
    row[CHECKSUM_COLUMN] = "-"
    import_rows(shared_cluster, [[*row[:column], wrong_value, *row[column + 1 :]]])
    if is_archived_again:
        shared_cluster.run_firn("hsm", "archive", "--wait", path)

    assert import_rows(shared_cluster, [row]) == (1, [0, 0, 0, 1])

    path.unlink()
    assert import_rows(shared_cluster, [row]) == (0, [1, 0, 0, 0])
    assert path.read_bytes() == b"content"


def test_added_location_is_a_conflict(shared_cluster, directory):
    (row,) = write_volumes(shared_cluster, {f"{directory.name}/file": b"content"})
    import_rows(shared_cluster, [row[: OFFSET_COLUMN + 1]])
    assert import_rows(shared_cluster, [row]) == (1, [0, 0, 0, 1])


@pytest.mark.cluster_options(feature_level=9)
@reproduces_open_bug("a line without a checksum gets no record if its file was archived again below level 10")
def test_earlier_import_without_a_checksum_gets_its_record(cluster):
    path = cluster.mounts[0] / "file"
    (row,) = write_volumes(cluster, {"file": b"content"})
    row[CHECKSUM_COLUMN] = "-"
    import_rows(cluster, [row])
    cluster.run_firn("hsm", "archive", "--wait", path)
    cluster.run_firn("upgrade", "finalize", cluster.mounts[0])
    import_rows(cluster, [row])
    path.unlink()

    import_rows(cluster, [row])

    assert not path.exists()
