"""Directories whose names are spread over shards (docs/design/architecture.md)."""

import errno
import json
import os
import shutil
import stat
import subprocess

import pytest

from audit import local_run
from audit.checker import check_history, summarize_report
from costs.test_path_costs import MeteredMount
from recovery.test_backup import create_backup, destroy_metadata, restore_backup
from recovery.test_partial_rollback import create_directory_on_each_shard, roll_back_second_shard
from support.errors import get_errno, raises_errno
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.usage import read_usage, walk_usage
from support.users import OTHER_USER, OWNER
from support.waiting import wait_until

SHARD_COUNT = 4
NAMES = [f"name-{index:02}" for index in range(24)]
TWO_SHARDS = {"shards": 2, "meta_nodes": 4, "meta_threads": 1, "movers": 1, "mounts": 1, "purge_delay": "1h"}

pytestmark = [requires_root, pytest.mark.cluster_options(shards=SHARD_COUNT, mounts=2, purge_delay="1h")]


def count_partitions(cluster, path):
    return json.loads(cluster.run_firn("directory", "info", "--json", path).stdout)["partitions"]


def create_split_directory(cluster, name="split"):
    """Returns its path on each mount. It has the name `old` from before the split."""
    paths = [mount / name for mount in cluster.mounts]
    paths[0].mkdir()
    (paths[0] / "old").touch()
    cluster.run_firn("directory", "split", paths[0])
    return paths


def create_files(directory):
    for name in NAMES:
        (directory / name).write_text(name)


def read_files(directory):
    return {path.name: path.read_text() for path in directory.iterdir() if path.name != "old"}


def list_shards(directory):
    return {path.stat().st_ino >> 48 for path in directory.iterdir()}


def test_commands(cluster):
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    (directory / "file").touch()
    assert count_partitions(cluster, directory) == 1
    for _ in range(2):
        assert cluster.run_firn("directory", "split", directory).stdout == f"{directory}: {SHARD_COUNT} partitions\n"
    info = cluster.run_firn("directory", "info", "--json", cluster.mounts[1] / "directory").stdout
    assert json.loads(info) == {"path": str(cluster.mounts[1] / "directory"), "partitions": SHARD_COUNT}
    for name, message in [("file", "Not a directory"), ("absent", "No such file")]:
        result = cluster.run_firn("directory", "split", directory / name, check=False)
        assert (result.returncode, message in result.stderr) == (1, True), result.stderr


def test_both_mounts_see_one_directory(cluster):
    first, second = create_split_directory(cluster)
    for count, name in enumerate(NAMES):
        assert not (second / name).exists()
        earlier = second.stat()
        (first / name).mkdir()
        later = second.stat()
        assert (later.st_nlink, later.st_ino) == (count + 3, earlier.st_ino)
        assert later.st_mtime_ns > earlier.st_mtime_ns
        assert (second / name / "..").stat().st_ino == later.st_ino
    assert len(list_shards(second)) == SHARD_COUNT
    assert os.listdir(second) == [*NAMES, "old"]

    for name in NAMES:
        (second / name).rename(second / f"moved-{name}")
        assert not (first / name).exists()
    path = first / f"moved-{NAMES[0]}"
    assert cluster.run_firn("path", "--mount", cluster.mounts[0], path.stat().st_ino).stdout.strip() == str(path)
    with raises_errno(errno.EINVAL):
        first.rename(path / "loop")

    os.utime(first, ns=(1, 2**62))
    assert (second.stat().st_atime_ns, second.stat().st_mtime_ns) == (1, 2**62)
    path.rmdir()
    assert later.st_mtime_ns < second.stat().st_mtime_ns < 2**62
    cluster.assert_fsck_passes()


def test_kernel_caches_a_quiet_directory_until_any_partition_changes(cluster):
    directory, other_directory = create_split_directory(cluster)
    mount = MeteredMount(cluster)

    def is_cached():
        with mount.count_costs() as costs:
            for _ in range(100):
                (other_directory / "old").stat()
        return costs["GETATTR"] + costs["GETXATTR"] < 10

    for index in range(SHARD_COUNT):
        wait_until(is_cached, "path walks without requests")
        (directory / NAMES[index]).mkdir()
        assert other_directory.stat().st_nlink == 3 + index


def test_all_partitions_follow_permissions_and_flags(cluster):
    first, second = create_split_directory(cluster)

    def create_each_name():
        return {OTHER_USER.call(get_errno, (second / name).touch) for name in NAMES}

    first.chmod(0o755)
    assert create_each_name() == {errno.EACCES}
    os.chown(first, OWNER.uid, OWNER.gid)
    assert second.stat().st_uid == OWNER.uid
    first.chmod(0o2755)
    subprocess.run(["setfacl", "-m", f"u:{OTHER_USER.uid}:rwx,d:u:{OWNER.uid}:r", first], check=True)
    os.setxattr(first, "user.note", b"value")
    cluster.run_firn("hsm", "set", "--norelease", first)
    assert create_each_name() == {0}
    assert os.getxattr(second, "user.note") == b"value"
    for name in NAMES:
        assert (first / name).stat().st_gid == OWNER.gid
        assert "system.posix_acl_access" in os.listxattr(first / name)
    assert all(state["flags"] == ["norelease"] for state in cluster.list_states(*(first / name for name in NAMES)))
    cluster.assert_fsck_passes()


def test_only_an_empty_directory_is_removed_or_replaced(cluster):
    other = cluster.mounts[1] / "other"
    for remove in (os.rmdir, other.rename):
        first, second = create_split_directory(cluster)
        (first / "old").unlink()
        other.mkdir(exist_ok=True)
        for name in NAMES:
            (first / name).touch()
            assert get_errno(remove, second) == errno.ENOTEMPTY
            (first / name).unlink()
        remove(second)
    assert count_partitions(cluster, first) == 1
    cluster.assert_fsck_passes()


def test_project_covers_all_partitions(cluster):
    first, second = create_split_directory(cluster)
    create_files(first)
    cluster.run_firn("quota", "set", "--project", first, "--files", 1000, cluster.mounts[0])
    for name in NAMES:
        os.link(second / name, second / f"link-{name}")
    wait_until(lambda: read_usage(cluster) == walk_usage(cluster, [first]), "the usage of the project")


def test_archive_remove_and_undelete(cluster):
    first, second = create_split_directory(cluster)
    create_files(first)
    cluster.archive_and_release(first)
    assert [state["released"] for state in cluster.list_states("-r", second)].count(True) >= len(NAMES)
    mtime = first.stat().st_mtime_ns
    cluster.run_firn("rm", "-r", second)
    assert not first.exists()
    cluster.run_firn("undelete", "-r", first)
    assert second.stat().st_mtime_ns == mtime
    cluster.run_firn("directory", "split", first)
    assert read_files(second) == {name: name for name in NAMES}
    cluster.assert_fsck_passes()


def test_undelete_orders_the_generations_of_a_name_across_the_split(cluster):
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    for generation in ("before", "after"):
        for name in NAMES:
            (directory / name).symlink_to(generation)
            (directory / name).unlink()
        cluster.run_firn("directory", "split", directory)
    cluster.run_firn("undelete", *(directory / name for name in NAMES))
    assert {os.readlink(directory / name) for name in NAMES} == {"after"}


@pytest.mark.cluster_options(shards=SHARD_COUNT, mounts=1, split_name_count=8)
def test_large_directory_is_split_by_itself(cluster):
    small, large = (cluster.mounts[0] / name for name in ("small", "large"))
    for directory, name_count in ((small, 7), (large, 8)):
        directory.mkdir()
        for name in NAMES[:name_count]:
            (directory / name).touch()
    wait_until(lambda: count_partitions(cluster, large) == SHARD_COUNT, "the split")
    assert count_partitions(cluster, small) == 1


def test_import_into_a_split_directory_can_be_repeated(cluster):
    first, second = create_split_directory(cluster)
    manifest = format_manifest(write_volumes(cluster, {f"split/{name}": name.encode() for name in NAMES}))
    for _ in range(2):
        run_import(cluster, manifest)
    assert len(list_shards(first)) == SHARD_COUNT
    assert read_files(second) == {name: name for name in NAMES}
    cluster.assert_fsck_passes()


def test_restore_names_the_newer_files_of_split_directories(cluster):
    cluster.run_firn("directory", "split", cluster.mounts[0])
    split, _ = create_split_directory(cluster)
    whole = cluster.mounts[0] / "whole"
    whole.mkdir()
    create_backup(cluster)
    cluster.run_firn("directory", "split", whole)
    (split / "new").mkdir()
    for directory in (split, whole, split / "new"):
        create_files(directory)
    cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0])
    destroy_metadata(cluster)
    restore_backup(cluster)

    assert count_partitions(cluster, whole) == 1
    # The first mount still has the layout from before the restore, and the new filter differs from it.
    cluster.run_firn("directory", "split", cluster.mounts[1] / "whole")
    (lost_directory,) = cluster.mounts[0].glob("lost+found/0/*")
    for directory in (split, whole, lost_directory):
        assert {name: (directory / name).read_text() for name in NAMES} == {name: name for name in NAMES}
        assert read_files(directory).keys() == set(NAMES)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(**TWO_SHARDS)
@pytest.mark.parametrize("own_shard", [1, 2])
def test_rollback_of_one_shard_to_before_the_split(cluster, own_shard):
    directory = create_directory_on_each_shard(cluster)[own_shard - 1]
    kept_files = {}

    def split_and_create():
        cluster.run_firn("directory", "split", directory)
        create_files(directory)
        kept_files.update({name: name for name in NAMES if (directory / name).stat().st_ino >> 48 == 1})

    roll_back_second_shard(cluster, split_and_create)
    assert read_files(directory) == kept_files != {}
    assert count_partitions(cluster, directory) == (2 if own_shard == 1 else 1)
    cluster.run_firn("directory", "split", directory)
    create_files(directory)
    cluster.assert_fsck_passes()


@pytest.mark.cluster_options(**TWO_SHARDS)
def test_rollback_of_one_partition_keeps_the_permissions_and_one_name_of_each_subdirectory(cluster):
    directory, _ = create_directory_on_each_shard(cluster)
    cluster.run_firn("directory", "split", directory)
    directory.chmod(0o777)
    for name in NAMES:
        (directory / name).mkdir()

    def rename_and_restrict():
        for name in NAMES:
            (directory / name).rename(directory / f"moved-{name}")
        directory.chmod(0o755)

    roll_back_second_shard(cluster, rename_and_restrict)
    inodes = [path.stat().st_ino for path in [*directory.iterdir(), *cluster.mounts[0].glob("lost+found/*/*/*")]]
    assert len(set(inodes)) == len(inodes) == len(NAMES)
    assert stat.S_IMODE(directory.stat().st_mode) == 0o755


@pytest.mark.load
@pytest.mark.cluster_options(**local_run.CLUSTER_OPTIONS, split_name_count=4)
def test_audit_with_every_directory_split(stopped_cluster):
    history_directory = stopped_cluster.scratch_directory / "history"
    faults = [("kill", "meta"), ("cut_off", "meta"), ("kill", "mount")]
    local_run.record_local_run(
        stopped_cluster, history_directory, {"races": 12}, faults, seed=1, max_fault_duration=1.5, purge_delay=0.001
    )
    report = check_history([history_directory])
    assert not report.violations, "\n".join([*map(str, report.violations[:10]), *summarize_report(report)])
    assert any("split directory" in log for log in stopped_cluster.read_logs().values())


@pytest.mark.cluster_options(shards=SHARD_COUNT, mounts=2, purge_delay="2s")
def test_undelete_reports_expired_names_of_any_partition(cluster):
    directory, _ = create_split_directory(cluster)
    create_files(directory)
    cluster.archive_and_release(directory)
    for name in NAMES:
        (directory / name).unlink()
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the purge")
    shutil.rmtree(directory)
    result = cluster.run_firn("undelete", "-r", directory, check=False)
    assert (result.returncode, os.listdir(directory)) == (1, ["old"])
    assert f"the records of at least {len(NAMES)} of its entries have expired" in result.stderr
