"""Calls on moved and linked files by callers that the mount may not trace."""

import collections
import errno
import os
import random
import subprocess
import sys
import time

import pytest

from availability import test_slow_clients as slow_clients
from names import test_moved_directories as moved_directories
from names import test_rename_races as races
from support import partition
from support.errors import get_errno
from support.marks import expect_failure, requires_root
from support.users import GROUP_MEMBER, OWNER
from support.waiting import map_in_parallel, start_call

RACE_DURATION = 4
REPEAT_OPEN = """
import os, sys, time
end_time = time.monotonic() + 10
while time.monotonic() < end_time:
    os.close(os.open(sys.argv[1], os.O_RDWR))
"""

pytestmark = requires_root


@pytest.fixture
def untracing_mounts(stopped_cluster):
    stopped_cluster.denies_tracing = True
    stopped_cluster.start_all()
    return stopped_cluster.mounts


@pytest.mark.parametrize("move", ["local_rename", "remote_rename", "relink"])
def test_truncation_by_a_new_name_reaches_an_open_descriptor(untracing_mounts, move):
    first_mount, second_mount = untracing_mounts
    (first_mount / "old").write_bytes(b"old data")
    with (first_mount / "old").open("r+b", buffering=0) as file:
        assert file.read() == b"old data"
        if move == "relink":
            os.link(first_mount / "old", first_mount / "new")
            os.unlink(first_mount / "old")
        else:
            mount = second_mount if move == "remote_rename" else first_mount
            os.rename(mount / "old", mount / "new")
        os.truncate(first_mount / "new", 0)
        content = os.pread(file.fileno(), 8, 0)
        file.seek(0, os.SEEK_END)
        file.write(b"new")
    assert (content, (second_mount / "new").read_bytes()) == (b"", b"new")


def test_moved_file_can_be_renamed_to_its_own_name(untracing_mounts):
    first_mount, second_mount = untracing_mounts
    (first_mount / "old").touch()
    (first_mount / "old").stat()
    os.rename(second_mount / "old", second_mount / "new")
    os.rename(first_mount / "new", first_mount / "new")
    assert os.listdir(first_mount) == ["new"]


def test_concurrent_calls_on_hard_links_give_only_local_errors(untracing_mounts):
    paths = [untracing_mounts[0] / name for name in "abc"]
    calls = {
        "create": lambda path, _: path.open("ab").close(),
        "link": os.link,
        "unlink": lambda path, _: path.unlink(),
        "open": lambda path, _: path.open("rb").close(),
    }
    deadline = time.monotonic() + RACE_DURATION

    def count_errors(seed):
        generator, counts = random.Random(seed), collections.Counter()
        while time.monotonic() < deadline:
            name = generator.choice(list(calls))
            error_number = get_errno(calls[name], *generator.sample(paths, 2))
            if error_number not in (0, errno.ENOENT, errno.EEXIST):
                counts[name, errno.errorcode[error_number]] += 1
        return counts

    assert not sum(map_in_parallel(count_errors, range(6)), collections.Counter())


@pytest.mark.cluster_options(root_squash=True)
def test_open_follows_root_squash(untracing_mounts):
    OWNER.call(os.mknod, untracing_mounts[0] / "secret", 0o600)
    assert get_errno((untracing_mounts[0] / "secret").read_bytes) == errno.EACCES


@expect_failure("access by an untraceable root ignores root squash", raises=AssertionError)
@pytest.mark.cluster_options(root_squash=True)
def test_access_follows_root_squash(untracing_mounts):
    OWNER.call(os.mknod, untracing_mounts[0] / "secret", 0o600)
    assert not os.access(untracing_mounts[0] / "secret", os.R_OK)


@expect_failure(
    "an untraceable path usually waits for a directory's change that a paused mount delays",
    strict=False,
    raises=AssertionError,
)
@pytest.mark.cluster_options(
    lease_duration=f"{slow_clients.LEASE_SECONDS}s",
    session_lease_duration=f"{slow_clients.SESSION_LEASE_SECONDS}s",
    mounts=3,
)
@pytest.mark.usefixtures("untracing_mounts")
def test_paused_mount_delays_only_calls_on_its_name(stopped_cluster):
    slow_clients.test_paused_mount_delays_only_calls_on_its_name_and_only_for_its_session_lease(stopped_cluster)


def test_slow_mount_opens_a_file_that_keeps_being_replaced(stopped_cluster):
    stopped_cluster.denies_tracing = True
    slow_clients.test_slow_mount_opens_a_file_that_keeps_being_replaced(stopped_cluster)


def test_calls_do_not_queue_behind_moves_of_dentries(untracing_mounts):
    races.test_calls_do_not_queue_behind_the_timeouts_of_cached_directories(untracing_mounts)


def test_former_ancestor_can_be_renamed_to_its_own_name(untracing_mounts):
    moved_directories.test_former_ancestor_can_be_renamed_to_its_own_name(untracing_mounts)


@expect_failure("an untraceable rename beside a moved directory gets the kernel's EINVAL", raises=OSError)
def test_former_ancestor_can_be_moved_below_a_descriptor(untracing_mounts):
    moved_directories.test_former_ancestor_can_be_moved_below_an_outdated_descriptor(untracing_mounts, 0, "target")


def test_locks_on_several_moved_directories_exclude(untracing_mounts):
    moved_directories.test_one_thread_locks_several_moved_directories_in_a_row(untracing_mounts)


def test_rename_over_a_directory_that_keeps_moving(untracing_mounts):
    races.test_rename_over_a_non_empty_directory_that_keeps_moving(untracing_mounts)


def test_slow_mount_renames_over_an_empty_directory_that_keeps_being_replaced(stopped_cluster):
    """In both of the kernel's attempts, the target is replaced between its lookup and the RENAME request."""
    cluster = stopped_cluster
    cluster.denies_tracing = True
    partition.start_isolatable(cluster, "mount-0")
    slow_mount, other_mount = cluster.mounts
    for name in ("source/child", "target"):
        (slow_mount / name).mkdir(parents=True)
    with partition.slow_down_link(cluster, cluster.get_process("mount-0"), delay=0.1):
        deadline = time.monotonic() + 30
        rename = start_call(os.rename, slow_mount / "source", slow_mount / "target")
        while not rename.done() and time.monotonic() < deadline:
            (other_mount / "new").mkdir(exist_ok=True)
            assert get_errno(os.rename, other_mount / "new", other_mount / "target") in (0, errno.ENOTEMPTY)
        rename.result(0)
    assert os.listdir(other_mount / "target") == ["child"]


def test_dot_can_be_opened_while_the_directory_is_open_under_its_old_name(untracing_mounts):
    """The kernel's repeat of this open reaches the same inode, as it does for a working directory."""
    first, second = untracing_mounts
    for index in range(4):
        (first / f"old-{index}/entry").mkdir(parents=True)
        with moved_directories.open_directory(second / f"old-{index}"):
            os.rename(first / f"old-{index}", first / f"new-{index}")
            with moved_directories.open_directory(second / f"new-{index}", os.O_PATH) as directory:
                for _ in range(3):
                    os.close(os.open(".", os.O_RDONLY, dir_fd=directory))


@pytest.mark.parametrize("other_mode", [0o760, 0o664], ids=oct)
def test_group_member_opens_a_file_while_its_mode_changes(stopped_cluster, untracing_mounts, other_mode):
    opened_path, changed_path = (mount / "file" for mount in untracing_mounts)
    changed_path.write_bytes(b"content")
    os.chown(changed_path, 0, GROUP_MEMBER.groups[0])
    changed_path.chmod(0o660)
    identity = {"user": GROUP_MEMBER.uid, "group": GROUP_MEMBER.gid, "extra_groups": GROUP_MEMBER.groups}
    openers = [
        stopped_cluster.spawn(
            sys.executable, "-c", REPEAT_OPEN, opened_path, cwd="/", stderr=subprocess.PIPE, **identity
        )
        for _ in range(3)
    ]
    while any(opener.poll() is None for opener in openers):
        for mode in (other_mode, 0o660):
            changed_path.chmod(mode)
            time.sleep(0.05)
    assert [opener.stderr.read() for opener in openers] == [b""] * len(openers)
