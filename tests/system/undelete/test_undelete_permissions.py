"""`firn undelete` reveals nothing that a directory protected, and a refused one creates nothing."""

import os
import shutil
import subprocess

import pytest

from conftest import manage_cluster
from support.files import KIB, write_file
from support.marks import requires_root
from support.users import GROUP_MEMBER, OTHER_USER, OWNER, ROOT, User

pytestmark = requires_root


@pytest.fixture(scope="module")
def shared_cluster(request):
    """Overrides the common fixture, whose archive copies are purged after a second."""
    with manage_cluster(request, {"purge_delay": "1h"}) as cluster:
        cluster.start_all()
        yield cluster
        cluster.assert_fsck_passes()


def create_directory(path, mode, owner=OWNER, gid=None):
    path.mkdir()
    os.chown(path, owner.uid, owner.gid if gid is None else gid)
    path.chmod(mode)


def delete_tree(cluster, root, mode, name="secret", owner=OWNER):
    """Creates and removes `root` with `mode`, and the file `deep/NAME` in it, which is otherwise readable for all."""
    create_directory(root, mode, owner)
    create_directory(root / "deep", 0o755, owner)
    owner.call(write_file, root / "deep" / name, 10 * KIB)
    (root / "deep" / name).chmod(0o644)
    cluster.run_firn("hsm", "archive", "-r", "--wait", root)
    shutil.rmtree(root)


@pytest.mark.parametrize("arguments", [("-r", "."), ("-r", "tmp"), ("-r", "tmp/deep"), ("tmp/deep/secret",)], ids=str)
@pytest.mark.parametrize("successor", ["other_owner", "wider_mode", "other_group", "acl"])
def test_private_file_stays_out_of_a_less_private_directory(shared_cluster, directory, successor, arguments):
    root = directory / "tmp"
    delete_tree(shared_cluster, root, 0o750)
    owner, gid = (
        OTHER_USER if successor == "other_owner" else OWNER,
        OTHER_USER.gid if successor == "other_group" else None,
    )
    create_directory(root, {"other_owner": 0o700, "wider_mode": 0o751}.get(successor, 0o750), owner, gid)
    if successor == "acl":
        subprocess.run(["setfacl", "-m", f"u:{OTHER_USER.uid}:rx", root], check=True)
    result = shared_cluster.run_firn("undelete", *arguments, check=False, cwd=directory)
    assert (result.returncode, "mode 0750" in result.stderr, os.listdir(root)) == (1, True, [])

    root.rename(directory / "other")
    shared_cluster.run_firn("undelete", "tmp/deep/secret", cwd=directory)
    assert (root.stat().st_uid, root.stat().st_mode & 0o777) == (OWNER.uid, 0o750)


def test_public_generation_of_a_directory_gets_no_private_file(shared_cluster, directory):
    delete_tree(shared_cluster, directory / "tmp", 0o755, "public")
    delete_tree(shared_cluster, directory / "tmp", 0o700, "secret")
    result = shared_cluster.run_firn("undelete", "tmp/deep/public", "tmp/deep/secret", check=False, cwd=directory)
    assert (result.returncode, os.listdir(directory / "tmp/deep")) == (1, ["public"])


@pytest.mark.parametrize(
    ("parent_mode", "old_mode", "new_mode", "new_owner", "caller"),
    [
        (0o755, 0o755, 0o777, OTHER_USER, ROOT),
        (0o755, 0o750, 0o700, OWNER, OWNER),
        (0o755, 0o750, 0o750, ROOT, ROOT),
        (0o700, 0o700, 0o755, OWNER, OWNER),
    ],
    ids=["public", "narrower", "owned_by_root", "private_parent"],
)
def test_file_returns_into_a_new_directory_that_protects_it(
    shared_cluster, run_firn_as, directory, parent_mode, old_mode, new_mode, new_owner, caller
):
    root = directory / "home/tmp"
    create_directory(root.parent, parent_mode)
    delete_tree(shared_cluster, root, old_mode)
    create_directory(root, new_mode, new_owner, OWNER.gid)
    assert run_firn_as(caller, "undelete", root / "deep/secret").returncode == 0
    assert (root / "deep/secret").stat().st_size == 10 * KIB


@pytest.mark.parametrize("arguments", [("run/deep/secret",), ("run/deep", "-r"), ("run", "-r")], ids=str)
def test_undelete_without_write_permission_creates_no_directory(shared_cluster, run_firn_as, directory, arguments):
    directory.chmod(0o1777)
    delete_tree(shared_cluster, directory / "run", 0o755)
    assert run_firn_as(GROUP_MEMBER, "undelete", directory / arguments[0], *arguments[1:]).returncode == 1
    assert os.listdir(directory) == []


@pytest.mark.parametrize(("uid", "limit"), [(62001, ("--bytes", "1KiB")), (62002, ("--files", 2))])
def test_undelete_above_a_quota_creates_no_directory(shared_cluster, directory, uid, limit):
    delete_tree(shared_cluster, directory / "run", 0o755, owner=User(uid, uid))
    shared_cluster.run_firn("quota", "set", "--user", uid, *limit, directory)
    result = shared_cluster.run_firn("undelete", directory / "run/deep/secret", check=False)
    assert (result.returncode, "quota" in result.stderr, os.listdir(directory)) == (1, True, [])
    shared_cluster.run_firn("quota", "set", "--user", uid, "--bytes", "10KiB", "--files", 3, directory)
    shared_cluster.run_firn("undelete", directory / "run/deep/secret")


@pytest.mark.parametrize("is_removed", [False, True], ids=["present", "removed"])
def test_former_owner_learns_no_later_names(shared_cluster, run_firn_as, directory, is_removed):
    create_directory(directory / "vault", 0o700, OTHER_USER)
    create_directory(directory / "work", 0o755)
    moved = (directory / "work").rename(directory / "vault/work")
    os.chown(moved, OTHER_USER.uid, OTHER_USER.gid)
    for name in ("secret-present", "secret-removed"):
        create_directory(moved / name, 0o700, OTHER_USER)
    (moved / "secret-removed").rmdir()
    if is_removed:
        shutil.rmtree(moved)
    for options in (("-r", "--list"), ("-r",)):
        result = run_firn_as(OWNER, "undelete", *options, directory / "work")
        assert "secret" not in result.stdout + result.stderr
