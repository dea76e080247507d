"""Permissions that only the kernel checks, for uid 0 on a mount with `root_squash`."""

import ctypes
import errno
import os
from pathlib import Path

import pytest

from support.errors import get_errno
from support.marks import requires_root
from support.users import OWNER, ROOT, User

NOBODY = User(65534, 65534)
IN_OPEN = 0x20


def create_private_file(path):
    path.touch(0o600)


def watch_file(path):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.inotify_add_watch(libc.inotify_init(), bytes(path), IN_OPEN) < 0:
        raise OSError(ctypes.get_errno(), "inotify_add_watch")


@requires_root
@pytest.mark.parametrize("user", [pytest.param(NOBODY, id="nobody"), pytest.param(ROOT, id="root")])
def test_private_file_cannot_be_linked_or_watched_after_squash(cluster, user):
    cluster.mounts[0].chmod(0o777)
    cluster.restart_all(root_squash=True)
    path = cluster.mounts[0] / "private"
    OWNER.call(create_private_file, path)
    if Path("/proc/sys/fs/protected_hardlinks").read_text() == "1\n":
        assert user.call(get_errno, os.link, path, path.with_name("link")) == errno.EPERM
    assert user.call(get_errno, watch_file, path) == errno.EACCES
