"""A lock stays available to others, whatever its former holder or another user does."""

import contextlib
import fcntl
import os

import pytest

from support.commands import SINGLE_NODE_OPTIONS
from support.errors import get_errno
from support.files import KIB
from support.marks import reproduces_open_bug, requires_root
from support.user_load import call_as_user, create_home, fork_as_user
from support.users import OTHER_USER, OWNER, ROOT
from support.waiting import map_in_parallel, wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS | {"shards": 1})]


def try_lock(path):
    with path.open("ab") as file:
        return get_errno(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_lock_ends_with_its_holder_while_the_data_nodes_are_paused(cluster):
    def lock_and_write():
        descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, bytes(100 * KIB))

    (cluster.mounts[0] / "file").touch()
    with contextlib.ExitStack() as stack:
        with fork_as_user(ROOT, lock_and_write) as wait_for_result:
            wait_for_result()
            stack.enter_context(cluster.pause(*cluster.list_processes("data")))
        file = stack.enter_context((cluster.mounts[1] / "file").open())

        wait_until(lambda: get_errno(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB) == 0, "the lock", 75, 1)


@pytest.mark.load
@reproduces_open_bug("one user can take all 65,536 lock ranges of a mount and shard, so others get ENOLCK")
def test_lock_succeeds_beside_the_many_ranges_of_another_user(cluster):
    def lock_separate_bytes(index):
        descriptor = os.open(directory / str(index), os.O_RDWR | os.O_CREAT)
        for offset in range(0, 1040, 2):
            get_errno(fcntl.lockf, descriptor, fcntl.LOCK_SH, 1, offset)

    directory = create_home(cluster.mounts[0] / "load", OWNER)
    with fork_as_user(OWNER, map_in_parallel, lock_separate_bytes, range(128), 128) as wait_for_result:
        wait_for_result()

        assert call_as_user(OTHER_USER, try_lock, create_home(cluster.mounts[0] / "home", OTHER_USER) / "lock") == 0
