"""What writes, truncation and fallocate do to a file's times and privilege bits."""

import os
import stat

import pytest

from support.files import MIB
from support.marks import requires_root
from support.users import GROUP_MEMBER, OTHER_USER, OWNER, User

pytestmark = pytest.mark.xdist_group("write_attributes")


def write_byte(descriptor):
    os.pwrite(descriptor, b"x", 0)


def allocate_within_size(descriptor):
    os.posix_fallocate(descriptor, 0, 1)


def truncate_to_same_size(descriptor):
    os.ftruncate(descriptor, os.fstat(descriptor).st_size)


def open_and_change(path, change):
    with path.open("r+b") as file:
        change(file.fileno())


def get_times(status):
    return status.st_mtime_ns, status.st_ctime_ns


def create_file(path, mode):
    path.write_bytes(b"content")
    os.chown(path, OWNER.uid, OWNER.gid)
    path.chmod(mode)


CHANGES = pytest.mark.parametrize("change", [write_byte, allocate_within_size, truncate_to_same_size])


@pytest.mark.parametrize("open_mode", ["wb", "ab"])
@pytest.mark.parametrize("size", [1, 20 * MIB])
@pytest.mark.parametrize("is_renamed", [False, True])
def test_close_changes_no_time(directories, open_mode, size, is_renamed):
    path = directories[0] / "file"
    with path.open(open_mode, buffering=0) as file:
        creation_times = get_times(os.fstat(file.fileno()))
        file.write(bytes(size))
        if is_renamed:
            path = path.rename(path.with_name("renamed"))
        times = get_times(os.fstat(file.fileno()))
    assert times[0] > creation_times[0]
    assert [get_times((directory / path.name).stat()) for directory in directories] == [times] * len(directories)


def test_late_commit_of_earlier_write_advances_mtime(directories):
    first_path, second_path = (directory / "file" for directory in directories[:2])
    with first_path.open("wb", buffering=0) as file:
        file.write(b"first")
        open_and_change(second_path, write_byte)
        mtime = second_path.stat().st_mtime_ns
        content = second_path.read_bytes()
    assert second_path.stat().st_mtime_ns > mtime or second_path.read_bytes() == content


@requires_root
@CHANGES
@pytest.mark.parametrize(
    ("user", "mode", "expected_mode"),
    [
        (OTHER_USER, 0o6777, 0o777),
        (OTHER_USER, 0o6666, 0o666),
        (GROUP_MEMBER, 0o6666, 0o2666),
        (User(0, 0), 0o6777, 0o6777),
    ],
    ids=["other_user", "other_user_not_executable", "group_member", "root"],
)
def test_change_removes_privilege_bits(directories, change, user, mode, expected_mode):
    create_file(directories[0] / "file", mode)
    user.call(open_and_change, directories[0] / "file", change)
    assert stat.S_IMODE((directories[1] / "file").stat().st_mode) == expected_mode


@requires_root
@CHANGES
def test_change_through_descriptor_of_root_removes_privilege_bits(directories, change):
    create_file(directories[0] / "file", 0o6755)
    with (directories[0] / "file").open("r+b") as file:
        OTHER_USER.call(change, file.fileno())
        write_byte(file.fileno())
    assert stat.S_IMODE((directories[1] / "file").stat().st_mode) == 0o755
