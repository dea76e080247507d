"""The access ACL of a name whose directory another mount keeps replacing by one with the same ACL."""

import os
import struct
import time

import pytest

from support.errors import get_errno
from support.users import OTHER_USER
from support.waiting import start_call

RACE_DURATION = 3
ACL_NAME = "system.posix_acl_access"
ACL_VERSION = 2
# Tag, permissions and id. The ACL grants everything to all users but OTHER_USER.
ACL_ENTRIES = [(0x01, 7, -1), (0x02, 0, OTHER_USER.uid), (0x04, 7, -1), (0x10, 7, -1), (0x20, 7, -1)]
ACL = struct.pack("<I", ACL_VERSION) + b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES)


def create_directory_with_acl(path):
    path.mkdir()
    os.setxattr(path, ACL_NAME, ACL)


@pytest.mark.parametrize("replaced_name", ["other", "name"])
def test_replaced_directory_always_has_its_acl(directories, replaced_name):
    remote_directory, local_directory = directories[:2]
    create_directory_with_acl(remote_directory / "name")
    deadline = time.monotonic() + RACE_DURATION

    def replace_directory():
        while time.monotonic() < deadline:
            create_directory_with_acl(remote_directory / "new")
            os.rename(remote_directory / "new", remote_directory / replaced_name)

    replacer = start_call(replace_directory)
    error_numbers = set()
    while not replacer.done():
        error_numbers.add(get_errno(os.getxattr, local_directory / "name", ACL_NAME))
    replacer.result()
    assert error_numbers <= {0}
