"""Permissions for calls that send no request of their own, so that only the kernel can check them."""

import ctypes
import errno
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from support.errors import get_errno
from support.marks import expect_failure, requires_root
from support.users import OTHER_USER, OWNER

pytestmark = [requires_root, pytest.mark.xdist_group("kernel_permissions")]

LIBC = ctypes.CDLL(None, use_errno=True)
IN_ALL_EVENTS = 0xFFF
ACL_NAME = "system.posix_acl_access"


def reopen_for_reading(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_NONBLOCK)
    os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY | os.O_NONBLOCK)


def watch_directory(path):
    if LIBC.inotify_add_watch(LIBC.inotify_init(), bytes(path), IN_ALL_EVENTS) < 0:
        raise OSError(ctypes.get_errno(), "inotify_add_watch")


def open_program_memory(path):
    with subprocess.Popen([path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        process.stdin.write(b"x")
        process.stdout.read(1)
        Path(f"/proc/{process.pid}/mem").open("rb").close()


def test_write_only_fifo_cannot_be_reopened_for_reading(directory):
    os.mkfifo(directory / "fifo")
    (directory / "fifo").chmod(0o622)
    with (directory / "fifo").open("r+b", buffering=0):
        assert OTHER_USER.call(get_errno, reopen_for_reading, directory / "fifo") == errno.EACCES


@pytest.mark.skipif(Path("/proc/sys/fs/protected_hardlinks").read_text() != "1\n", reason="needs protected_hardlinks")
def test_private_file_of_another_user_cannot_be_linked(directory):
    (directory / "secret").touch(0o600)
    os.chown(directory, OWNER.uid, OWNER.gid)
    assert OWNER.call(get_errno, os.link, directory / "secret", directory / "link") == errno.EPERM


def test_private_directory_cannot_be_watched(directory):
    (directory / "private").mkdir(0o700)
    assert OTHER_USER.call(get_errno, watch_directory, directory / "private") == errno.EACCES


def test_execute_only_program_cannot_be_read_from_memory(directory):
    shutil.copy(shutil.which("cat"), directory / "cat")
    (directory / "cat").chmod(0o711)
    assert OTHER_USER.call(get_errno, open_program_memory, directory / "cat") == errno.EACCES


def test_dot_dot_needs_search_permission(directory):
    (directory / "private").mkdir(0o700)
    assert OTHER_USER.call(get_errno, os.stat, directory / "private/..") == errno.EACCES


@expect_failure("the kernel's check of a cached name honors the capability", strict=False, raises=AssertionError)
def test_capability_of_another_user_does_not_pass_a_private_directory(directory):
    path = directory / "private/public/file"
    path.parent.mkdir(parents=True)
    path.write_text("secret")
    (directory / "private").chmod(0o700)
    identity = [f"--reuid={OTHER_USER.uid}", f"--regid={OTHER_USER.gid}", "--clear-groups"]
    capability = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    path.stat()
    assert subprocess.run(["setpriv", *identity, *capability, "cat", path], capture_output=True).stdout == b""


def test_descriptor_shows_the_acl_of_another_mount_after_its_lease_has_ended(stopped_cluster):
    stopped_cluster.start_all(lease_duration="1s")
    first, second = (mount / "file" for mount in stopped_cluster.mounts)
    with first.open("w") as file:
        for _ in range(2):
            assert get_errno(os.getxattr, file.fileno(), ACL_NAME) == errno.ENODATA
        time.sleep(1.5)
        subprocess.run(["setfacl", "-m", f"u:{OWNER.uid}:r", second], check=True)
        assert os.getxattr(file.fileno(), ACL_NAME) == os.getxattr(second, ACL_NAME)
