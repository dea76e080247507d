"""Workers on two mounts that claim a job by renaming it."""

import errno
import os
import random
import threading
import time

import pytest

from support.caching_mount import start_caching_mount
from support.errors import get_errno
from support.marks import requires_root
from support.rename import rename_noreplace
from support.waiting import map_in_parallel, start_call

RACE_DURATION = 8


@pytest.fixture
def caching_mount(cluster):
    """The process and the mount point of a mount with --cache-file-names."""
    process, mount_point = start_caching_mount(cluster)
    yield process, mount_point
    process.terminate()
    assert process.wait(timeout=30) == 0


@pytest.mark.parametrize("rename", [os.rename, rename_noreplace], ids=["replace", "noreplace"])
def test_one_of_two_equal_renames_of_a_cached_name_succeeds(cluster, caching_mount, rename):
    """The pause only delays the lookup of the target."""
    slow_mount, mount_point = caching_mount
    for index in range(4):
        first, second = cluster.mounts[0] / str(index), mount_point / str(index)
        first.mkdir()
        (first / "job").touch()
        (second / "job").stat()
        with cluster.pause(slow_mount):
            claims = [start_call(get_errno, rename, second / "job", second / "claimed")]
            time.sleep(0.02)
            claims.append(start_call(get_errno, rename, first / "job", first / "claimed"))
            time.sleep(0.1)
        assert sorted(claim.result(30) for claim in claims) == [0, errno.ENOENT]


def test_loser_of_a_race_for_a_directory_gets_enoent(directories):
    barrier = threading.Barrier(2)

    def claim_job(directory):
        (directory / "claimed").stat()
        (directory / "job").stat()
        barrier.wait(30)
        time.sleep(random.uniform(0, 0.002))
        return get_errno(rename_noreplace, directory / "job", directory / "claimed/job")

    deadline = time.monotonic() + RACE_DURATION
    while (now := time.monotonic()) < deadline:
        paths = [directory / str(now) for directory in directories[:2]]
        for name in ("claimed", "job"):
            (paths[0] / name).mkdir(parents=True)
        assert sorted(map_in_parallel(claim_job, paths)) == [0, errno.ENOENT]


def test_noreplace_of_a_cached_name_reports_its_removal(cluster, caching_mount):
    """The source and the target never exist at the same time."""
    slow_mount, mount_point = caching_mount
    for index in range(2):
        first, second = cluster.mounts[0] / str(index), mount_point / str(index)
        first.mkdir()
        (first / "job").touch()
        time.sleep(1.1)  # A directory that has just changed gets no lease.
        (second / "job").stat()
        with cluster.pause(slow_mount):
            claim = start_call(get_errno, rename_noreplace, second / "job", second / "claimed")
            time.sleep(0.02)
            (first / "job").unlink()
            (first / "claimed").touch()
        assert claim.result(30) == errno.ENOENT


@pytest.mark.parametrize(
    ("create_source", "remove_source", "create_target"),
    [(os.mknod, os.unlink, os.mkdir), (os.mkdir, os.rmdir, os.mknod)],
    ids=["file", "directory"],
)
def test_rename_ignores_the_type_of_a_target_that_outlived_its_source(
    cluster, caching_mount, create_source, remove_source, create_target
):
    """The source and the target never exist at the same time, so neither EISDIR nor ENOTDIR is right."""
    slow_mount, mount_point = caching_mount
    first, second = cluster.mounts[0] / "jobs", mount_point / "jobs"
    first.mkdir()
    create_source(first / "job")
    time.sleep(1.1)  # A directory that has just changed gets no lease.
    for path in (second, second, mount_point, second / "job"):
        path.stat()  # So that the lookup of the target is the first request.
    with cluster.pause(slow_mount):
        claim = start_call(get_errno, os.rename, second / "job", second / "claimed")
        time.sleep(0.02)
        remove_source(first / "job")
        create_target(first / "claimed")
    assert claim.result(30) == errno.ENOENT


@pytest.mark.parametrize("rename", [os.rename, rename_noreplace], ids=["replace", "noreplace"])
@pytest.mark.parametrize(("create", "remove"), [(os.mkdir, os.rmdir), (os.mknod, os.unlink)], ids=["directory", "file"])
def test_directory_takes_the_name_that_another_mount_has_just_removed(cluster, caching_mount, rename, create, remove):
    """Both names are `job`, so the removed one could be the source. The cached source uses up the kernel's retry."""
    first, second = cluster.mounts[0] / "jobs", caching_mount[1] / "jobs"
    for name in ("queued/job", "claimed"):
        (first / name).mkdir(parents=True)
    create(first / "claimed/job")
    time.sleep(1.1)  # A directory that has just changed gets no lease.
    inode = (second / "queued/job").stat().st_ino
    (second / "claimed/job").stat()
    remove(first / "claimed/job")
    assert not (second / "claimed/job").exists()

    rename(second / "queued/job", second / "claimed/job")

    assert (first / "claimed/job").stat().st_ino == inode


@requires_root
def test_rename_reports_a_target_whose_path_repeats_its_name(directories):
    first, second = directories[:2]
    for name in ("queued/job", "claimed/job/job", "other/job"):
        (first / name).mkdir(parents=True)
    time.sleep(1.1)  # A directory that has just changed gets no lease.
    (second / "other/job").stat()
    (first / "other/job").rmdir()
    assert get_errno(rename_noreplace, second / "queued/job", second / "claimed/job/job") == errno.EEXIST
