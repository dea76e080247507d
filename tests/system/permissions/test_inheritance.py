"""What a new inode takes from a directory that is itself new, or is changing."""

import os
import stat
import subprocess

import pytest

from support.manifest import format_manifest, run_import, write_volumes
from support.marks import requires_root
from support.waiting import start_call

pytestmark = [requires_root, pytest.mark.cluster_options(shards=8, split_name_count=40)]

GROUP = 62000


def create_restricted_directory(cluster, name):
    directory = cluster.mounts[0] / name
    directory.mkdir()
    os.chown(directory, 0, GROUP)
    directory.chmod(0o2775)
    subprocess.run(["setfacl", "--default", "--set", "u::rwx,u:5:rx,g::rwx,o::-", directory], check=True)
    cluster.run_firn("hsm", "set", "--norelease", directory)
    return directory


def get_permissions(path):
    status = path.stat()
    return stat.S_IMODE(status.st_mode), status.st_gid, "system.posix_acl_access" in os.listxattr(path)


def test_imported_tree_inherits_from_its_directory(cluster):
    top = create_restricted_directory(cluster, "top")
    names = [f"top/{index}/a/b/file" for index in range(20)]

    run_import(cluster, format_manifest(write_volumes(cluster, dict.fromkeys(names, b"content"))))

    files = [cluster.mounts[0] / name for name in names]
    assert {get_permissions(path) for path in top.rglob("*") if path.is_dir()} == {(0o2750, GROUP, True)}
    assert {get_permissions(path) for path in files} == {(0o640, 567, True)}
    assert {tuple(state["flags"]) for state in cluster.list_states(*files)} == {("norelease",)}
    cluster.assert_fsck_passes()


def test_files_that_are_created_during_a_split_inherit(cluster):
    def create_files(directory, prefix):
        for index in range(45):
            (directory / f"{prefix}{index}").touch(0o666)

    for index in range(15):
        directory = create_restricted_directory(cluster, str(index))
        call = start_call(lambda directory=directory: create_files(cluster.mounts[1] / directory.name, "other"))
        create_files(directory, "own")
        call.result()

        assert {get_permissions(path) for path in directory.iterdir()} == {(0o660, GROUP, True)}


def test_directory_whose_name_follows_a_change_of_the_default_acl_has_that_acl(cluster):
    """A name that is absent from a listing after the change was added after it."""
    for round_index in range(15):
        directory = cluster.mounts[0] / f"round-{round_index}"
        directory.mkdir()
        other_view = cluster.mounts[1] / directory.name
        call = start_call(lambda view=other_view: [(view / str(index)).mkdir() for index in range(25)])
        subprocess.run(["setfacl", "--default", "--set", "u::rwx,g::rx,o::-", directory], check=True)
        earlier_paths = set(directory.iterdir())
        call.result()

        assert {stat.S_IMODE(path.stat().st_mode) for path in set(directory.iterdir()) - earlier_paths} <= {0o750}
