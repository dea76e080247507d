"""The FUSE requests, RPCs and reads of /proc that path walks and permission checks cost."""

import collections
import ctypes
import itertools
import os
import re
import resource
import struct
import time
from pathlib import Path

import pytest

from support.marks import requires_root
from support.metered_mount import MeteredMount
from support.users import GROUP_MEMBER, OWNER, User
from support.waiting import wait_until

pytestmark = requires_root

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD = -100
# The mask bit and the offset in struct statx of each field.
STATX_FIELDS = {"nlink": (0x4, 16), "atime": (0x20, 72), "mtime": (0x40, 120), "ctime": (0x80, 104)}
SESSION_LEASE_SECONDS = 1
CALL_COUNT = 40
# For each call. The kernel's timeouts end during some batches.
TOLERANCE = 0.3
SHARD_SHIFT = 48
PATH = "a/b/c/d/e/f/g/h"

parametrize_kernel = pytest.mark.parametrize("invalidates_only_times", [True, False])


def create_tree(mount_point, leaf_mode=0o775):
    """Only a group may search the top directory, and GROUP_MEMBER owns none of them."""
    (mount_point / PATH).mkdir(parents=True)
    for path, mode in ((mount_point / "a", 0o750), (mount_point / PATH, leaf_mode)):
        os.chown(path, 0, OWNER.gid)
        path.chmod(mode)


def stat_absent_name(directory, index):
    assert not os.path.lexists(directory / f"absent-{index}-{time.monotonic_ns()}")


def create_file(directory, index):
    os.close(os.open(directory / f"new-{index}", os.O_CREAT | os.O_EXCL | os.O_WRONLY))


def stat_file(directory, index):
    (directory / f"new-{index}").stat()


def rename_file(directory, index):
    os.rename(directory / f"new-{index}", directory / f"renamed-{index}")


def unlink_file(directory, index):
    (directory / f"renamed-{index}").unlink()


# For each call: its path walks, its permission checks of the last directory, and its lookups there.
CALLS = {
    stat_absent_name: (1, 1, 1),
    create_file: (1, 2, 1),
    stat_file: (1, 1, 1),
    rename_file: (2, 4, 2),
    unlink_file: (1, 2, 1),
}


def measure_calls(mount, other_directory):
    """The average costs of each kind of call. Another mount changes the directory before each call."""
    averages = {}
    for call in CALLS:
        costs = collections.Counter()
        for index in range(CALL_COUNT):
            (other_directory / "other").touch(exist_ok=False)
            (other_directory / "other").unlink()
            with mount.count_costs() as call_costs:
                call(mount.path / PATH, index)
            costs += call_costs
        averages[call] = collections.Counter({name: count / CALL_COUNT for name, count in costs.items()})
    return averages


def list_excess_costs(mount, averages):
    excess_costs = []
    for call, (walk_count, check_count, lookup_count) in CALLS.items():
        inspection_count = 0 if mount.keeps_permissions else check_count
        limits = {
            # The kernel caches no name in the top directory, and drops the ACL of the inode that it looks up again.
            "LOOKUP": lookup_count + walk_count,
            "GETATTR": inspection_count + (call in (create_file, stat_file)),
            "GETXATTR": inspection_count + (1 if mount.has_inner_root else 2) * walk_count,
            "Lookup": lookup_count,
            "GetInode": 0,
            # A thread that has yet to sleep is read again.
            "syscall": 2 * inspection_count,
            "stack": inspection_count if call in (stat_absent_name, stat_file) else 0,
        }
        costs = averages[call]
        excess_costs += [
            (call.__name__, name, costs[name]) for name in limits if costs[name] > limits[name] + TOLERANCE
        ]
    return excess_costs


@parametrize_kernel
@pytest.mark.timeout(180)
def test_calls_in_a_changing_directory_stay_within_their_costs(cluster, invalidates_only_times):
    """A busy machine makes more timeouts end, so each limit must hold in one of several rounds."""
    create_tree(cluster.mounts[0])
    mount = MeteredMount(cluster, invalidates_only_times)
    deadline, exceeded = time.monotonic() + 120, None
    while exceeded != set() and time.monotonic() < deadline:
        excess_costs = list_excess_costs(mount, GROUP_MEMBER.call(measure_calls, mount, cluster.mounts[0] / PATH))
        keys = {(call, name) for call, name, _ in excess_costs}
        exceeded = keys if exceeded is None else exceeded & keys
    assert not exceeded, excess_costs


def count_shard_runs(mount_point):
    shards = [(mount_point / path).stat().st_ino >> SHARD_SHIFT for path in [*reversed(Path(PATH).parents), PATH]]
    return 1 + sum(first != second for first, second in itertools.pairwise(shards))


def test_cold_path_costs_one_rpc_for_each_shard(cluster):
    """With a long session lease, no pause of the machine adds a request."""
    cluster.restart_all(session_lease_duration="30s", lease_duration="30s")
    create_tree(cluster.mounts[0])
    mount = MeteredMount(cluster)
    mount.path.stat()
    with mount.count_costs() as costs:
        stat_absent_name(mount.path / PATH, 0)
    assert costs["Lookup"] == 1
    assert costs["GetInode"] == count_shard_runs(cluster.mounts[0]) < len(Path(PATH).parts)

    time.sleep(SESSION_LEASE_SECONDS + 0.2)
    with mount.count_costs() as costs:
        stat_absent_name(mount.path / PATH, 0)
    assert (costs["Lookup"], costs["GetInode"]) == (1, 0)


def test_call_after_a_pause_only_renews_the_session_leases(cluster):
    create_tree(cluster.mounts[0])
    mount = MeteredMount(cluster)
    run_count = count_shard_runs(cluster.mounts[0])

    def is_within_limit():
        time.sleep(4 * SESSION_LEASE_SECONDS)
        with mount.count_costs() as costs:
            stat_absent_name(mount.path / PATH, 0)
        return costs["Lookup"] + costs["GetInode"] <= 1 + run_count

    stat_absent_name(mount.path / PATH, 0)
    wait_until(is_within_limit, "a call with one request for each shard")


def read_field(path, field):
    """The kernel answers from its cache unless this one field is invalid."""
    mask, offset = STATX_FIELDS[field]
    status = ctypes.create_string_buffer(256)
    assert LIBC.statx(AT_FDCWD, bytes(path), 0, mask, status) == 0, os.strerror(ctypes.get_errno())
    return struct.unpack_from("I", status, offset)[0]


def make_directory_busy(directory, other_directory):
    for index in range(8):
        (other_directory / "other").touch()
        (other_directory / "other").unlink()
        stat_absent_name(directory, index)


@parametrize_kernel
def test_status_of_a_busy_directory_is_current(cluster, invalidates_only_times):
    create_tree(cluster.mounts[0])
    directory, other_directory = MeteredMount(cluster, invalidates_only_times).path / PATH, cluster.mounts[0] / PATH
    for index in range(24):
        field = list(STATX_FIELDS)[index % len(STATX_FIELDS)]
        make_directory_busy(directory, other_directory)
        if field == "atime":
            os.utime(other_directory, ns=(index, index))
        else:
            ((directory, other_directory)[index // len(STATX_FIELDS) % 2] / str(index)).mkdir()
        assert read_field(directory, field) == read_field(other_directory, field), field


def test_outdated_directory_times_save_requests_and_last_at_most_a_second(cluster):
    create_tree(cluster.mounts[0])
    mount = MeteredMount(cluster, invalidates_only_times=False, FIRN_OUTDATED_DIRECTORY_TIMES="1")
    directory, other_directory = mount.path / PATH, cluster.mounts[0] / PATH

    def has_no_checks():
        with mount.count_costs() as costs:
            make_directory_busy(directory, other_directory)
        return costs["GETATTR"] == 0

    wait_until(has_no_checks, "lookups without a permission check")
    end_time = time.monotonic() + 1
    while time.monotonic() < end_time:
        stat_absent_name(directory, 0)
    assert directory.stat().st_mtime_ns == other_directory.stat().st_mtime_ns
    make_directory_busy(directory, other_directory)
    other_directory.chmod(0o700)
    assert not GROUP_MEMBER.call(os.access, directory, os.X_OK)


@parametrize_kernel
def test_parent_of_a_busy_directory_follows_its_move(cluster, invalidates_only_times):
    mount_point, other_mount_point = MeteredMount(cluster, invalidates_only_times).path, cluster.mounts[0]
    for index in range(7):
        (other_mount_point / str(index)).mkdir()
    (other_mount_point / "0/busy").mkdir()
    descriptor = os.open(mount_point / "0/busy", os.O_PATH)
    try:
        for index in range(6):
            make_directory_busy(mount_point / f"{index}/busy", other_mount_point / f"{index}/busy")
            os.rename(other_mount_point / f"{index}/busy", other_mount_point / f"{index + 1}/busy")
            assert os.stat("..", dir_fd=descriptor).st_ino == (other_mount_point / str(index + 1)).stat().st_ino
    finally:
        os.close(descriptor)


def search_around_mode_changes(directory, other_top_directory):
    for mode in [0o700, 0o750] * 10:
        other_top_directory.chmod(mode)
        os.setresuid(GROUP_MEMBER.uid, GROUP_MEMBER.uid, 0)
        results = [os.access(directory, os.X_OK) for _ in range(2)]
        os.setresuid(0, 0, 0)
        assert results == [mode == 0o750] * 2


def test_cached_names_do_not_bypass_the_search_permission(cluster):
    create_tree(cluster.mounts[0])
    User(0, OWNER.gid).call(search_around_mode_changes, cluster.mounts[1] / PATH, cluster.mounts[0] / "a")


def test_mount_need_not_grow_its_descriptor_table_for_new_callers(cluster):
    """Each doubling blocks the loop for tens of milliseconds. The mount keeps two files for each of 1,024 threads."""
    status = Path(f"/proc/{cluster.list_processes('mount')[0].pid}/status").read_text()
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    assert int(re.search(r"FDSize:\s+(\d+)", status)[1]) >= min(hard_limit, 4096)
