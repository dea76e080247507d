"""A mount that was paused learns of a new owner."""

import ctypes
import errno
import os
import time

import pytest

from support.commands import SINGLE_NODE_OPTIONS
from support.errors import get_errno
from support.marks import reproduces_open_bug, requires_root
from support.user_load import call_as_user
from support.users import OTHER_USER, OWNER
from support.waiting import wait_until

PR_SET_DUMPABLE = 4
# Longer than the 30 s after which a silent mount loses its session.
PAUSE_SECONDS = 36


@requires_root
@pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)
@reproduces_open_bug("after a long pause of its mount, a new owner gets EPERM through an earlier O_PATH descriptor")
def test_new_owner_changes_the_mode_through_a_descriptor_from_before_a_pause(cluster):
    def change_mode():
        # setuid has made /proc/self/fd private.
        ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 1)
        return get_errno(os.chmod, f"/proc/self/fd/{descriptor}", 0o666)

    local, remote = (mount / "file" for mount in cluster.mounts)
    local.write_bytes(b"x")
    os.chown(local, OWNER.uid, OWNER.gid)
    descriptor = os.open(local, os.O_PATH)
    try:
        with cluster.pause(cluster.get_process("mount-0")):
            time.sleep(PAUSE_SECONDS)
            os.chown(remote, OTHER_USER.uid, OTHER_USER.gid)

        wait_until(lambda: call_as_user(OTHER_USER, change_mode) == 0, "a chmod by the new owner", 10, 1)
        assert call_as_user(OWNER, change_mode) == errno.EPERM
    finally:
        os.close(descriptor)
