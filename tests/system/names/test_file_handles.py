"""A file handle opens its own inode, or gives ESTALE."""

import ctypes
import errno
import os

import pytest

from names.test_stale_dentries import get_file_handle
from support.marks import reproduces_open_bug, requires_root

LIBC = ctypes.CDLL(None, use_errno=True)


@requires_root
@pytest.mark.cluster_options(shards=1)
@reproduces_open_bug("after a remount, the handle of a directory that another mount had renamed opens another one")
def test_file_handle_opens_no_other_directory_after_a_remount(cluster):
    def get_handle_after_remote_rename(name):
        with (local / name / name).open():
            os.rename(remote / name, remote / f"{name}.moved")
            return get_file_handle(local / f"{name}.moved")

    local, remote = cluster.mounts
    for name in ("first", "second"):
        (remote / name).mkdir()
        (remote / name / name).touch()
    handle = get_handle_after_remote_rename("first")
    cluster.restart_all()
    get_handle_after_remote_rename("second")

    root_descriptor = os.open(local, os.O_RDONLY)
    descriptor = LIBC.open_by_handle_at(root_descriptor, handle, os.O_RDONLY)
    outcome = os.listdir(descriptor) if descriptor >= 0 else ctypes.get_errno()

    for open_descriptor in {root_descriptor, descriptor} - {-1}:
        os.close(open_descriptor)
    assert outcome in (["first"], errno.ESTALE)
