"""F_GETLK just after the holder on another mount has closed its open file description."""

import fcntl
import os
import struct
import time

import pytest

from locks.test_file_locks import FLOCK_FORMAT
from support.marks import requires_root


def check_closed_lock_is_not_reported(directories, timeout=0):
    first_byte = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0)
    with (directories[1] / "file").open("wb") as file:
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 100)
        for _ in range(20):
            with (directories[0] / "file").open("ab") as holder:
                fcntl.fcntl(holder, fcntl.F_OFD_SETLKW, first_byte)
            deadline = time.monotonic() + timeout
            while struct.unpack(FLOCK_FORMAT, fcntl.fcntl(file, fcntl.F_GETLK, first_byte))[0] != fcntl.F_UNLCK:
                assert time.monotonic() < deadline


@requires_root
def test_lock_owner_does_not_see_a_closed_lock(directories):
    check_closed_lock_is_not_reported(directories)


@requires_root
@pytest.mark.parametrize("timeout", [5, 0])
def test_lock_owner_does_not_see_a_closed_lock_of_an_untraceable_caller(stopped_cluster, timeout):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    check_closed_lock_is_not_reported(stopped_cluster.mounts, timeout)


def test_lock_owner_sees_an_open_lock(directories):
    first_byte = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0)
    with (directories[0] / "file").open("wb") as holder:
        fcntl.fcntl(holder, fcntl.F_OFD_SETLKW, first_byte)
        for directory in directories[:2]:
            with (directory / "file").open("ab") as file:
                fcntl.lockf(file, fcntl.LOCK_EX, 1, 100)
                assert struct.unpack(FLOCK_FORMAT, fcntl.fcntl(file, fcntl.F_GETLK, first_byte))[0] == fcntl.F_WRLCK
