"""File locks while a mount or the data nodes are paused."""

import concurrent.futures
import errno
import fcntl
import mmap
import os
import subprocess
import sys

import pytest

from support.errors import get_errno
from support.files import KIB
from support.marks import requires_root
from support.waiting import call_within, start_call

UNLOCK_TIMEOUT = 8
WRITE_UNDER_LOCK = """
import fcntl, sys
with open(sys.argv[1], "r+b", buffering=0) as file:
    fcntl.flock(file, fcntl.LOCK_EX)
    print(flush=True)
    input()
    file.write(b"data")
"""
# The arguments are the mount point, the executable and the configuration file. Exit status 3 means a held lock.
MOUNT_AND_TRY_LOCK = """
mount -t tmpfs tmpfs "${1%/*}" && mkdir "$1" || exit
"$2" mount --config "$3" "$1" &
until [ -e "$1/file" ]; do kill -0 $! || exit; sleep 0.1; done
flock --timeout 10 --conflict-exit-code 3 "$1/file" true
status=$?
kill $! && wait
exit $status
"""


@requires_root
def test_lock_survives_a_short_pause_beside_a_mount_with_the_same_path(cluster):
    path = cluster.mounts[0] / "file"
    path.touch()
    holder = cluster.spawn(sys.executable, "-c", WRITE_UNDER_LOCK, path, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert holder.stdout.readline() == b"\n"
    arguments = [cluster.mounts[0], cluster.binary_directory / "firn", cluster.directory / "firn.toml"]
    with cluster.pause(cluster.list_processes("mount")[0]):
        contender = cluster.spawn("unshare", "--mount", "sh", "-c", MOUNT_AND_TRY_LOCK, "sh", *arguments)
        contender.wait(25)
    holder.communicate(b"\n")
    assert (contender.returncode, holder.returncode) == (3, 0)


@pytest.mark.parametrize("other_size", [0, 100 * KIB])
def test_unlock_of_a_mapped_file_does_not_wait_for_other_files(cluster, other_size):
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"inline data")
    data_nodes = cluster.list_processes("data")[:2]
    with (
        path.open("r+b") as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        path.with_name("other").open("wb", buffering=0) as other_file,
    ):
        assert mapping[:6] == b"inline"
        fcntl.lockf(file, fcntl.LOCK_EX)
        with cluster.pause(*data_nodes):
            other_file.write(bytes(other_size))
            unlock = start_call(fcntl.lockf, file, fcntl.LOCK_UN)
            finished, _ = concurrent.futures.wait([unlock], UNLOCK_TIMEOUT)
        unlock.result()
    assert finished


def test_cached_read_fails_after_the_lock_is_lost(cluster):
    first_path, second_path = (mount / "file" for mount in cluster.mounts)
    first_path.write_bytes(b"old data")
    mount = cluster.list_processes("mount")[0]
    with first_path.open("r+b", buffering=0) as first, second_path.open("r+b", buffering=0) as second:
        fcntl.flock(first, fcntl.LOCK_EX)
        assert os.pread(first.fileno(), 3, 0) == b"old"
        with cluster.pause(mount):
            call_within(45, fcntl.flock, second, fcntl.LOCK_EX)
            second.write(b"new")
            fcntl.flock(second, fcntl.LOCK_UN)
        first_path.with_name("other").touch()  # The mount has a new session once this returns.
        assert get_errno(os.pread, first.fileno(), 3, 0) == errno.EIO
