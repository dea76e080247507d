"""A copy's header has the name that its file had when it was archived, so `firn backup restore` adopts it there."""

import os

import pytest

from support.files import KIB, create_directories, list_regular_files, make_content, write_file
from support.marks import requires_root
from support.waiting import wait_until

FILE_SIZE = 100 * KIB


def rename_after_close(cluster, source, target):
    write_file(source, FILE_SIZE)
    source.rename(target)


def link_and_unlink(cluster, source, target):
    write_file(source, FILE_SIZE)
    os.link(source, target)
    source.unlink()


def rename_before_write(cluster, source, target):
    with source.open("wb") as file:
        source.rename(target)
        file.write(make_content(target.name, FILE_SIZE))


def rename_while_queued(cluster, source, target):
    write_file(source, FILE_SIZE)
    cluster.run_firn("hsm", "archive", source)
    source.rename(target)


@requires_root
@pytest.mark.timeout(180)
@pytest.mark.cluster_options(mounts=1)
def test_file_that_is_renamed_before_its_archive_is_adopted_under_the_new_name(cluster):
    mount = cluster.mounts[0]
    directories = create_directories(mount, 8)
    assert len({directory.stat().st_ino >> 48 for directory in directories}) > 1, "the directories share one shard"
    backup_arguments = ("--config", cluster.directory / "firn.toml", cluster.scratch_directory / "backup")
    cluster.run_firn("backup", "create", *backup_arguments)

    cluster.kill(*cluster.list_processes("mover"))
    for directory in directories:
        for create_file in (rename_after_close, link_and_unlink, rename_before_write, rename_while_queued):
            create_file(cluster, directories[0] / "temporary", directory / create_file.__name__)
    expected = {path: path.read_bytes() for path in list_regular_files(mount)}
    assert len(expected) == 4 * len(directories)
    cluster.restart_all(archive_quiet_time="1s")
    wait_until(lambda: all(state["archived"] for state in cluster.list_states(*expected)), "the archives", 60)

    servers = cluster.list_processes("meta")
    cluster.stop_all()
    for server in servers:
        cluster.wipe(server)
    cluster.run_firn("cluster", "up", "--dir", cluster.directory, check=False)
    cluster.run_firn("backup", "restore", *backup_arguments)
    cluster.start_all()

    assert sorted(list_regular_files(mount)) == sorted(expected)
    assert {path: path.read_bytes() for path in expected} == expected
    cluster.assert_fsck_passes()
