"""F_GETLK just after the holder on another mount has closed its open file description."""

import fcntl
import os
import struct

from support.marks import expect_failure, requires_root, requires_visible_callers
from test_file_locks import FLOCK_FORMAT


def check_closed_lock_is_not_reported(directories):
    first_byte = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0)
    with (directories[1] / "file").open("wb") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 100)
        for _ in range(20):
            with (directories[0] / "file").open("ab") as holder:
                fcntl.fcntl(holder, fcntl.F_OFD_SETLKW, first_byte)
            assert struct.unpack(FLOCK_FORMAT, fcntl.fcntl(file, fcntl.F_GETLK, first_byte))[0] == fcntl.F_UNLCK


@requires_root
@requires_visible_callers
def test_lock_owner_does_not_see_a_closed_lock(directories):
    check_closed_lock_is_not_reported(directories)


@requires_root
@expect_failure(
    "F_GETLK by the owner of another lock reports an OFD lock that a hidden caller has closed", strict=False
)
def test_lock_owner_does_not_see_a_closed_lock_of_a_hidden_caller(stopped_cluster):
    stopped_cluster.isolates_mounts = True
    stopped_cluster.start_all()
    check_closed_lock_is_not_reported(stopped_cluster.mounts)


def test_lock_owner_sees_an_open_lock(directories):
    first_byte = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0)
    with (directories[0] / "file").open("wb") as holder:
        fcntl.fcntl(holder, fcntl.F_OFD_SETLKW, first_byte)
        for directory in directories[:2]:
            with (directory / "file").open("ab") as file:
                fcntl.lockf(file, fcntl.LOCK_EX, 1, 100)
                assert struct.unpack(FLOCK_FORMAT, fcntl.fcntl(file, fcntl.F_GETLK, first_byte))[0] == fcntl.F_WRLCK
