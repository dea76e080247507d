"""Calls that leave a project's usage unchanged succeed at its limit. See docs/operators/policies.md."""

import errno
import os

import pytest

from support.errors import get_errno
from support.files import KIB, write_file
from support.marks import requires_root

pytestmark = [requires_root, pytest.mark.cluster_options(shards=1)]

# The servers move a tree into a project level by level.
TREE_DEPTH = 300


@pytest.mark.parametrize("waits_for_tree", [True, False])
def test_rename_and_link_within_a_moved_tree_succeed(cluster, waits_for_tree):
    mount = cluster.mounts[0]
    project = mount / "project"
    project.mkdir()
    set_quota = ("quota", "set", "--project", project, "--files", 2, mount)
    cluster.run_firn(*set_quota)
    directory = os.open(mount, os.O_RDONLY)
    try:
        for _ in range(TREE_DEPTH):
            os.mkdir("tree", dir_fd=directory)
            parent, directory = directory, os.open("tree", os.O_RDONLY, dir_fd=directory)
            os.close(parent)
        os.mknod("file", dir_fd=directory)
        (mount / "tree").rename(project / "tree")
        if waits_for_tree:
            cluster.run_firn(*set_quota)
        link_error = get_errno(lambda: os.link("file", project / "tree/link", src_dir_fd=directory))
        rename_error = get_errno(lambda: os.rename("file", project / "tree/file", src_dir_fd=directory))
    finally:
        os.close(directory)
    assert (link_error, rename_error) == (0, 0)


@pytest.mark.parametrize("unlinks_target", [True, False])
def test_rename_into_a_project_replaces_a_file_of_the_same_size(cluster, unlinks_target):
    mount = cluster.mounts[0]
    source, target = mount / "result", mount / "project/result"
    target.parent.mkdir()
    cluster.run_firn("quota", "set", "--project", target.parent, "--bytes", "96KiB", mount)
    write_file(target, 64 * KIB)
    write_file(source, 64 * KIB)
    if unlinks_target:
        target.unlink()
    # Returns once all shards know the current usage.
    cluster.run_firn("quota", "set", "--project", target.parent, mount)
    assert get_errno(source.rename, target) == 0


@pytest.mark.parametrize(
    ("size_kib", "has_other_link", "expected_error"),
    [(96, False, 0), (97, False, errno.EDQUOT), (64, True, errno.EDQUOT)],
)
@pytest.mark.cluster_options(shards=4)
def test_replacement_on_another_shard_keeps_the_limit(cluster, size_kib, has_other_link, expected_error):
    mount = cluster.mounts[0]
    target = mount / "project/result"
    target.parent.mkdir()
    source = mount / "scratch/result"
    source.parent.mkdir()
    while source.parent.stat().st_ino >> 48 == target.parent.stat().st_ino >> 48:
        source.parent.rmdir()
        source.parent.mkdir()
    write_file(target, 64 * KIB)
    write_file(source, size_kib * KIB)
    if has_other_link:
        os.link(target, target.with_name("link"))
    cluster.run_firn("quota", "set", "--project", target.parent, "--bytes", "96KiB", "--files", 2, mount)
    assert get_errno(source.rename, target) == expected_error
