"""A thread whose first request is a lookup of its rename may have stalled after it took the source from the kernel's
cache. The mount's precautions must not detach a dentry because an unrelated name has changed."""

import errno
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.errors import get_errno
from support.marks import expect_failure, requires_root
from support.rename import rename_noreplace
from support.waiting import start_call

pytestmark = requires_root

DENTRY_TIMEOUT_SECONDS = 1.2


@pytest.fixture
def mount_point(cluster: Cluster) -> Iterator[Path]:
    path = cluster.mounts[0] / "a/x/inner"
    path.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", path], check=True)
    yield path
    for parent in "ab":
        subprocess.run(["umount", cluster.mounts[0] / parent / "x/inner"], capture_output=True, check=False)


def cache_names(*paths: Path) -> None:
    """A walk through these directories then sends no request."""
    for path in paths * 3:
        for directory in [*reversed(path.parents), path]:
            os.stat(f"{directory}/.")


def change_cached_name(cluster: Cluster, name: str, is_own_change: bool) -> None:
    (cluster.mounts[1] / name).mkdir(parents=True)
    time.sleep(DENTRY_TIMEOUT_SECONDS)
    cache_names(cluster.mounts[0] / name)
    if is_own_change:
        (cluster.mounts[0] / name).rmdir()
    else:
        (cluster.mounts[1] / name).rename(cluster.mounts[1] / f"{name}.old")
    time.sleep(DENTRY_TIMEOUT_SECONDS)


def rename_on_new_thread(source: Path, target: Path) -> int:
    return start_call(get_errno, rename_noreplace, source, target).result()


@pytest.mark.parametrize("is_own_change", [True, False])
def test_move_keeps_the_mounts_below_its_source(cluster: Cluster, mount_point: Path, is_own_change: bool) -> None:
    root = cluster.mounts[0]
    (root / "b").mkdir()
    change_cached_name(cluster, "c/x", is_own_change)
    cache_names(root / "a", root / "b")
    assert rename_on_new_thread(mount_point.parent, root / "b/x") == 0
    assert os.path.ismount(root / "b/x/inner")


def test_move_beside_a_revocation_keeps_the_mounts_below_its_source(cluster: Cluster, mount_point: Path) -> None:
    root, other_root = cluster.mounts
    (root / "b").mkdir()
    (other_root / "c/x").mkdir(parents=True)
    time.sleep(DENTRY_TIMEOUT_SECONDS)
    cache_names(root / "c/x")
    (other_root / "c/x").rmdir()
    assert rename_on_new_thread(mount_point.parent, root / "b/x") == 0
    assert os.path.ismount(root / "b/x/inner")


@pytest.mark.parametrize(("changed_name", "is_own_change"), [("c/x", False), ("b/x", True)])
def test_refused_rename_keeps_the_name_of_its_open_target(
    cluster: Cluster, changed_name: str, is_own_change: bool
) -> None:
    source, target = cluster.mounts[0] / "a/x", cluster.mounts[0] / "b/y"
    source.mkdir(parents=True)
    target.parent.mkdir()
    with target.open("w") as file:
        change_cached_name(cluster, changed_name, is_own_change)
        cache_names(source, target.parent)
        assert rename_on_new_thread(source, target) == errno.EEXIST
        assert os.readlink(f"/proc/self/fd/{file.fileno()}") == str(target)


@expect_failure("the mount knows only the last component of the source", strict=False, raises=AssertionError)
def test_refused_rename_beside_a_revocation_keeps_the_name_of_its_open_target(cluster: Cluster) -> None:
    root, other_root = cluster.mounts
    for name in ("a/x", "c/x"):
        (other_root / name).mkdir(parents=True)
    with (root / "a/y").open("w") as file:
        time.sleep(DENTRY_TIMEOUT_SECONDS)
        cache_names(root / "a/x", root / "c/x")
        (other_root / "c/x").rmdir()
        rename_on_new_thread(root / "a/x", root / "a/y")
        assert os.readlink(f"/proc/self/fd/{file.fileno()}") == str(root / "a/y")
