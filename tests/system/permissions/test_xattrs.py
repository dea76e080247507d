"""Extended attributes, ACLs and root squash."""

import errno
import itertools
import os
import random
import stat
import subprocess

import pytest

from support.errors import get_errno, raises_errno
from support.files import KIB
from support.marks import requires_root
from support.users import GROUP_MEMBER, OTHER_USER, OWNER, ROOT
from support.waiting import map_in_parallel

NOBODY_ID = 65534


def set_acl(path, *arguments):
    subprocess.run(["setfacl", *arguments, path], check=True)


def list_access(paths):
    return [[os.access(path, bits) for bits in range(1, 8)] for path in paths]


def describe_acls(root):
    listing = subprocess.check_output(["getfacl", "--recursive", "--numeric", "."], cwd=root, text=True)
    return sorted(listing.split("\n\n"))


def test_xattrs_are_coherent_between_mounts(directories):
    first, second = (directory / "file" for directory in directories)
    first.touch()
    assert os.listxattr(second) == []
    for value in (b"one", b"", bytes(range(256)) * 256):
        ctime = second.stat().st_ctime_ns
        os.setxattr(first, "user.key", value)
        assert os.getxattr(second, "user.key") == value
        assert second.stat().st_ctime_ns > ctime
    os.setxattr(first, b"user.\xff", b"other")
    assert os.listxattr(second) == ["user.key", os.fsdecode(b"user.\xff")]
    os.removexattr(first, "user.key")
    with raises_errno(errno.ENODATA):
        os.getxattr(second, "user.key")


def test_invalid_changes_are_refused(directory):
    os.setxattr(directory, "user.key", bytes(64 * KIB))
    assert get_errno(os.setxattr, directory, "user.key", b"", os.XATTR_CREATE) == errno.EEXIST
    assert get_errno(os.setxattr, directory, "user.absent", b"", os.XATTR_REPLACE) == errno.ENODATA
    assert get_errno(os.removexattr, directory, "user.absent") == errno.ENODATA
    assert get_errno(os.setxattr, directory, "user.large", bytes(64 * KIB)) == errno.ENOSPC
    assert get_errno(os.setxattr, directory, "other.key", b"") == errno.EOPNOTSUPP
    assert os.listxattr(directory) == ["user.key"]


def test_xattrs_of_released_file_start_no_restore(shared_cluster, directory):
    path = directory / "file"
    path.write_bytes(b"content")
    os.setxattr(path, "user.before", b"1")
    shared_cluster.archive_and_release(path)
    os.setxattr(path, "user.after", b"2")
    assert os.listxattr(path) == ["user.before", "user.after"]
    state = shared_cluster.get_state(path)
    assert (state["released"], state["dirty"]) == (True, False)


@requires_root
def test_xattr_permissions(directory):
    path = directory / "file"
    path.touch(0o640)
    os.chown(path, OWNER.uid, OWNER.gid)
    os.setxattr(path, "trusted.key", b"secret")
    OWNER.call(os.setxattr, path, "user.key", b"value")
    assert OWNER.call(os.listxattr, path) == ["user.key"]
    assert GROUP_MEMBER.call(os.getxattr, path, "user.key") == b"value"
    assert GROUP_MEMBER.call(get_errno, os.removexattr, path, "user.key") == errno.EACCES
    assert OTHER_USER.call(get_errno, os.getxattr, path, "user.key") == errno.EACCES


@requires_root
def test_random_acls_give_same_access_as_local_disk(shared_cluster, directories):
    local_directory = shared_cluster.scratch_directory / "acls"
    local_directory.mkdir()
    generator = random.Random(1)
    names = [f"file{index}" for index in range(60)]
    qualifiers = ["u:", "g:", "o:", "m:", f"u:{OTHER_USER.uid}", f"g:{GROUP_MEMBER.gid}", f"g:{OTHER_USER.gid}"]
    for name in names:
        acl = ",".join(f"{qualifier}:{generator.randrange(8)}" for qualifier in generator.sample(qualifiers, 4))
        mode = generator.choice([None, generator.randrange(0o1000)])
        for path in (local_directory / name, directories[0] / name):
            path.touch()
            os.chown(path, OWNER.uid, OWNER.gid)
            set_acl(path, "-m", acl)
            if mode is not None:
                path.chmod(mode)
    assert describe_acls(directories[1]) == describe_acls(local_directory)
    for user in (OWNER, GROUP_MEMBER, OTHER_USER):
        expected = user.call(list_access, [local_directory / name for name in names])
        assert user.call(list_access, [directories[1] / name for name in names]) == expected


@pytest.mark.parametrize("default_acl", [None, "u::rwx,g::rwx,o::-", "u:60003:rwx,g:60002:rx"])
def test_new_inodes_inherit_as_on_local_disk(directories, tmp_path, default_acl):
    script = "umask 027; touch file; mkfifo fifo; ln -s file link; for i in $(seq 12); do mkdir -p d$i/inner; done"
    for root in (tmp_path, directories[0]):
        root.chmod(0o2755)
        if default_acl:
            set_acl(root, "-d", "-m", default_acl)
        subprocess.run(["sh", "-ec", script], cwd=root, check=True)
    assert describe_acls(directories[1]) == describe_acls(tmp_path)


@requires_root
def test_acl_denies_search_although_kernel_has_cached_path(directories):
    (directories[0] / "inner/deep").mkdir(parents=True)
    paths = [directory / "inner/deep" for directory in directories]
    for changer, path in itertools.product(directories, paths):
        set_acl(changer, "-b")
        OTHER_USER.call(os.stat, path)
        set_acl(changer, "-m", f"u:{OTHER_USER.uid}:-")
        path.stat()
        assert OTHER_USER.call(get_errno, os.stat, path) == errno.EACCES
        assert stat.S_ISDIR(OWNER.call(os.stat, path).st_mode)


@requires_root
@pytest.mark.cluster_options(root_squash=True)
def test_root_squash(cluster):
    mount = cluster.mounts[0]
    OWNER.call(os.mkdir, mount / "private", 0o700)
    assert get_errno(os.listdir, mount / "private") == errno.EACCES
    assert get_errno(os.chmod, mount / "private", 0o777) == errno.EPERM
    assert ROOT.call(get_errno, os.chdir, mount / "private") == errno.EACCES
    OWNER.call(os.mkdir, mount / "public", 0o755)
    assert [os.access(mount / "public", bits) for bits in (os.R_OK, os.W_OK)] == [True, False]
    OWNER.call(os.mknod, mount / "secret", 0o604)
    OWNER.call(os.mkfifo, mount / "fifo", 0o600)
    assert [os.access(mount / "secret", bits) for bits in (os.F_OK, os.R_OK, os.W_OK)] == [True, True, False]
    assert get_errno(os.open, mount / "fifo", os.O_RDWR) == errno.EACCES
    (mount / "file").write_bytes(b"content")
    assert ((mount / "file").stat().st_uid, (mount / "file").stat().st_gid) == (NOBODY_ID, NOBODY_ID)
    assert get_errno(os.chown, mount / "file", 0, 0) == errno.EPERM
    assert get_errno(os.setxattr, mount / "file", "trusted.key", b"") == errno.EPERM
    assert cluster.run_firn("rm", "-r", mount / "private", check=False).returncode != 0
    assert (mount / "private").exists()


@requires_root
@pytest.mark.parametrize(
    ("name", "expected"),
    [("trusted.name", {errno.ETIMEDOUT}), ("user.name", {errno.ETIMEDOUT, errno.EAGAIN})],
    ids=["request", "permission_check"],
)
def test_outage_is_not_reported_as_missing_support(cluster, name, expected):
    """The mount rejects the calls that queue behind the first. Copy tools would ignore EOPNOTSUPP."""
    with (cluster.mounts[0] / "file").open("w") as file, cluster.pause(*cluster.list_processes("meta")):
        errors = map_in_parallel(lambda _: get_errno(os.setxattr, file.fileno(), name, b"value"), range(4), 4)
    assert set(errors) <= expected
