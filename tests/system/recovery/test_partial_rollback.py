"""Names that span two shards, of which `firn accept-history` rolls back only one."""

import errno
import itertools
import json
import os
import shutil
import time
from pathlib import Path

import pytest

from support.errors import get_errno
from support.files import create_directories, write_file
from support.marks import requires_root
from support.recovery import POSITION_DELAY, run_operator_command
from support.users import OTHER_USER
from support.waiting import wait_until

pytestmark = [
    requires_root,
    pytest.mark.cluster_options(shards=2, meta_nodes=4, meta_threads=1, movers=1, mounts=1, purge_delay="1h"),
]

SECOND_SHARD_NODES = ("meta-1", "meta-2", "meta-3")


def create_directory_on_each_shard(cluster):
    directories = {path.stat().st_ino >> 48: path for path in create_directories(cluster.mounts[0], 8)}
    return directories[1], directories[2]


def create_directory_on_shard(parent, shard):
    for index in itertools.count():
        path = parent / f"on-shard-{index}"
        path.mkdir()
        if path.stat().st_ino >> 48 == shard:
            return path
        path.rmdir()


def roll_back_second_shard(cluster, change_names, expected_suffix=""):
    """Calls `change_names`, and gives up its effect on shard 2. Shard 1 keeps its part on meta-0.

    Returns the kind and the path of each file in the report. Exactly `expected_suffix` must follow each path.
    """
    cluster.stop_all()
    nodes = [cluster.get_process(name) for name in SECOND_SHARD_NODES]
    snapshots = [Path(shutil.copytree(node.data_dir, cluster.scratch_directory / node.name)) for node in nodes]
    cluster.start_all()
    change_names()
    time.sleep(POSITION_DELAY)
    cluster.stop_all()
    for node, snapshot in zip(nodes, snapshots, strict=True):
        cluster.roll_back(node, snapshot)
    assert "shard 2 is halted" in cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False).stderr
    report = run_operator_command(cluster, "accept-history").stdout
    cluster.start_all()
    cluster.run_firn("fsck", cluster.mounts[0])
    lines = [line.split() for line in report.splitlines() if not line.startswith("Shard")]
    assert all(" ".join(words[2:]) == expected_suffix for words in lines), report
    return [(kind, cluster.mounts[0] / path[1:]) for kind, path, *_ in lines]


@pytest.mark.parametrize("spans_shards", [False, True])
def test_removing_a_revived_name_keeps_the_renamed_file(cluster, spans_shards):
    first, second = create_directory_on_each_shard(cluster)
    source = second / "source"
    target = (first if spans_shards else second) / "target"
    content = write_file(source, 100_000)
    roll_back_second_shard(cluster, lambda: source.rename(target))

    *duplicates, kept_path = (path for path in (source, target) if path.exists())
    for path in duplicates:
        path.unlink()
    assert cluster.get_status()["files"] == 1
    cluster.run_firn("fsck", cluster.mounts[0])
    assert kept_path.read_bytes() == content


@pytest.mark.parametrize("target_mode", [0o755, 0o700])
@pytest.mark.parametrize("target_shard", [1, 2])
def test_revived_name_exposes_nothing_that_was_written_in_a_private_directory(cluster, target_shard, target_mode):
    first, second = create_directory_on_each_shard(cluster)
    (first / "file").write_text("draft")
    path = (first / "file").rename(second / "file")
    target = create_directory_on_shard(cluster.mounts[0], target_shard)
    target.chmod(target_mode)

    report = roll_back_second_shard(cluster, lambda: path.rename(target / "file").write_text("secret"))

    assert [kind for kind, _ in report] == ["relinked"]
    assert path.read_text() == "secret"
    assert OTHER_USER.call(get_errno, path.read_text) == (errno.EACCES if target_mode == 0o700 else 0)


@pytest.mark.parametrize(("tree_shard", "target_shard"), [(1, 2), (2, 1)])
def test_revived_directory_exposes_nothing_that_was_written_in_a_private_one(cluster, tree_shard, target_shard):
    first, second = create_directory_on_each_shard(cluster)
    tree = create_directory_on_shard(second, tree_shard)
    path = tree / "file"
    (first / "file").write_text("draft")
    (first / "file").rename(path)
    target = create_directory_on_shard(cluster.mounts[0], target_shard)
    target.chmod(0o700)

    roll_back_second_shard(cluster, lambda: (tree.rename(target / "tree") / "file").write_text("secret"))

    assert path.read_text() == "secret"
    assert OTHER_USER.call(get_errno, path.read_text) == errno.EACCES


def create_public_file_below(cluster, directory):
    """The file and its directory are on shard 1."""
    path = create_directory_on_shard(directory, 1) / "file"
    path.write_text("draft")
    assert OTHER_USER.call(path.read_text) == "draft"
    return path


@pytest.mark.parametrize("change", ["chmod", "unlistable", "move", "chown"])
def test_directory_whose_restriction_is_rolled_back_is_closed(cluster, change):
    _, second = create_directory_on_each_shard(cluster)
    directory = create_directory_on_shard(second, 2)
    private_directory = create_directory_on_shard(cluster.mounts[0], 2)
    private_directory.chmod(0o700)
    expected_suffix = ""
    if change in ("move", "chown"):
        os.chown(directory, OTHER_USER.uid, 0)
        expected_suffix = f"(owner changed from {OTHER_USER.uid} to 0)"
    path = create_public_file_below(cluster, directory)

    def restrict_and_write():
        new_directory = directory
        if change == "move":
            new_directory = directory.rename(private_directory / "moved")
        elif change == "chown":
            os.chown(directory, 0, 0)
            directory.chmod(0o700)
        else:
            directory.chmod(0o711 if change == "unlistable" else 0o750)
        (new_directory / path.relative_to(directory)).write_text("secret")

    assert roll_back_second_shard(cluster, restrict_and_write, expected_suffix) == [("closed", directory)]
    assert path.read_text() == "secret"
    assert OTHER_USER.call(get_errno, path.read_text) == errno.EACCES


def test_root_is_closed_if_no_witness_names_all_restricted_directories(cluster):
    _, second = create_directory_on_each_shard(cluster)
    other_directory = create_directory_on_shard(cluster.mounts[0], 2)
    path = create_public_file_below(cluster, second)

    def restrict_and_write():
        second.chmod(0o700)
        path.write_text("secret")
        for mode in [0o755, 0o700] * 40:
            other_directory.chmod(mode)

    report = roll_back_second_shard(cluster, restrict_and_write)

    assert sorted(report) == [("closed", cluster.mounts[0]), ("closed", other_directory)]
    assert OTHER_USER.call(get_errno, path.read_text) == errno.EACCES


def test_name_of_a_rolled_back_file_can_be_removed(cluster):
    first, second = create_directory_on_each_shard(cluster)

    def create_and_move_file():
        (second / "file").touch()
        (second / "file").rename(first / "file")

    assert roll_back_second_shard(cluster, create_and_move_file) == [("name_removed", first / "file")]
    first.rmdir()


def test_inodes_whose_names_are_rolled_back_are_in_lost_found(cluster):
    first, second = create_directory_on_each_shard(cluster)
    content = write_file(first / "file", 100_000)
    tree = create_directory_on_shard(first, 1)
    (tree / "child").write_text("child")

    def move_into_second():
        (first / "file").rename(second / "file")
        tree.rename(second / "tree")

    report = roll_back_second_shard(cluster, move_into_second)

    assert [(kind, path.parents[1]) for kind, path in report] == [("unnamed", cluster.mounts[0] / "lost+found/0")] * 2
    file, tree = sorted((path for _, path in report), key=Path.is_dir)
    assert (file.read_bytes(), (tree / "child").read_text()) == (content, "child")


def test_directory_with_two_names_keeps_the_one_that_its_inode_records(cluster):
    first, second = create_directory_on_each_shard(cluster)
    tree = create_directory_on_shard(second, 1)
    (tree / "child").write_text("child")

    assert roll_back_second_shard(cluster, lambda: tree.rename(first / "tree")) == [("name_removed", tree)]
    assert (first / "tree/child").read_text() == "child"


def test_cycle_of_directories_is_in_lost_found(cluster):
    _, second = create_directory_on_each_shard(cluster)
    outer = create_directory_on_shard(cluster.mounts[0], 2)
    inner = create_directory_on_shard(outer, 1)
    (inner / "child").write_text("child")

    roll_back_second_shard(cluster, lambda: outer.rename(inner.rename(second / "inner") / "outer"))

    assert [path.read_text() for path in cluster.mounts[0].rglob("lost+found/**/child")] == ["child"]


def test_tree_on_the_rolled_back_shard_joins_its_project_again(cluster):
    project, outside = create_directory_on_each_shard(cluster)
    directory = create_directory_on_shard(project, 2)
    (directory / "file").touch()
    (outside / "moved").touch()
    (outside / "moved").rename(project / "moved")

    def count_project_files():
        rows = map(json.loads, cluster.run_firn("quota", "report", "--json", cluster.mounts[0]).stdout.splitlines())
        return [row["files"] for row in rows if row["kind"] == "project"]

    def create_project():
        cluster.run_firn("quota", "set", "--project", project, "--files", "100", cluster.mounts[0])
        wait_until(lambda: count_project_files() == [4], "the propagation")

    roll_back_second_shard(cluster, create_project)

    wait_until(lambda: count_project_files() == [4], "the repair of the project")
