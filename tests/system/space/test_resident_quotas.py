"""Limits on resident bytes, through the mount. See docs/operators/policies.md."""

import contextlib
import errno
import os

import pytest

from support.errors import raises_errno
from support.files import MIB, write_file
from support.marks import requires_root
from support.usage import parse_report

pytestmark = requires_root


def limit_project(cluster, directory, *options):
    cluster.run_firn("quota", "set", "--project", directory, *options, directory)


def read_account(cluster, directory):
    report = parse_report(cluster.run_firn("quota", "report", "--json", directory).stdout)
    return report["project", directory.stat().st_ino]


def test_write_fails_at_the_limit_until_files_are_released(shared_cluster, directory):
    limit_project(shared_cluster, directory, "--resident-bytes", "2MiB")
    write_file(directory / "first", MIB)
    with (directory / "second").open("wb", buffering=0) as file:
        file.truncate(100 * MIB)
        file.write(bytes(range(256)) * (MIB // 256))
        for _ in range(2):
            with raises_errno(errno.EDQUOT):
                file.write(b"x")
        os.pwrite(file.fileno(), b"overwritten", 0)
    account = read_account(shared_cluster, directory)
    assert (account["resident_bytes"], account["resident_bytes_limit"], account["bytes_limit"]) == (
        2 * MIB,
        2 * MIB,
        None,
    )

    shared_cluster.archive_and_release(directory / "first")
    write_file(directory / "third", MIB)
    assert len((directory / "first").read_bytes()) == MIB
    assert read_account(shared_cluster, directory)["resident_bytes"] == 3 * MIB

    limit_project(shared_cluster, directory, "--files", 100)
    with raises_errno(errno.EDQUOT):
        write_file(directory / "fourth", 1)
    limit_project(shared_cluster, directory, "--resident-bytes", "none")
    write_file(directory / "fourth", 1)


def test_only_a_released_file_can_join_a_full_account(shared_cluster, directory):
    uid = 62000
    project = directory / "project"
    project.mkdir()
    write_file(directory / "file", MIB)
    write_file(project / "file", 1)
    limit_project(shared_cluster, project, "--resident-bytes", "1KiB")
    shared_cluster.run_firn("quota", "set", "--user", uid, "--resident-bytes", "1KiB", directory)
    with raises_errno(errno.EDQUOT):
        os.chown(directory / "file", uid, uid)
    for name in ("new", "file"):
        with raises_errno(errno.EDQUOT):
            (directory / "file").rename(project / name)

    shared_cluster.archive_and_release(directory / "file")
    os.chown(directory / "file", uid, uid)
    (directory / "file").rename(project / "file")

    shared_cluster.run_firn("quota", "remove", "--user", uid, directory)
    report = parse_report(shared_cluster.run_firn("quota", "report", "--json", directory).stdout)
    assert report["user", uid]["resident_bytes_limit"] is None


def test_large_append_needs_room_only_for_itself(shared_cluster, directory):
    write_file(directory / "released", 6 * MIB)
    shared_cluster.archive_and_release(directory / "released")
    limit_project(shared_cluster, directory, "--resident-bytes", "5MiB")
    (directory / "sparse").touch()
    os.truncate(directory / "sparse", 100 * MIB)
    for name in ("released", "sparse"):
        with (directory / name).open("ab", buffering=0) as file:
            assert file.write(b"x" * (2 * MIB)) == 2 * MIB
    with (directory / "sparse").open("ab", buffering=0) as file, raises_errno(errno.EDQUOT):
        file.write(b"x" * (2 * MIB))


def test_unlinked_file_cannot_fill_its_holes_beyond_the_limit(shared_cluster, directory):
    limit_project(shared_cluster, directory, "--resident-bytes", "2MiB")
    with (directory / "file").open("wb", buffering=0) as file:
        file.truncate(100 * MIB)
        (directory / "file").unlink()
        with raises_errno(errno.EDQUOT):
            for _ in range(8):
                file.write(b"x" * (MIB // 2))
                os.fsync(file.fileno())


def test_overwrite_of_many_extents_fits_a_full_account(shared_cluster, directory):
    block = b"x" * 4096
    limit_project(shared_cluster, directory, "--resident-bytes", 40 * len(block))
    with (directory / "file").open("wb", buffering=0) as file:
        file.truncate(100 * MIB)
        for _ in range(40):
            file.write(block)
            os.fsync(file.fileno())
        assert os.pwrite(file.fileno(), 40 * block, 0) == 40 * len(block)


@pytest.mark.parametrize("append_size", [2 * MIB, 8 * MIB])
def test_write_into_a_hole_fails_at_the_limit_after_a_large_append(shared_cluster, directory, append_size):
    limit = 4 * MIB
    path = directory / "sparse"
    limit_project(shared_cluster, directory, "--resident-bytes", limit)
    with path.open("wb", buffering=0) as file, path.open("ab", buffering=0) as appender:
        file.truncate(100 * MIB)
        with raises_errno(errno.EDQUOT) if append_size > limit else contextlib.nullcontext():
            appender.write(b"x" * append_size)
        with raises_errno(errno.EDQUOT):
            for _ in range(32):
                file.write(b"x" * (MIB // 4))
    assert path.read_bytes().count(b"x") == limit
