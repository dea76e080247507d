"""Calls on a path whose last name another mount keeps replacing."""

import collections
import errno
import itertools
import os
import time

import pytest

from support.errors import get_errno
from support.marks import expect_failure, requires_root
from support.waiting import map_in_parallel, start_call

RACE_DURATION = 2
LOST_XATTRS = expect_failure("listxattr gives ESTALE if a FIFO with attributes is replaced twice", strict=False)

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


@pytest.mark.parametrize(
    ("kind", "omitted_call"),
    [*itertools.product(CREATORS, ["setxattr", "listxattr"]), pytest.param("fifo", None, marks=LOST_XATTRS)],
)
def test_calls_succeed_on_a_name_that_keeps_being_replaced(directories, kind, omitted_call):
    remote_directory, local_directory = directories[:2]
    CREATORS[kind](remote_directory / "name")
    deadline = time.monotonic() + RACE_DURATION

    def replace_inode(new_name):
        while time.monotonic() < deadline:
            CREATORS[kind](remote_directory / new_name)
            os.rename(remote_directory / new_name, remote_directory / "name")

    def count_errors(call_name):
        counts = collections.Counter()
        while time.monotonic() < deadline:
            if error_number := get_errno(CALLS[call_name], local_directory / "name"):
                counts[call_name, errno.errorcode[error_number]] += 1
        return counts

    replacers = [start_call(replace_inode, f"new{index}") for index in range(2)]
    counts = sum(map_in_parallel(count_errors, CALLS.keys() - {omitted_call}), collections.Counter())
    for replacer in replacers:
        replacer.result()
    assert not counts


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
