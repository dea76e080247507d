"""One user's requests, within the documented limits, must not stop a shard for the others."""

import contextlib
import fcntl
import os
import threading
import time

import pytest

from support.commands import copy_executable, run_as_user
from support.errors import get_errno
from support.manifest import format_manifest, run_import, write_volumes
from support.marks import reproduces_open_bug, requires_root
from support.timed_calls import time_calls
from support.user_load import assert_shard_serves, call_as_user, create_home, fork_as_user
from support.users import OWNER, ROOT
from support.waiting import map_in_parallel

pytestmark = [requires_root, pytest.mark.load, pytest.mark.timeout(600), pytest.mark.cluster_options(shards=1)]


@pytest.fixture
def start_load(cluster):
    """Calls a function in a child of OWNER. The mounts are killed first, which ends the children's calls at once."""
    with contextlib.ExitStack() as stack, time_calls(cluster):
        yield lambda *call: stack.enter_context(fork_as_user(OWNER, *call))


@reproduces_open_bug("after a leader change, a mount with 500,000 open files deposes one new leader after another")
def test_shard_with_many_open_files_serves_after_a_leader_change(cluster, start_load):
    def open_files(directory):
        descriptor = os.open(directory, os.O_RDONLY)
        for index in range(file_count):
            with contextlib.suppress(OSError):
                os.open(str(index), os.O_RDWR, dir_fd=descriptor)

    process_count, file_count = 30, 19_000
    ((_, size, _, _, _, *other_fields),) = write_volumes(cluster, {"file": b""})
    paths = (f"{process}/{index}" for process in range(process_count) for index in range(file_count))
    run_import(cluster, format_manifest([path, size, OWNER.uid, OWNER.gid, "0644", *other_fields] for path in paths))
    for wait_for_result in [start_load(open_files, cluster.mounts[0] / str(index)) for index in range(process_count)]:
        wait_for_result()

    with cluster.pause(cluster.find_leader()):
        time.sleep(2)

    assert_shard_serves(cluster, 40)


@pytest.mark.cluster_options(mounts=5)
@reproduces_open_bug(
    "each change of a lock makes all waiters scan the file's ranges, which deposes the shard's leaders"
)
def test_shard_serves_beside_many_waiters_for_a_file_with_many_ranges(cluster, start_load):
    def hold_ranges(path, first_offset):
        descriptor = os.open(path, os.O_RDWR)
        for index in range(range_count):
            get_errno(fcntl.lockf, descriptor, fcntl.LOCK_SH, 1, first_offset + 2 * index)

    def wait_for_range(path, offset):
        descriptor = os.open(path, os.O_RDWR)
        for _ in range(1000):
            threading.Thread(target=get_errno, args=(fcntl.lockf, descriptor, fcntl.LOCK_EX, 1, offset)).start()
        while True:
            for operation in (fcntl.LOCK_SH, fcntl.LOCK_UN):
                get_errno(fcntl.lockf, descriptor, operation, 1, 1 << 40)
            time.sleep(0.05)

    holder_count, range_count = 48, 1000
    paths = [mount / "file" for mount in cluster.mounts[:-1]]
    paths[0].touch()
    paths[0].chmod(0o666)
    holders = [start_load(hold_ranges, paths[index * 4 // holder_count], index << 20) for index in range(holder_count)]
    for wait_for_result in holders:
        wait_for_result()

    for index, path in enumerate(paths):
        start_load(wait_for_range, path, ((holder_count - 1 - index) << 20) + 2 * (range_count - 1))

    assert_shard_serves(cluster, 70)


@pytest.mark.cluster_options(purge_delay="7d")
@reproduces_open_bug("searches by `firn undelete --list --fid` among large records depose the shard's leaders")
def test_shard_serves_beside_searches_of_large_undelete_records(cluster):
    def rename_directory():
        (home / "a").mkdir()
        os.setxattr(home / "a", "user.a", bytes(60_000))
        os.setxattr(home / "a", "user.b", bytes(38_000))
        for _ in range(5000):
            os.rename(home / "a", home / "b")
            os.rename(home / "b", home / "a")

    def search_records(_index):
        while True:
            run_as_user(OWNER, executable, "undelete", "--list", "--fid", "0x1000000ffffff", home / "b")
            time.sleep(0.5)

    home = create_home(cluster.mounts[0] / "load", OWNER)
    executable = copy_executable(cluster, cluster.scratch_directory)
    call_as_user(OWNER, rename_directory)

    with time_calls(cluster), fork_as_user(ROOT, map_in_parallel, search_records, range(128), 128):
        assert_shard_serves(cluster, 40)
