"""Restores that are repeated, overlap, start early or run under mounts that stay up (docs/operators/recovery.md)."""

import os
import shutil
import stat
import subprocess
import time

import pytest

from recovery.test_backup import create_backup, format_backup_command, restore_backup
from support.files import KIB, MIB, append_bytes, create_directories, list_regular_files, make_content, write_file
from support.marks import requires_root
from support.recovery import (
    POSITION_DELAY,
    accept_metadata_disks,
    find_shard_leader,
    read_cluster_status,
    run_operator_command,
    save_metadata_disks,
    spawn_with_small_pipe,
    swap_metadata_disks,
    wait_for_chunk_bytes,
)
from support.users import GROUP_MEMBER, OTHER_USER, OWNER
from support.waiting import call_within, start_call, wait_until

SIZE = 200 * KIB
# Longer than lease_duration, for which a mount may show the lost metadata.
LEASE_DELAY = 4

pytestmark = [
    requires_root,
    pytest.mark.timeout(180),
    pytest.mark.cluster_options(mounts=1, shards=2, purge_delay="1h"),
]


def lose_and_restore_metadata(cluster, *arguments):
    swap_metadata_disks(cluster)
    return restore_backup(cluster, *arguments)


def test_restore_waits_for_the_storage_nodes_that_know_added_nodes_and_shards(cluster):
    first_archive_nodes = cluster.list_processes("archive")
    for _ in first_archive_nodes:
        cluster.run_firn("cluster", "add", "--dir", cluster.directory, "archive")
    create_backup(cluster)
    run_operator_command(cluster, "shard", "add", 2)
    cluster.restart_all()
    cluster.kill(*(cluster.get_process(node.name) for node in first_archive_nodes))
    paths = [directory / directory.name for directory in create_directories(cluster.mounts[0], 8)]
    contents = {path.name: write_file(path, SIZE) for path in paths}
    cluster.archive_and_release(*paths)

    empty_node, *late_nodes = cluster.list_processes("data") + cluster.list_processes("archive")
    servers = [empty_node, *cluster.list_processes("meta")]
    cluster.kill(*(process for process in cluster.list_processes() if process.pid))
    for server in servers:
        cluster.wipe(server)
        cluster.start(server)
    wait_until(lambda: all(find_shard_leader(cluster, shard) for shard in (1, 2)), "the elections")
    restore = start_call(cluster.run_firn, *format_backup_command(cluster, "restore"))
    time.sleep(1)
    for node in late_nodes:
        cluster.start(node)
    restore.result()

    cluster.start_all()
    assert {path.name: path.read_bytes() for path in list_regular_files(cluster.mounts[0])} == contents


def test_restore_of_an_earlier_backup_destroys_nothing_of_the_later_one(cluster):
    root = cluster.mounts[0]
    old_content, update = write_file(root / "overwritten", 16 * MIB), make_content("update", 8 * MIB)
    log_content = write_file(root / "log", SIZE)
    create_backup(cluster)
    with (root / "overwritten").open("r+b") as file:
        file.write(update)
    append_bytes(root / "log", update[:SIZE])
    create_backup(cluster)
    wait_for_chunk_bytes(cluster, 16 * MIB + 2 * SIZE)

    report, _ = lose_and_restore_metadata(cluster, "--number", 1)
    assert report["/overwritten"]["kind"] == "damaged"
    (root / report["/overwritten"]["lost_found_path"][1:]).unlink()
    cluster.run_firn("hsm", "archive", "--wait", root / "log")
    # The deleted file is collected once every mount has reported its handles.
    cluster.restart_all()
    cluster.assert_fsck_passes()
    report, _ = lose_and_restore_metadata(cluster, "--number", 2)

    assert report == {}
    cluster.restart_all()
    assert (root / "overwritten").read_bytes() == update + old_content[len(update) :]
    assert (root / "log").read_bytes() == log_content + update[:SIZE]


def test_restore_prefers_the_copy_with_the_latest_content_to_the_latest_copy(cluster):
    path = cluster.mounts[0] / "log"
    content = write_file(path, SIZE)
    create_backup(cluster)
    snapshot = save_metadata_disks(cluster, "old")
    append_bytes(path, b"archived")
    cluster.run_firn("hsm", "archive", "--wait", path)
    time.sleep(POSITION_DELAY)
    accept_metadata_disks(cluster, snapshot)
    cluster.run_firn("hsm", "archive", "--wait", path)
    lose_and_restore_metadata(cluster)
    cluster.restart_all()
    assert path.read_bytes() == content + b"archived"
    write_file(path, KIB, seed="latest")
    cluster.run_firn("hsm", "archive", "--wait", path)

    lose_and_restore_metadata(cluster)

    cluster.restart_all()
    assert path.read_bytes() == make_content("latest", KIB)


@pytest.mark.cluster_options(mounts=2)
def test_mount_that_stays_up_reads_the_restored_content_and_later_changes(cluster):
    writer, reader = cluster.mounts
    contents = {name: write_file(writer / name, SIZE) for name in ("restored", "changed")}
    create_backup(cluster)
    for name, content in contents.items():
        append_bytes(writer / name, b"lost")
        assert (reader / name).read_bytes() == content + b"lost"

    lose_and_restore_metadata(cluster)
    time.sleep(LEASE_DELAY)
    append_bytes(writer / "changed", b"kept")

    assert call_within(30, (reader / "changed").read_bytes) == contents["changed"] + b"kept"
    assert call_within(30, (reader / "restored").read_bytes) == contents["restored"]


def test_descriptor_that_stays_open_writes_and_reads_the_restored_file(cluster):
    path = cluster.mounts[0] / "log"
    content = write_file(path, SIZE)
    create_backup(cluster)
    with path.open("a+b", buffering=0) as file:
        for _ in range(3):
            file.write(make_content("lost", SIZE))
            os.fsync(file.fileno())

        lose_and_restore_metadata(cluster)
        time.sleep(LEASE_DELAY)

        assert os.fstat(file.fileno()).st_size == SIZE
        file.write(b"kept")
        with pytest.raises(OSError, match="Input/output error"):  # It reports the dropped appends once.
            os.fsync(file.fileno())
        os.fsync(file.fileno())
        assert call_within(30, os.pread, file.fileno(), 4 * SIZE, 0) == content + b"kept"
    cluster.restart_all()
    assert path.read_bytes() == content + b"kept"


def test_each_restore_from_one_backup_issues_new_fids(cluster):
    write_file(cluster.mounts[0] / "file", SIZE)
    create_backup(cluster)
    fids = set()
    for index in range(3):
        lose_and_restore_metadata(cluster)
        path = cluster.mounts[0] / f"empty-{index}"
        path.touch()
        fids.add(path.stat().st_ino)
    assert len(fids) == 3


def test_restore_after_the_loss_of_all_indexes_begins_a_new_generation(cluster):
    path = cluster.mounts[0] / "file"

    def archive_version(content, change_count=1):
        for _ in range(change_count):
            path.write_bytes(content)
        cluster.run_firn("hsm", "archive", "--wait", path)

    archive_version(b"first")
    create_backup(cluster)
    lose_and_restore_metadata(cluster)
    archive_version(b"second", change_count=100)
    cluster.stop_all()
    for pattern in ("meta-*", "data-*", "archive-*/catalog"):
        for directory in cluster.directory.glob(f"data/{pattern}"):
            shutil.rmtree(directory)
    cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False)
    restore_backup(cluster)
    archive_version(b"third")

    lose_and_restore_metadata(cluster)

    cluster.restart_all()
    assert path.read_bytes() == b"third"


def test_updated_file_keeps_the_acl_of_the_backup_only_if_its_content_had_that_acl(cluster):
    revoked, unchanged = paths = [cluster.mounts[0] / name for name in ("revoked", "unchanged")]
    for path in paths:
        path.write_bytes(b"draft")
        os.chown(path, OWNER.uid, OWNER.gid)
        path.chmod(0o600)
        subprocess.run(["setfacl", "-m", f"u:{OTHER_USER.uid}:r,u:{GROUP_MEMBER.uid}:r", path], check=True)
    create_backup(cluster)
    subprocess.run(["setfacl", "-x", f"u:{OTHER_USER.uid}", revoked], check=True)
    for path in paths:
        path.write_bytes(b"final text")
    cluster.run_firn("hsm", "archive", "--wait", *paths)

    lose_and_restore_metadata(cluster)

    cluster.restart_all()
    with pytest.raises(PermissionError):
        OTHER_USER.call(revoked.read_bytes)
    assert stat.S_IMODE(revoked.stat().st_mode) == 0o600
    assert OWNER.call(revoked.read_bytes) == OTHER_USER.call(unchanged.read_bytes) == b"final text"


def start_restore_of_older_versions(cluster, file_count):
    """Returns a restore that moves all files to lost+found and is blocked in the report of shard 2, and its lines."""
    directories = create_directories(cluster.mounts[0], 4)
    paths = [directories[index % len(directories)] / f"file-{index}" for index in range(file_count)]
    for version in range(3):
        for path in paths:
            write_file(path, 10 * KIB, seed=version)
        if version == 0:
            cluster.run_firn("hsm", "archive", "-r", "--wait", cluster.mounts[0])
        elif version == 1:
            create_backup(cluster)
    wait_for_chunk_bytes(cluster, file_count * 10 * KIB)
    swap_metadata_disks(cluster)
    process, lines = spawn_with_small_pipe(cluster, format_backup_command(cluster, "restore"))
    next(line for line in lines if line.get("fid", 0) >> 48 == 2)
    return process, lines


def test_overlapping_restores_leave_each_file_with_a_name(cluster):
    file_count = 240
    first_run, first_lines = start_restore_of_older_versions(cluster, file_count)

    second_run, second_lines = spawn_with_small_pipe(cluster, format_backup_command(cluster, "restore"))
    next(line for line in second_lines if "fid" in line)
    list(first_lines)
    first_run.wait()
    *_, totals = second_lines

    assert (first_run.returncode, second_run.wait()) == (1, 0)
    assert totals["older_version"] == file_count
    cluster.restart_all()
    assert len(list_regular_files(cluster.mounts[0] / "lost+found")) == file_count
    cluster.assert_fsck_passes()


def test_restore_that_died_after_the_shards_finished_repeats_its_report(cluster):
    file_count = 240
    first_run, lines = start_restore_of_older_versions(cluster, file_count)

    # The shards finish, but do not serve before a storage node has reported, and the command waits for that.
    with cluster.pause(*cluster.list_processes("data"), *cluster.list_processes("archive")):
        next(line for line in lines if line["kind"] == "totals")
        time.sleep(1)
        first_run.kill()
    report, totals = restore_backup(cluster)

    assert len(report) == totals["older_version"] == file_count
    assert all((cluster.mounts[0] / line["lost_found_path"][1:]).exists() for line in report.values())


def test_report_that_arrives_as_the_restore_begins_does_not_halt_the_shard(cluster):
    for directory in create_directories(cluster.mounts[0], 4):
        write_file(directory / "file", SIZE)
    create_backup(cluster)
    time.sleep(POSITION_DELAY)
    late_nodes = cluster.list_processes("archive") + cluster.list_processes("data")[1:]
    with cluster.pause(*late_nodes):
        swap_metadata_disks(cluster)
        wait_until(lambda: all(shard["halted"] for shard in read_cluster_status(cluster)["shards"]), "the halts")
        restore = start_call(restore_backup, cluster)
        time.sleep(1)
        # No generation begins before every node has reported the generations and FIDs that it has seen.
        assert "has ended" not in run_operator_command(cluster, "status", check=False).stderr
    restore.result()
    cluster.assert_fsck_passes()


def test_restore_repeats_the_undeletes_since_the_backup(cluster):
    directories = create_directories(cluster.mounts[0], 2)
    undeleted, changed, deleted = paths = [
        directories[0] / "undeleted",
        directories[1] / "changed",
        directories[1] / "deleted",
    ]
    contents = {path: write_file(path, SIZE) for path in paths}
    os.setxattr(undeleted, "user.key", b"value")
    cluster.archive_and_release(*paths)
    for path in paths:
        path.unlink()
    create_backup(cluster)
    cluster.run_firn("undelete", undeleted, changed)
    contents[changed] = write_file(changed, SIZE, seed="second")
    cluster.run_firn("hsm", "archive", "--wait", changed)
    time.sleep(POSITION_DELAY)

    report, totals = lose_and_restore_metadata(cluster)

    cluster.restart_all()
    del contents[deleted]
    assert {path: path.read_bytes() for path in list_regular_files(cluster.mounts[0])} == contents
    assert os.getxattr(undeleted, "user.key") == b"value"
    assert [line["kind"] for line in report.values()] == ["adopted"] * totals["adopted"] == ["adopted"] * 2
    cluster.assert_fsck_passes()


def test_backup_removes_the_pages_of_a_run_that_filled_the_disk(cluster):
    backup_directory = cluster.scratch_directory / "backup"
    backup_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2M", "tmpfs", backup_directory], check=True)
    write_file(cluster.mounts[0] / "kept", KIB)
    create_backup(cluster)
    for index in range(400):
        write_file(cluster.mounts[0] / f"temporary-{index}", 8 * KIB)
    assert "No space" in cluster.run_firn(*format_backup_command(cluster, "create"), check=False).stderr

    cluster.run_firn("rm", *cluster.mounts[0].glob("temporary-*"))

    # The records of the removed files stay until these are collected.
    wait_until(
        lambda: cluster.run_firn(*format_backup_command(cluster, "create"), check=False).returncode == 0,
        "a backup",
        interval=1,
    )


@pytest.mark.parametrize("drained_count", [1, 3])
def test_restore_after_the_initial_voters_have_elected_leaders_under_the_initial_map(cluster, drained_count):
    content = write_file(cluster.mounts[0] / "file", SIZE)
    create_backup(cluster)
    drained_servers = cluster.list_processes("meta")[:drained_count]
    for _ in drained_servers:
        cluster.run_firn("cluster", "add", "--dir", cluster.directory, "meta")
    for server in drained_servers:
        run_operator_command(cluster, "node", "drain", server.name, "--wait")
    storage_nodes = cluster.list_processes("data") + cluster.list_processes("archive")
    cluster.kill(*storage_nodes, *cluster.list_processes("mover"), *cluster.list_processes("mount"))
    swap_metadata_disks(cluster)
    wait_until(lambda: find_shard_leader(cluster, 1), "an election")

    restore = start_call(cluster.run_firn, *format_backup_command(cluster, "restore"))
    for node in storage_nodes:
        cluster.start(node)
    restore.result()

    cluster.start_all()
    for server in drained_servers:
        run_operator_command(cluster, "node", "drain", server.name, "--wait")
    cluster.kill(*map(cluster.get_process, (server.name for server in drained_servers)))
    assert (cluster.mounts[0] / "file").read_bytes() == content


def test_file_that_the_right_backup_has_as_deleted_keeps_what_was_archived_under_the_wrong_one(cluster):
    path = cluster.mounts[0] / "file"
    old_content = write_file(path, SIZE)
    cluster.run_firn("hsm", "archive", "--wait", path)
    create_backup(cluster)
    path.unlink()
    create_backup(cluster)
    lose_and_restore_metadata(cluster, "--number", 1)
    time.sleep(LEASE_DELAY)
    for seed in ("second", "third"):
        content = write_file(path, SIZE, seed=seed)
        cluster.run_firn("hsm", "archive", "--wait", path)

    report, _ = lose_and_restore_metadata(cluster)

    assert {name: line["kind"] for name, line in report.items()} == {"/file": "adopted"}
    time.sleep(LEASE_DELAY)
    adopted_path = path.rename(path.with_name("adopted"))
    adopted_path.unlink()
    cluster.run_firn("undelete", path, adopted_path)
    assert (path.read_bytes(), adopted_path.read_bytes()) == (old_content, content)
    cluster.assert_fsck_passes()
