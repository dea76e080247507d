"""`firn backup create` and `firn backup restore`, following the runbook (docs/operators/recovery.md)."""

import contextlib
import errno
import hashlib
import json
import os
import random
import shutil
import stat
import subprocess
import threading
import time

import pytest

from support.campaign import Campaign
from support.errors import get_errno
from support.files import KIB, MIB, append_bytes, assert_tree_content, create_tree, list_regular_files, write_file
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.recovery import open_full_pipe, pause_running_archive
from support.usage import read_usage, walk_usage
from support.users import OTHER_USER, OWNER
from support.waiting import map_in_parallel, start_call, wait_until

CHUNKED_SIZE = 200 * KIB  # Too large to be stored in the metadata.

pytestmark = [requires_root, pytest.mark.cluster_options(mounts=1)]


def format_backup_command(cluster, verb, *arguments):
    directory = cluster.scratch_directory / "backup"
    return ["backup", verb, "--json", "--config", cluster.directory / "firn.toml", *arguments, directory]


def create_backup(cluster, *arguments):
    return json.loads(cluster.run_firn(*format_backup_command(cluster, "create", *arguments)).stdout)


def wipe_metadata(cluster):
    servers = cluster.list_processes("meta")
    cluster.kill(*servers)
    for server in servers:
        cluster.wipe(server)
    return servers


def destroy_metadata(cluster):
    """Leaves all other processes running, and the metadata nodes on empty directories."""
    wipe_metadata(cluster)
    result = cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False)
    assert "firn backup restore" in result.stderr


def restore_backup(cluster, *arguments):
    """Returns the lines of the report that describe a file, by path or name, and the totals."""
    output = cluster.run_firn(*format_backup_command(cluster, "restore", *arguments)).stdout
    cluster.start_all()
    _, *files, totals = map(json.loads, output.splitlines())
    return {line.get("path", line.get("name")): line for line in files}, totals


def assert_restore_is_refused(cluster, message, *arguments):
    result = cluster.run_firn(*format_backup_command(cluster, "restore", *arguments), check=False)
    assert result.returncode == 1
    assert message in result.stderr


def compute_digests(paths):
    """By inode number."""
    return dict(map_in_parallel(lambda path: (path.stat().st_ino, hashlib.sha1(path.read_bytes()).digest()), paths))


def list_pages(cluster):
    return list_regular_files(cluster.scratch_directory / "backup/pages")


def import_synthetic_files(cluster, file_count):
    command = [cluster.binary_directory / "client_load", "manifest", "--files", str(file_count)]
    run_import(cluster, subprocess.check_output([*command, "--archive", "archive-0", "archive-1"], text=True))


def wait_until_collected(cluster):
    wait_until(lambda: cluster.get_status()["hsm"]["pending_purges"] == 0, "the purges")
    cluster.assert_fsck_passes()


@pytest.mark.load
@pytest.mark.timeout(300)
@pytest.mark.cluster_options(mounts=2)
def test_backup_under_the_main_job_and_newer_archives_survive_the_loss_of_all_metadata(cluster):
    mount = cluster.mounts[0]
    resident_paths = create_tree(cluster.mounts, "resident", 100, CHUNKED_SIZE, files_per_directory=10)
    campaign = Campaign(cluster, cluster.mounts, rate=1000, duration="120s", restore=True)
    campaign.start_load()
    create_backup(cluster)
    time.sleep(1)
    assert create_backup(cluster)["number"] == 2
    newer_paths = create_tree(cluster.mounts, "newer", 200, 70 * KIB, files_per_directory=10)
    cluster.archive_and_release(mount / "newer")
    campaign.stop_load()
    assert campaign.wait_for_report()["failed_calls"] == []
    cluster.wait_until_idle()
    archived_paths = [mount / state["path"] for state in cluster.list_states("-r", mount) if state["archived"]]
    archived_digests = compute_digests(archived_paths)
    assert len(archived_digests) > len(newer_paths)
    lost_fids = {path.stat().st_ino for path in mount.rglob("*")}

    destroy_metadata(cluster)
    _, totals = restore_backup(cluster)

    assert totals["adopted"] >= len(newer_paths)
    assert totals["damaged"] == totals["unreadable"] == 0
    assert_tree_content(cluster.mounts[1], resident_paths, CHUNKED_SIZE)
    assert archived_digests.items() <= compute_digests(list_regular_files(mount)).items()
    later_paths = create_tree(cluster.mounts, "later", 100, CHUNKED_SIZE, files_per_directory=10)
    assert not lost_fids & {path.stat().st_ino for path in (mount / "later").rglob("*")}
    cluster.archive_and_release(mount / "later", mount / "resident")
    assert_tree_content(mount, later_paths + resident_paths, CHUNKED_SIZE)
    cluster.assert_fsck_passes()


@pytest.mark.timeout(180)
def test_each_change_after_the_backup_has_its_documented_result(cluster):
    root = cluster.mounts[0] / "project"
    root.mkdir()
    names = ["unchanged", "released", "rewritten", "deleted", "purged", "overwritten", "stale", "replaced", "queued"]
    contents = {name: write_file(root / name, CHUNKED_SIZE) for name in [*names, "deleted-before"]}
    contents["inline"] = write_file(root / "inline", 100)
    os.link(root / "deleted", cluster.mounts[0] / "deleted-link")
    os.setxattr(root / "unchanged", "user.key", b"value")
    contents |= {"imported": b"imported content"}
    run_import(cluster, format_manifest(write_volumes(cluster, {"project/imported": contents["imported"]})))
    import_synthetic_files(cluster, 2)
    purged_import, kept_import = sorted(
        set(list_regular_files(cluster.mounts[0])) - {*root.iterdir(), root.with_name("deleted-link")}
    )
    cluster.archive_and_release(*(root / name for name in ("purged", "deleted-before")))
    cluster.run_firn("hsm", "archive", "--wait", root / "stale", root / "rewritten")
    del contents["stale"]
    append_bytes(root / "stale", bytes(CHUNKED_SIZE))
    (root / "deleted-before").unlink()
    with cluster.pause_archive():
        cluster.run_firn("hsm", "archive", root / "queued")
        create_backup(cluster)

    contents["rewritten"] = write_file(root / "rewritten", 3 * MIB, seed="second")
    (root / "rewritten").chmod(0o600)
    write_file(root / "overwritten", CHUNKED_SIZE, seed="second")
    for path in (root / "deleted", root.with_name("deleted-link"), root / "purged", root / "stale", purged_import):
        path.unlink()
    contents["replaced"] = write_file(root / "replacement", CHUNKED_SIZE)
    (root / "replacement").rename(root / "replaced")
    contents["new"] = write_file(root / "new", CHUNKED_SIZE)
    os.chown(root / "new", OWNER.uid, OWNER.gid)
    (root / "new").chmod(0o4750)
    with (root / "sparse").open("wb") as file:
        file.seek(20 * MIB)
        file.write(b"end")
    contents["sparse"] = bytes(20 * MIB) + b"end"
    cluster.archive_and_release(
        *(root / name for name in ("released", "rewritten", "replaced", "new", "sparse", "queued"))
    )
    new_status = (root / "new").stat()
    wait_until_collected(cluster)

    destroy_metadata(cluster)
    report, _ = restore_backup(cluster)

    lost_names = ["deleted", "purged", "overwritten", "stale"]
    report["/project/deleted"] = report.pop("/project/deleted", None) or report.pop("/deleted-link")
    assert {path: line["kind"] for path, line in report.items() if path != "/project/replaced"} == {
        "/project/rewritten": "updated",
        "/project/new": "adopted",
        "/project/sparse": "adopted",
        f"/{purged_import.relative_to(cluster.mounts[0])}": "lost",
    } | {f"/project/{name}": "lost" for name in lost_names}
    for name in [*lost_names, "deleted-before"]:
        contents.pop(name, None)
    assert cluster.get_state(root / "released")["released"]
    assert {path.name: path.read_bytes() for path in root.iterdir()} == contents
    assert not root.with_name("deleted-link").exists()
    assert not purged_import.exists()
    assert kept_import.exists()
    assert os.getxattr(root / "unchanged", "user.key") == b"value"
    assert stat.S_IMODE((root / "rewritten").stat().st_mode) == 0o600
    status = (root / "new").stat()
    assert (status.st_ino, status.st_mtime_ns) == (new_status.st_ino, new_status.st_mtime_ns)
    assert (status.st_uid, status.st_gid, stat.S_IMODE(status.st_mode)) == (OWNER.uid, OWNER.gid, 0o750)
    # The lost log had higher indexes than the new one, and the inodes still have its write epochs.
    append_bytes(root / "rewritten", bytes(CHUNKED_SIZE))
    cluster.restart_all()
    assert (root / "rewritten").read_bytes() == contents["rewritten"] + bytes(CHUNKED_SIZE)
    cluster.assert_fsck_passes()


@pytest.mark.timeout(180)
@pytest.mark.cluster_options(purge_delay="1h")
def test_older_version_and_name_conflicts_go_to_a_lost_and_found_that_only_the_owner_can_read(cluster):
    mount = cluster.mounts[0]
    OTHER_USER.call(os.mkdir, mount / "lost+found", 0o777)
    old_content = write_file(mount / "stale", CHUNKED_SIZE)
    cluster.run_firn("hsm", "archive", "--wait", mount / "stale")
    write_file(mount / "stale", CHUNKED_SIZE, seed="second")
    first_content = write_file(mount / "result", CHUNKED_SIZE)
    create_backup(cluster)
    (mount / "stale").unlink()
    (mount / "result").rename(mount / "result.old")
    second_content = write_file(mount / "result", CHUNKED_SIZE, seed="second")
    os.chown(mount / "result", OWNER.uid, OWNER.gid)
    subprocess.run(["setfacl", "-m", f"g::-,o::-,u:{OTHER_USER.uid}:rw", mount / "result"], check=True)
    cluster.run_firn("hsm", "archive", "--wait", mount / "result")
    wait_until(lambda: cluster.get_status()["data"]["bytes_used"] == 2 * 3 * CHUNKED_SIZE, "the removal of chunks")

    destroy_metadata(cluster)
    report, _ = restore_backup(cluster)

    assert {path: line["kind"] for path, line in report.items()} == {"/stale": "older_version", "/result": "adopted"}
    stale, result = (mount / report[path]["lost_found_path"][1:] for path in ("/stale", "/result"))
    assert not (mount / "stale").exists()
    assert stale.read_bytes() == old_content
    assert (mount / "result").read_bytes() == first_content
    assert OWNER.call(result.read_bytes) == second_content
    assert stat.S_IMODE(result.stat().st_mode) == 0o600
    assert list((mount / "lost+found").iterdir()) == []
    with pytest.raises(PermissionError):
        OTHER_USER.call(os.listdir, result.parent)
    cluster.assert_fsck_passes()


@pytest.mark.timeout(180)
def test_volumes_alone_give_back_bytes_owners_and_names_twice(cluster):
    mount = cluster.mounts[0]
    paths = [mount / path for path in create_tree([mount], "tree", 60, 70 * KIB, files_per_directory=5)]
    paths.append(mount / os.fsdecode(b"in the root\n\xff"))
    paths[-1].touch()
    for index, path in enumerate(paths):
        os.chown(path, 1000 + index % 3, 2000)
    (cluster.scratch_directory / "backup").mkdir()

    def describe_files(paths):
        return {(path.name, path.stat().st_uid, path.stat().st_gid, path.read_bytes()) for path in paths}

    for round_index in range(2):
        write_file(paths[0], CHUNKED_SIZE, seed=round_index)
        cluster.run_firn("hsm", "archive", "-r", "--wait", mount)
        expected = describe_files(paths)
        cluster.stop_all()
        for directory in [*cluster.directory.glob("data/meta-*"), *cluster.directory.glob("data/*/catalog")]:
            shutil.rmtree(directory)
        if round_index == 1:
            shutil.rmtree(cluster.directory / "data/archive-0")
        cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False)
        _, totals = restore_backup(cluster)
        paths = sorted(list_regular_files(mount), key=lambda path: path.name != "tas_0.nc")
        assert totals["adopted"] == len(expected) == len(paths)
        assert describe_files(paths) == expected
        cluster.assert_fsck_passes()


@pytest.mark.timeout(180)
def test_backups_during_cross_shard_changes_hold_each_file_once(cluster):
    directories = [cluster.mounts[0] / f"directory-{index}" for index in range(8)]
    for directory in directories:
        directory.mkdir()
    stop_event = threading.Event()

    def move_entry(index):
        path = directories[0] / f"entry-{index}"
        path.mkdir() if index % 4 == 0 else path.touch()
        while not stop_event.is_set():
            target = random.choice([directory for directory in directories if directory != path.parent])
            path = path.rename(target / path.name)
            if index % 4 == 1:
                os.link(path, directories[-1] / f"link-{index}")
                os.unlink(directories[-1] / f"link-{index}")
                (target / f"temporary-{index}").mkdir()
                (target / f"temporary-{index}").rmdir()

    movers = [start_call(move_entry, index) for index in range(16)]
    time.sleep(1)
    numbers = [create_backup(cluster)["number"] for _ in range(2)]
    stop_event.set()
    for mover in movers:
        mover.result()
    for number in numbers:
        destroy_metadata(cluster)
        restore_backup(cluster, "--number", number)
        names = sorted(path.name for path in cluster.mounts[0].glob("*/entry-*"))
        assert names == sorted(f"entry-{index}" for index in range(16))
        cluster.assert_fsck_passes()


@pytest.mark.timeout(240)
def test_backup_is_incremental_and_survives_interruptions_and_so_does_the_restore(cluster):
    file_count = 200_000
    import_synthetic_files(cluster, file_count)
    first = create_backup(cluster)
    assert first["files"] == file_count
    content = cluster.create_released_file("file", CHUNKED_SIZE)
    second = create_backup(cluster, "--keep", 1)
    assert second["written_bytes"] < first["written_bytes"] / 10
    assert len(list_pages(cluster)) <= second["pages"]

    # A damaged page is fetched again, and so is a snapshot that a failover has lost.
    max(list_pages(cluster), key=lambda path: path.stat().st_size).write_bytes(b"")
    start_time = time.monotonic()
    slow_backup = start_call(create_backup, cluster, "--rate", second["scanned_bytes"] // 4, "--keep", 1)
    time.sleep(1)
    leader = cluster.find_leader()
    cluster.kill(leader)
    assert slow_backup.result()["number"] == 3
    assert time.monotonic() - start_time > 2
    cluster.start(leader)

    firn = cluster.binary_directory / "firn"
    write_file(cluster.mounts[0] / "not-in-a-complete-backup", 10)
    old_pages = set(list_pages(cluster))
    interrupted = cluster.spawn(firn, *format_backup_command(cluster, "create", "--rate", "10KiB"))
    wait_until(lambda: set(list_pages(cluster)) - old_pages, "a new page")
    interrupted.kill()
    interrupted.wait()

    destroy_metadata(cluster)
    with open_full_pipe() as output:
        interrupted = cluster.spawn(firn, *format_backup_command(cluster, "restore"), stdout=output)
        status_command = ["status", "--config", cluster.directory / "firn.toml"]
        wait_until(lambda: "has ended" in cluster.run_firn(*status_command, check=False).stderr, "the restore", 60)
        cluster.kill_all()
        interrupted.kill()
    result = cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False)
    assert "run it again" in result.stderr
    restore_backup(cluster)
    assert cluster.get_status()["files"] == file_count + 1
    assert (cluster.mounts[0] / "file").read_bytes() == content
    cluster.assert_fsck_passes()


@contextlib.contextmanager
def replace_content(path, content):
    """Removes the file if `content` is None."""
    original = path.read_bytes()
    path.unlink() if content is None else path.write_bytes(content)
    yield
    path.write_bytes(original)


@pytest.mark.timeout(180)
def test_damaged_or_foreign_backup_and_a_cluster_with_metadata_are_refused(cluster):
    content = cluster.create_released_file("file", CHUNKED_SIZE)
    create_backup(cluster)
    assert_restore_is_refused(cluster, "still has its metadata")
    backup_directory = cluster.scratch_directory / "backup"
    assert all(path.stat().st_mode & 0o077 == 0 for path in backup_directory.rglob("*"))

    other_directory = cluster.scratch_directory / "other"
    other_options = ["--mounts", 0, "--meta-nodes", 1, "--data-nodes", 1, "--movers", 1, "--shards", 1]
    try:
        cluster.run_firn("cluster", "up", "--dir", other_directory, *other_options)
        for verb in ("create", "restore"):
            result = cluster.run_firn(
                "backup", verb, "--config", other_directory / "firn.toml", backup_directory, check=False
            )
            assert result.returncode == 1
            assert "another cluster" in result.stderr
    finally:
        cluster.run_firn("cluster", "down", "--dir", other_directory)

    destroy_metadata(cluster)
    for path in (backup_directory / "backup-000001", max(list_pages(cluster))):
        original = path.read_bytes()
        for damaged in (original[:-1], original[:-1] + bytes([original[-1] ^ 1]), b"", None):
            with replace_content(path, damaged):
                assert_restore_is_refused(cluster, "backup")
    assert_restore_is_refused(cluster, "no complete backup 2", "--number", 2)
    status = cluster.run_firn("status", "--config", cluster.directory / "firn.toml", check=False)
    assert "lacks changes" in status.stderr
    restore_backup(cluster)
    assert (cluster.mounts[0] / "file").read_bytes() == content
    assert_restore_is_refused(cluster, "still has its metadata")


def test_projects_and_limits_return_and_adopted_files_count(cluster):
    project = cluster.mounts[0] / "project"
    project.mkdir()
    cluster.run_firn("quota", "set", "--project", project, "--files", 3, project)
    write_file(project / "old", KIB)
    create_backup(cluster)
    write_file(project / "new", KIB)
    cluster.run_firn("hsm", "archive", "--wait", project / "new")
    destroy_metadata(cluster)
    restore_backup(cluster)
    assert sorted(os.listdir(project)) == ["new", "old"]
    assert read_usage(cluster) == walk_usage(cluster, [project])
    assert get_errno(os.mknod, project / "third") == errno.EDQUOT


@pytest.mark.timeout(240)
@pytest.mark.cluster_options(shards=2, meta_threads=2)
def test_restore_after_changes_of_the_cluster_map(cluster):
    old_paths = create_tree(cluster.mounts, "old", 20, CHUNKED_SIZE, files_per_directory=5)
    create_backup(cluster)
    config_options = ["--config", cluster.directory / "firn.toml"]
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, "meta")
    cluster.run_firn("shard", "add", *config_options, 2)
    cluster.run_firn("node", "drain", *config_options, "meta-0", "--wait")
    create_tree(cluster.mounts, "new", 40, KIB, files_per_directory=5)
    cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0] / "new")

    # `cluster up` would wait a minute for the shards, which cannot elect leaders from empty logs.
    for server in wipe_metadata(cluster):
        cluster.start(server)
    _, totals = restore_backup(cluster)

    assert totals["adopted"] == 40
    cluster.run_firn("cluster", "add", "--dir", cluster.directory, "meta")
    cluster.run_firn("node", "drain", *config_options, "meta-1", "--wait")
    cluster.restart_all()
    assert_tree_content(cluster.mounts[0], old_paths, CHUNKED_SIZE)
    cluster.assert_fsck_passes()


@pytest.mark.timeout(180)
@pytest.mark.cluster_options(purge_delay="1h")
def test_deleted_file_can_be_undeleted_unless_the_lost_history_has_purged_it(cluster):
    root = cluster.mounts[0] / "project"
    root.mkdir()
    contents = {name: write_file(root / name, CHUNKED_SIZE) for name in ("undeleted", "purged")}
    cluster.archive_and_release(root)
    for name in contents:
        (root / name).unlink()
    create_backup(cluster)
    cluster.run_firn("undelete", root / "undeleted")
    cluster.restart_all(purge_delay="1s")
    write_file(root / "new", CHUNKED_SIZE)
    cluster.archive_and_release(root / "new")
    wait_until_collected(cluster)
    cluster.restart_all(purge_delay="1h")

    destroy_metadata(cluster)
    _, totals = restore_backup(cluster)

    assert totals["deleted"] == 0
    assert cluster.run_firn("undelete", root / "purged", check=False).returncode == 1
    assert (root / "undeleted").read_bytes() == contents["undeleted"]
    cluster.assert_fsck_passes()


@pytest.mark.timeout(180)
@pytest.mark.cluster_options(purge_delay="1h")
def test_file_that_was_undeleted_after_the_backup_is_reported_and_gets_a_whole_purge_delay(cluster):
    purge_delay_seconds = 16
    mount = cluster.mounts[0]
    path = mount / "project" / "undeleted"
    path.parent.mkdir()
    content = write_file(path, CHUNKED_SIZE)
    cluster.archive_and_release(path)
    cluster.restart_all(purge_delay=f"{purge_delay_seconds}s")
    path.unlink()
    time.sleep(purge_delay_seconds / 2)
    create_backup(cluster)
    # No archive node records this undelete.
    cluster.kill(*cluster.list_processes("archive"))
    assert cluster.run_firn("undelete", path, check=False).returncode == os.EX_TEMPFAIL
    assert path.exists()

    destroy_metadata(cluster)
    _, totals = restore_backup(cluster)
    # Longer than the remainder of purge_delay in the backup.
    time.sleep(purge_delay_seconds * 3 / 4)

    listing = cluster.run_firn("undelete", "-r", "--list", mount).stdout
    cluster.run_firn("undelete", path)
    assert path.read_bytes() == content
    assert str(path) in listing
    assert totals["deleted"] == 1
    assert "`firn undelete -r --list MOUNT`" in totals["warning"]


@pytest.mark.timeout(180)
@pytest.mark.cluster_options(archive_bandwidth="1MiB")
def test_copy_of_an_archive_that_was_running_during_the_backup_is_not_purged(cluster):
    path = cluster.mounts[0] / "file"
    content = write_file(path, 2 * MIB)
    with pause_running_archive(cluster, path):
        create_backup(cluster)
    cluster.archive_and_release(path)
    wait_until(lambda: cluster.get_status()["data"]["bytes_used"] == 0, "the removal of chunks")

    destroy_metadata(cluster)
    restore_backup(cluster)

    wait_until_collected(cluster)
    assert cluster.get_state(path)["released"]
    assert path.read_bytes() == content


@pytest.mark.timeout(180)
def test_files_on_lost_volumes_are_reported_and_never_read(cluster):
    cluster.create_released_file("old", CHUNKED_SIZE)
    create_backup(cluster)
    cluster.create_released_file("new", CHUNKED_SIZE)
    for volume in cluster.directory.glob("data/archive-*/volumes/*/*"):
        os.truncate(volume, 0)

    destroy_metadata(cluster)
    report, totals = restore_backup(cluster)

    assert report["/old"]["kind"] == "damaged"
    assert (totals["unreadable"], totals["adopted"]) == (1, 0)
    assert os.listdir(cluster.mounts[0]) == ["old"]
    assert get_errno((cluster.mounts[0] / "old").read_bytes) == errno.EIO
