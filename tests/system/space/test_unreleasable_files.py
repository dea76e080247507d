"""No unprivileged user can fill the fast tier with files that the policy may not release (journal/tiering.md)."""

import errno
import os

import pytest

from support.errors import raises_errno
from support.files import KIB, MIB, assert_same_bytes, make_content, write_file
from support.marks import requires_root
from support.users import OTHER_USER, OWNER
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(fast_tier_capacity="32MiB", archive_quiet_time="300ms")]


def create_user_directory(path):
    path.mkdir()
    os.chown(path, OWNER.uid, OWNER.gid)
    return path


def get_pinned_sizes(cluster):
    return {pin["uid"]: pin["bytes"] for pin in cluster.get_status()["fast_tier"]["pins"]}


@pytest.mark.parametrize("flag", ["--norelease", "--noarchive"])
def test_flags_and_pins_share_one_limit(cluster, run_firn_as, flag):
    plain, flagged = (create_user_directory(cluster.mounts[0] / name) for name in ("plain", "flagged"))
    for name in ("pinned", "refused"):
        OWNER.call(write_file, plain / name, 3 * MIB)
    assert run_firn_as(OWNER, "hsm", "restore", "--pin", "1d", plain / "pinned").returncode == 0
    assert run_firn_as(OWNER, "hsm", "set", flag, flagged).returncode == 0
    OWNER.call(write_file, flagged / "first", 3 * MIB)
    assert run_firn_as(OWNER, "hsm", "restore", "--pin", "1d", flagged / "first").returncode == 0
    assert get_pinned_sizes(cluster) == {OWNER.uid: 6 * MIB}

    with raises_errno(errno.EDQUOT):
        OWNER.call(write_file, flagged / "second", 3 * MIB)
    (flagged / "second").unlink()
    for arguments in (("set", flag), ("restore", "--pin", "1d"), ("restore", "--pin", "1d", "--dry-run")):
        result = run_firn_as(OWNER, "hsm", *arguments, plain / "refused")
        assert (result.returncode, "limit" in result.stderr) == (1, True), arguments

    assert run_firn_as(OWNER, "hsm", "unpin", "-r", plain, flagged).returncode == 0
    assert run_firn_as(OWNER, "hsm", "restore", "--pin", "1d", "--dry-run", plain / "refused").returncode == 0
    os.chown(flagged / "first", OTHER_USER.uid, -1)
    assert get_pinned_sizes(cluster) == {OTHER_USER.uid: 3 * MIB}
    (flagged / "first").unlink()
    assert cluster.get_status()["fast_tier"]["pinned_bytes"] == 0


def test_flag_of_root_has_no_limit_and_only_root_clears_it(cluster, run_firn_as):
    directory = create_user_directory(cluster.mounts[0] / "scratch")
    assert run_firn_as(OWNER, "hsm", "set", "--noarchive", "--norelease", directory).returncode == 0
    cluster.run_firn("hsm", "set", "--noarchive", directory)
    assert run_firn_as(OWNER, "hsm", "clear", "--norelease", directory).returncode == 0
    OWNER.call(write_file, directory / "file", 12 * MIB)
    assert run_firn_as(OWNER, "hsm", "set", "-r", "--noarchive", directory).returncode == 0
    result = run_firn_as(OWNER, "hsm", "clear", "-r", "--noarchive", directory)
    assert (result.returncode, result.stderr.count("Only root")) == (1, 2)
    assert cluster.get_state(directory / "file")["flags"] == ["noarchive"]
    assert get_pinned_sizes(cluster) == {}


def test_pin_ends_when_its_file_outgrows_the_limit(cluster, run_firn_as):
    path = cluster.mounts[0] / "output"
    write_file(path, 0)
    assert run_firn_as(OTHER_USER, "hsm", "restore", "--pin", "1d", path).returncode == 0
    write_file(path, 7 * MIB)
    assert get_pinned_sizes(cluster) == {OTHER_USER.uid: 7 * MIB}
    write_file(path, 9 * MIB)
    assert get_pinned_sizes(cluster) == {}


def test_undelete_brings_back_no_flag_that_counts_as_a_pin(cluster, run_firn_as):
    path = create_user_directory(cluster.mounts[0] / "home") / "file"
    OWNER.call(write_file, path, MIB)
    assert run_firn_as(OWNER, "hsm", "set", "--norelease", path).returncode == 0
    cluster.run_firn("hsm", "archive", "--wait", path)
    path.unlink()
    assert run_firn_as(OWNER, "undelete", path).returncode == 0
    assert (cluster.get_state(path)["flags"], get_pinned_sizes(cluster)) == ([], {})


def test_small_files_are_released_when_nothing_else_frees_enough(stopped_cluster):
    cluster = stopped_cluster
    cluster.start_all(fast_tier_capacity="4MiB", restore_grace_time="1s")
    paths = [cluster.mounts[0] / f"chunk{index}" for index in range(120)]
    for path in paths:
        write_file(path, 60 * KIB, seed=path.name)
    wait_until(lambda: cluster.get_status()["fast_tier"]["resident_bytes"] <= 0.85 * 4 * MIB, "the high watermark")
    assert cluster.get_state(paths[0])["released"]
    assert not cluster.get_state(paths[-1])["released"]
    assert_same_bytes(paths[0].read_bytes(), make_content(paths[0].name, 60 * KIB))
