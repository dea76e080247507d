"""The cached replies to permission checks, and the threads that read /dev/fuse for a busy mount."""

import concurrent.futures
import contextlib
import multiprocessing
import os
import random
import struct

import pytest

from support.marks import requires_root
from support.metered_mount import MeteredMount
from support.users import OTHER_USER
from support.waiting import wait_until

pytestmark = requires_root

CALLER_COUNT = 4
ROUND_COUNT = 8
NO_ID = 0xFFFFFFFF


def start_mount(cluster, thread_count=3, min_reply_rate=0):
    (cluster.mounts[0] / "busy").mkdir()
    (cluster.mounts[0] / "busy").chmod(0o777)
    variables = {"FIRN_READER_THREADS": str(thread_count), "FIRN_READER_MIN_RATE": str(min_reply_rate)}
    return MeteredMount(cluster, invalidates_only_times=False, **variables)


def change_names(directory, stop_event):
    path = directory / f"caller-{os.getpid()}"
    while not stop_event.is_set():
        path.touch(exist_ok=False)
        for index in range(8):
            assert not os.path.lexists(directory / f"absent-{index}")
        path.unlink()


@contextlib.contextmanager
def run_callers(directory):
    context = multiprocessing.get_context("fork")
    stop_event = context.Event()
    callers = [context.Process(target=change_names, args=(directory, stop_event)) for _ in range(CALLER_COUNT)]
    for caller in callers:
        caller.start()
    try:
        yield
    finally:
        stop_event.set()
        for caller in callers:
            caller.join()
    assert [caller.exitcode for caller in callers] == [0] * CALLER_COUNT


def set_mode(directory, is_searchable):
    directory.chmod(0o755 if is_searchable else 0o754)


def set_owner(directory, is_searchable):
    directory.chmod(0o700)
    os.chown(directory, OTHER_USER.uid if is_searchable else 0, 0)


def set_acl(directory, is_searchable):
    """The mode stays the same."""
    entries = [
        (1, 7, NO_ID),
        (2, 5 if is_searchable else 4, OTHER_USER.uid),
        (4, 0, NO_ID),
        (16, 5, NO_ID),
        (32, 0, NO_ID),
    ]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
    os.setxattr(directory, "system.posix_acl_access", acl)


def check_search_permission(mount, changed_directory, set_permission):
    """The real uid, which access(2) uses, is that of OTHER_USER."""
    os.setgroups([])
    os.setresgid(OTHER_USER.gid, 0, 0)
    os.setresuid(OTHER_USER.uid, 0, 0)
    for is_searchable in [True, False] * ROUND_COUNT:
        set_permission(changed_directory, is_searchable)
        assert [os.access(mount.path / "busy", os.X_OK) for _ in range(16)] == [is_searchable] * 16


@pytest.mark.parametrize(("thread_count", "server"), [(0, "cache"), (3, "reader")])
def test_cached_checks_follow_each_change_of_permissions(cluster, thread_count, server):
    mount = start_mount(cluster, thread_count)
    with run_callers(mount.path / "busy"):
        wait_until(lambda: mount.read_counts()[server] > 0, f"a reply by the {server}")
        for set_permission in (set_mode, set_owner, set_acl):
            for changing_mount in cluster.mounts[:2]:
                with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
                    executor.submit(check_search_permission, mount, changing_mount / "busy", set_permission).result()


def test_status_of_a_directory_with_cached_checks_is_current(cluster):
    mount = start_mount(cluster)
    with run_callers(mount.path / "busy"):
        wait_until(lambda: mount.read_counts()["reader"] > 0, "a reply by a reader")
        for index in range(4 * ROUND_COUNT):
            (cluster.mounts[index % 2] / f"busy/{index}").mkdir()
            assert (mount.path / "busy").stat().st_nlink == 3 + index


def overwrite_file(path):
    with path.open("r+b") as file:
        file.write(b"longer")


FILE_CHANGES = {
    "write": (overwrite_file, "st_size"),
    "truncate": (lambda path: os.truncate(path, 0), "st_size"),
    "chmod": (lambda path: path.chmod(0o600), "st_mode"),
    "link": (lambda path: os.link(path, path.with_suffix(".link")), "st_nlink"),
    "rename": (lambda path: path.rename(path.with_suffix(".renamed")), "st_ctime_ns"),
    "unlink": (lambda path: path.with_suffix(".second").unlink(), "st_nlink"),
}


def test_status_after_a_lookup_includes_a_later_change(cluster):
    """An open with O_PATH sends only the LOOKUP, so the change lies between that and the GETATTR."""
    mount = start_mount(cluster)
    with run_callers(cluster.mounts[0] / "busy"), concurrent.futures.ThreadPoolExecutor(1) as executor:
        for index, (name, (change, field)) in enumerate([*FILE_CHANGES.items()] * ROUND_COUNT):
            path = cluster.mounts[0] / f"busy/{index}"
            path.write_bytes(b"data")
            os.link(path, path.with_suffix(".second"))
            old_value = getattr(path.stat(), field)
            descriptor = os.open(mount.path / "busy" / path.name, os.O_PATH)
            changing_mount = cluster.mounts[index // len(FILE_CHANGES) % 2]
            executor.submit(change, changing_mount / "busy" / path.name).result()
            status = os.fstat(descriptor)
            os.close(descriptor)
            assert getattr(status, field) != old_value, (name, changing_mount)


def test_most_checks_of_a_changing_directory_reach_no_handler(cluster):
    mount = start_mount(cluster)

    def has_mostly_cached_replies():
        with mount.count_costs() as costs:
            for _ in range(32):
                (mount.path / "busy/file").touch(exist_ok=False)
                (mount.path / "busy/file").unlink()
        return costs["reader"] + costs["cache"] > (costs["GETATTR"] + costs["GETXATTR"]) / 3

    with run_callers(cluster.mounts[0] / "busy"):
        wait_until(has_mostly_cached_replies, "a round with cached replies")


def test_large_writes_pass_through_the_readers(cluster):
    mount = start_mount(cluster)
    contents = {f"busy/data-{index}": random.Random(index).randbytes(3 * 2**20 + index) for index in range(8)}
    with run_callers(mount.path / "busy"), concurrent.futures.ThreadPoolExecutor(len(contents)) as executor:
        wait_until(lambda: mount.read_counts()["reader"] > 0, "a reply by a reader")
        list(executor.map(lambda name: (mount.path / name).write_bytes(contents[name]), contents))
    assert all((cluster.mounts[0] / name).read_bytes() == content for name, content in contents.items())


def test_readers_serve_only_concurrent_callers(cluster):
    mount = start_mount(cluster, min_reply_rate=100)

    def is_served_by_the_loop():
        with mount.count_costs() as costs:
            for index in range(64):
                (cluster.mounts[0] / "busy/other").touch(exist_ok=False)
                (cluster.mounts[0] / "busy/other").unlink()
                assert not os.path.lexists(mount.path / f"busy/absent-{index}")
        return costs["reader"] == 0 and costs["cache"] > 0

    for _ in range(2):
        reader_count = mount.read_counts()["reader"]
        with run_callers(mount.path / "busy"):
            wait_until(lambda: mount.read_counts()["reader"] > reader_count, "a reply by a reader")  # noqa: B023
        wait_until(is_served_by_the_loop, "the end of the readers' work")
