"""`firn undelete` after a directory was opened to others, near a quota, and after a shortage of metadata space."""

import errno
import os
import shutil
import time

import pytest

from conftest import manage_cluster
from support.errors import get_errno
from support.files import KIB, MIB, write_file
from support.marks import requires_root
from support.small_disks import fill_disk, free_disk, move_to_small_disks
from support.users import GROUP_MEMBER, OTHER_USER, OWNER, User
from support.waiting import wait_until

pytestmark = requires_root


@pytest.fixture(scope="module")
def shared_cluster(request):
    """Overrides the common fixture, whose archive copies are purged after a second."""
    with manage_cluster(request, {"purge_delay": "1h"}) as cluster:
        cluster.start_all()
        yield cluster


def create_directory(path, mode, owner=OWNER):
    path.mkdir()
    os.chown(path, owner.uid, owner.gid)
    path.chmod(mode)
    return path


def create_archived_file(cluster, path, size, owner=OWNER):
    owner.call(write_file, path, size)
    path.chmod(0o644)
    cluster.run_firn("hsm", "archive", "--wait", path)


@pytest.mark.parametrize("change", ["rename", "chmod"])
def test_sharing_a_directory_exposes_no_file_deleted_before(shared_cluster, run_firn_as, directory, change):
    home = create_directory(directory / "home", 0o700)
    work = create_directory(home / "work", 0o775)
    create_archived_file(shared_cluster, work / "secret", KIB)
    assert GROUP_MEMBER.call(get_errno, (work / "secret").read_bytes) == errno.EACCES
    (work / "secret").unlink()
    assert run_firn_as(GROUP_MEMBER, "undelete", work / "secret").returncode == 1
    if change == "rename":
        work = work.rename(directory / "work")
    else:
        home.chmod(0o750)
    run_firn_as(GROUP_MEMBER, "undelete", work / "secret")
    assert GROUP_MEMBER.call(get_errno, (work / "secret").read_bytes) != 0


def test_owner_of_an_unreachable_directory_learns_no_later_names(shared_cluster, run_firn_as, directory):
    vault = create_directory(directory / "vault", 0o700, OTHER_USER)
    moved = create_directory(directory / "work", 0o755).rename(vault / "work")
    create_directory(moved / "secret", 0o700, OTHER_USER)
    result = run_firn_as(OWNER, "undelete", "-r", "--list", directory / "work")
    assert "secret" not in result.stdout + result.stderr


@pytest.mark.parametrize(("uid", "archived_size", "last_size"), [(62011, KIB, MIB), (62012, MIB, KIB)])
def test_outdated_file_needs_quota_for_its_archived_size(shared_cluster, directory, uid, archived_size, last_size):
    path = create_directory(directory / "run", 0o755, User(uid, uid)) / "file"
    create_archived_file(shared_cluster, path, archived_size, User(uid, uid))
    os.truncate(path, last_size)
    shutil.rmtree(path.parent)
    shared_cluster.run_firn("quota", "set", "--user", uid, "--bytes", "100KiB", directory)
    result = shared_cluster.run_firn("undelete", "--outdated", path, check=False)
    assert (result.returncode, os.listdir(directory)) == ((0, ["run"]) if archived_size == KIB else (1, []))


@pytest.mark.parametrize("removed", ["file", "directory"])
@pytest.mark.cluster_options(shards=1, meta_nodes=1, purge_delay="1h")
def test_archived_file_returns_after_a_shortage_of_metadata_space(cluster, removed):
    """Without the record of the file, an older one returns. Without that of the directory, the file has no path."""
    (node,) = cluster.list_processes("meta")
    move_to_small_disks(cluster, [node], 384 * MIB)
    path = cluster.mounts[0] / "run/result"
    path.parent.mkdir()
    for generation in range(2):
        path.unlink(missing_ok=True)
        content = write_file(path, KIB, seed=generation)
        cluster.run_firn("hsm", "archive", "--wait", path)
    if removed == "directory":
        path.unlink()

    def create_file():
        return get_errno(os.mknod, cluster.mounts[0] / str(time.time()))

    fill_disk(node, 30 * MIB)
    wait_until(lambda: create_file() == errno.ENOSPC, "ENOSPC", 10)
    path.unlink() if removed == "file" else path.parent.rmdir()
    free_disk(node)
    wait_until(lambda: create_file() == 0, "free space", 10)
    cluster.run_firn("undelete", path)
    assert path.read_bytes() == content
