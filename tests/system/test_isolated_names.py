"""Calls on a file's new name by a caller that the mount cannot see. No two calls overlap."""

import os

import pytest

from support.marks import expect_failure, requires_root

pytestmark = requires_root
STALE_TRUNCATION = expect_failure("a truncation by the new name misses open descriptors", strict=False)


@pytest.fixture
def isolated_mounts(stopped_cluster):
    stopped_cluster.isolates_mounts = True
    stopped_cluster.start_all()
    return stopped_cluster.mounts


@pytest.mark.parametrize(
    "move",
    [
        "local_rename",
        pytest.param("remote_rename", marks=STALE_TRUNCATION),
        pytest.param("relink", marks=STALE_TRUNCATION),
    ],
)
def test_truncation_by_a_new_name_reaches_an_open_descriptor(isolated_mounts, move):
    first_mount, second_mount = isolated_mounts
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


@expect_failure("a rename to the same name gets ESTALE after another mount's rename", strict=False)
def test_moved_file_can_be_renamed_to_its_own_name(isolated_mounts):
    first_mount, second_mount = isolated_mounts
    (first_mount / "old").touch()
    (first_mount / "old").stat()
    os.rename(second_mount / "old", second_mount / "new")
    os.rename(first_mount / "new", first_mount / "new")
    assert os.listdir(first_mount) == ["new"]
