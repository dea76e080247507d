"""Calls on a path whose last name another mount keeps replacing."""

import collections
import errno
import os
import struct
import time

import pytest

from support.errors import get_errno
from support.marks import requires_root
from support.waiting import map_in_parallel, start_call

RACE_DURATION = 2
STALL_DURATION = 0.6  # Exceeds CallRecord::kInodeRetryDuration.

pytestmark = [requires_root, pytest.mark.xdist_group("replaced_names")]

CREATORS = {
    "file": os.mknod,
    "symlink": lambda path: os.symlink(".", path),
    "directory": os.mkdir,
    "fifo": os.mkfifo,
}
CALLS = {
    "stat": os.stat,
    "lstat": os.lstat,
    "open": lambda path: os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK)),
    "listxattr": lambda path: os.listxattr(path, follow_symlinks=False),
    "setxattr": lambda path: os.setxattr(path, "trusted.name", b"value", follow_symlinks=False),
    "utime": lambda path: os.utime(path, follow_symlinks=False),
    "chown": lambda path: os.lchown(path, 0, 0),
}
CALLS_ON_AN_XATTR = {
    "getxattr": lambda path: os.getxattr(path, "trusted.name", follow_symlinks=False),
    "listxattr": lambda path: os.listxattr(path, follow_symlinks=False).index("trusted.name"),
    "replacexattr": lambda path: os.setxattr(path, "trusted.name", b"new", os.XATTR_REPLACE, follow_symlinks=False),
}


def count_errors_during_replacements(directories, kind, has_xattr, duration):
    remote_directory, local_directory = directories[:2]
    calls = CALLS | (CALLS_ON_AN_XATTR if has_xattr else {})

    def create_inode(path):
        CREATORS[kind](path)
        if has_xattr:
            CALLS["setxattr"](path)

    create_inode(remote_directory / "name")
    deadline = time.monotonic() + duration

    def replace_inode(new_name):
        while time.monotonic() < deadline:
            create_inode(remote_directory / new_name)
            os.rename(remote_directory / new_name, remote_directory / "name")

    def count_errors(call_name):
        counts = collections.Counter()
        while time.monotonic() < deadline:
            if error_number := get_errno(calls[call_name], local_directory / "name"):
                counts[call_name, errno.errorcode[error_number]] += 1
        return counts

    replacers = [start_call(replace_inode, f"new{index}") for index in range(2)]
    counts = sum(map_in_parallel(count_errors, calls), collections.Counter())
    for replacer in replacers:
        replacer.result()
    return counts


@pytest.mark.parametrize("has_xattr", [False, True], ids=["plain", "with_xattr"])
@pytest.mark.parametrize("kind", CREATORS)
def test_calls_succeed_on_a_name_that_keeps_being_replaced(directories, kind, has_xattr):
    assert not count_errors_during_replacements(directories, kind, has_xattr, RACE_DURATION)


@pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, movers=1)
@pytest.mark.parametrize("paused_process", ["meta-0", "mount-1"])
@pytest.mark.parametrize("kind", ["file", "directory"])
def test_calls_on_a_replaced_name_succeed_during_stalls(cluster, kind, paused_process):
    """A stall delays the kernel's one retry, or the holder of the inode lock for which that waits."""
    process = cluster.get_process(paused_process)
    counts = start_call(count_errors_during_replacements, cluster.mounts, kind, True, 4 * RACE_DURATION)
    while not counts.done():
        time.sleep(0.1)
        with cluster.pause(process):
            time.sleep(STALL_DURATION)
    assert not counts.result()


def test_retry_sets_an_extended_attribute_of_a_removed_directory(directories):
    """The path below /proc leads to the same inode in the kernel's repeat of the call."""
    (directories[0] / "name").mkdir()
    descriptor = os.open(directories[0] / "name", os.O_PATH)
    try:
        (directories[1] / "name").rmdir()
        assert get_errno(os.removexattr, f"/proc/self/fd/{descriptor}", "user.name") == errno.ENODATA
        os.setxattr(f"/proc/self/fd/{descriptor}", "user.name", b"value")
    finally:
        os.close(descriptor)


def test_removed_directory_does_not_deny_an_attribute_that_its_mount_has_set(directories):
    (directories[0] / "name").mkdir()
    descriptor = os.open(directories[0] / "name", os.O_RDONLY)
    try:
        os.setxattr(descriptor, "trusted.name", b"value")
        (directories[1] / "name").rmdir()
        assert get_errno(os.getxattr, descriptor, "trusted.name") in (0, errno.ESTALE)
    finally:
        os.close(descriptor)


def test_removed_directory_does_not_deny_its_access_acl(directories):
    entries = [(0x01, 7, -1), (0x02, 5, 1234), (0x04, 5, -1), (0x10, 5, -1), (0x20, 5, -1)]  # Tag, permissions and id.
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    (directories[1] / "name").mkdir()
    os.setxattr(directories[1] / "name", "system.posix_acl_access", acl)
    descriptor = os.open(directories[0] / "name", os.O_RDONLY)
    try:
        (directories[1] / "name").rmdir()
        assert os.getxattr(descriptor, "system.posix_acl_access") == acl
    finally:
        os.close(descriptor)
