"""The shards allow a change of attributes to whom a local disk allows it, and time it before its reply."""

import ctypes
import errno
import os
import stat
import subprocess
import time

import pytest

from support.errors import get_errno
from support.files import create_directories
from support.marks import requires_root
from support.users import GROUP_MEMBER, OWNER

UTIME_NOW, UTIME_OMIT, AT_FDCWD = (1 << 30) - 1, (1 << 30) - 2, -100
SHARD_SHIFT = 48


@requires_root
@pytest.mark.parametrize(("is_directory", "bit"), [(True, stat.S_ISGID), (False, stat.S_ISGID), (False, stat.S_ISUID)])
def test_writer_cannot_remove_a_privilege_bit_by_chmod(shared_cluster, directory, is_directory, bit):
    if not is_directory and b"libfuse3.so.3 " in subprocess.check_output(
        ["ldd", shared_cluster.binary_directory / "firn"]
    ):
        pytest.skip("before libfuse 3.17 the kernel makes the same request for a write")
    path = directory / "shared"
    path.mkdir() if is_directory else path.touch()
    os.chown(path, OWNER.uid, OWNER.gid)
    path.chmod(0o775 | bit)
    assert GROUP_MEMBER.call(get_errno, os.chmod, path, 0o775) == errno.EPERM
    assert stat.S_IMODE(path.stat().st_mode) == 0o775 | bit


@requires_root
def test_chown_without_ids_removes_the_setuid_bit_as_on_a_local_disk(directory):
    path = directory / "program"
    path.touch()
    os.chown(path, OWNER.uid, OWNER.gid)
    path.chmod(0o4755)
    assert GROUP_MEMBER.call(get_errno, os.chown, path, -1, -1) == errno.EPERM
    assert stat.S_IMODE(path.stat().st_mode) == 0o4755
    OWNER.call(os.chown, path, -1, -1)
    assert stat.S_IMODE(path.stat().st_mode) == 0o755


def set_times(path, atime, mtime):
    times = (ctypes.c_long * 4)(0, atime, 0, mtime)
    return ctypes.get_errno() if ctypes.CDLL(None, use_errno=True).utimensat(AT_FDCWD, bytes(path), times, 0) else 0


@requires_root
def test_writer_may_set_both_times_to_now_but_not_one(directory):
    path = directory / "file"
    path.touch()
    path.chmod(0o666)
    assert OWNER.call(set_times, path, UTIME_OMIT, UTIME_NOW) == errno.EPERM
    assert OWNER.call(set_times, path, UTIME_NOW, UTIME_OMIT) == errno.EPERM
    assert OWNER.call(set_times, path, UTIME_NOW, UTIME_NOW) == 0
    assert OWNER.call(get_errno, os.truncate, path, 1) == 0


@requires_root
def test_creation_needs_write_and_search_permission_from_one_group(directory):
    (directory / "file").touch()
    directory.chmod(0o700)
    subprocess.run(["setfacl", "-m", f"g:{GROUP_MEMBER.gid}:rx,g:{OWNER.gid}:rw", directory], check=True)
    assert GROUP_MEMBER.call(get_errno, os.mknod, directory / "new") == errno.EACCES
    assert GROUP_MEMBER.call(get_errno, os.unlink, directory / "file") == errno.EACCES


@pytest.mark.cluster_options(mounts=1)
def test_change_across_shards_is_timed_before_it_returns(cluster):
    source, *others = create_directories(cluster.mounts[0], 8)
    target = next(path for path in others if path.stat().st_ino >> SHARD_SHIFT != source.stat().st_ino >> SHARD_SHIFT)
    for index in range(50):
        first, second, link = source / "first", target / str(index), source / "link"
        first.touch()
        for call, *arguments in ((os.rename, first, second), (os.link, second, link), (os.unlink, second)):
            start_time = time.time_ns()
            call(*arguments)
            end_time = time.time_ns()
            directory_times = [path.stat().st_mtime_ns for path in (source, target)]
            file_time = (second if call is os.rename else link).stat().st_ctime_ns
            assert start_time <= max(directory_times) <= end_time, call
            assert start_time <= file_time <= end_time, call
        link.unlink()
