"""The projects of files that have several names, or whose directory is joining a project."""

import errno
import os
import shutil
import subprocess

import pytest

from support.errors import get_errno
from support.files import KIB, create_directories, write_file
from support.marks import requires_root
from support.usage import read_usage
from support.waiting import map_in_parallel, start_call, wait_until

FILE_COUNT = 16

pytestmark = requires_root


def set_project(cluster, path, *limits):
    """Also waits until all trees have joined their projects."""
    cluster.run_firn("quota", "set", "--project", path, *limits, cluster.mounts[0])


def wait_for_bytes(cluster, expected_bytes):
    def has_expected_bytes():
        usage = read_usage(cluster)
        return {path: usage["project", path.stat().st_ino].bytes for path in expected_bytes} == expected_bytes

    wait_until(has_expected_bytes, f"the usage {expected_bytes}")


def create_snapshot(parent):
    """Hard-links the tree `data`, whose inodes are on the shards of several directories."""
    (parent / "data").mkdir()
    staging_root = parent.parent.with_suffix(".staging")
    staging_root.mkdir()
    for index, staging in enumerate(create_directories(staging_root, FILE_COUNT)):
        write_file(staging / "file", KIB)
        (staging / "file").rename(parent / "data" / str(index))
    subprocess.run(["cp", "-al", parent / "data", parent / "snapshot"], check=True)


@pytest.mark.parametrize("source_is_project", [True, False], ids=["from_project", "from_outside"])
@pytest.mark.parametrize("removed", ["snapshot", "original"])
def test_file_counts_for_the_project_of_its_remaining_name(shared_cluster, directory, source_is_project, removed):
    source, target = create_directories(directory, 2)
    projects = [source, target] if source_is_project else [target]
    for project in projects:
        set_project(shared_cluster, project)
    create_snapshot(source)
    (source / "snapshot").rename(target / "snapshot")
    wait_for_bytes(shared_cluster, {target: FILE_COUNT * KIB})
    shutil.rmtree(target / "snapshot" if removed == "snapshot" else source / "data")
    holder = source if removed == "snapshot" else target
    wait_for_bytes(shared_cluster, {project: FILE_COUNT * KIB * (project == holder) for project in projects})


def test_links_outside_of_a_project_do_not_lift_its_limit(shared_cluster, directory):
    project, outside = create_directories(directory, 2)
    set_project(shared_cluster, project, "--bytes", f"{FILE_COUNT}KiB")
    create_snapshot(project)
    (project / "snapshot").rename(outside / "snapshot")
    for change in (lambda: (outside / "snapshot/0").rename(outside / "renamed"), lambda: shutil.rmtree(outside)):
        change()
        set_project(shared_cluster, project)
        wait_for_bytes(shared_cluster, {project: FILE_COUNT * KIB})
        assert get_errno(os.truncate, project / "data/0", 100 * KIB) == errno.EDQUOT
    (project / "data/0").rename(project / "data/renamed")
    os.link(project / "data/renamed", project / "link")


def test_rename_in_a_tree_that_joins_a_full_project_succeeds(shared_cluster, directory):
    project, tree = create_directories(directory, 2)
    set_project(shared_cluster, project, "--bytes", "1MiB")
    names = [f"{index:04}" for index in range(3000)]

    def create_file(name):
        with (tree / name).open("wb") as file:
            file.truncate(100 * KIB)

    map_in_parallel(create_file, names, thread_count=8)
    moved = tree.rename(project / "tree")
    assert {get_errno(os.rename, moved / name, moved / f"{name}-new") for name in names[:-100:-1]} == {0}


def test_move_of_links_out_of_a_project_never_lifts_its_limit(shared_cluster, directory):
    project, outside = create_directories(directory, 2)
    file_count = 500
    (project / "data").mkdir()
    for index in range(file_count):
        with (project / "data" / str(index)).open("wb") as file:
            file.truncate(KIB)
    subprocess.run(["cp", "-al", project / "data", project / "snapshot"], check=True)
    (project / "data/extra").touch()
    set_project(shared_cluster, project, "--bytes", f"{file_count}KiB")
    wait_for_bytes(shared_cluster, {project: file_count * KIB})

    (project / "snapshot").rename(outside / "snapshot")

    propagation = start_call(set_project, shared_cluster, project)
    while not propagation.done():
        for name in ("extra", "99"):
            assert get_errno(os.truncate, project / "data" / name, 10 * KIB) == errno.EDQUOT
    propagation.result()


def test_file_can_be_linked_in_each_project_that_has_a_name_of_it(shared_cluster, directory):
    first, second, third, outside = create_directories(directory, 4)
    for project in (first, second, third):
        set_project(shared_cluster, project)
    write_file(first / "file", KIB)
    for target in (second, outside):
        (first / "tree").mkdir()
        os.link(first / "file", first / "tree/file")
        (first / "tree").rename(target / "tree")
    set_project(shared_cluster, first)

    os.link(first / "file", first / "link")
    for parent in (second, outside):
        os.link(parent / "tree/file", parent / "link")
    assert get_errno(os.link, first / "file", third / "link") == errno.EXDEV

    shutil.rmtree(second / "tree")
    for path in (second / "link", first / "file"):
        path.unlink()
    wait_for_bytes(shared_cluster, {first: KIB, second: 0})


@pytest.mark.parametrize("last_index", [0, -1], ids=["oldest_name", "newest_name"])
def test_file_with_many_directories_stays_in_its_project_until_its_last_name_leaves(
    shared_cluster, directory, last_index
):
    """The inode itself has room for 32 directories."""
    project, outside = create_directories(directory, 2)
    set_project(shared_cluster, project, "--bytes", "1KiB")
    trees = create_directories(project, 40)
    write_file(trees[0] / "file", KIB)
    for tree in trees[1:]:
        os.link(trees[0] / "file", tree / "file")
    last_tree = trees.pop(last_index)

    for tree in trees:
        tree.rename(outside / tree.name)
    set_project(shared_cluster, project)

    assert get_errno(os.truncate, last_tree / "file", 100 * KIB) == errno.EDQUOT
    wait_for_bytes(shared_cluster, {project: KIB})
    os.link(last_tree / "file", last_tree / "link")
    last_tree.rename(outside / last_tree.name)
    wait_for_bytes(shared_cluster, {project: 0})
