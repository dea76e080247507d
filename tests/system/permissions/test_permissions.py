"""Permission checks for users other than root."""

import contextlib
import errno
import os
import socket
import stat
import subprocess
import threading
from pathlib import Path

import pytest

from support.errors import get_errno
from support.marks import requires_root
from support.users import GROUP_MEMBER, OTHER_USER, OWNER
from support.waiting import start_call

pytestmark = [requires_root, pytest.mark.xdist_group("permissions")]


@pytest.fixture
def home(directory):
    """A directory of OWNER with mode 755 that contains `file` with mode 640."""
    os.chown(directory, OWNER.uid, OWNER.gid)
    OWNER.call(Path.write_bytes, directory / "file", b"content")
    OWNER.call(os.chmod, directory / "file", 0o640)
    return directory


def get_errno_as(user, function, *arguments):
    return user.call(get_errno, function, *arguments)


def test_new_file_belongs_to_its_creator(home):
    attributes = (home / "file").stat()
    assert (attributes.st_uid, attributes.st_gid) == (OWNER.uid, OWNER.gid)


def test_file_mode_applies_to_owner_group_and_others(home):
    users, path = (OWNER, GROUP_MEMBER, OTHER_USER), home / "file"
    assert [get_errno_as(user, Path.read_bytes, path) for user in users] == [0, 0, errno.EACCES]
    assert [get_errno_as(user, Path.write_bytes, path, b"") for user in users] == [0, errno.EACCES, errno.EACCES]
    assert [get_errno_as(user, os.truncate, path, 0) for user in users] == [0, errno.EACCES, errno.EACCES]
    assert [user.call(os.access, path, os.R_OK) for user in users] == [True, True, False]


def test_changing_entries_needs_write_permission_on_directory(home):
    (home / "subdirectory").mkdir()
    calls = [
        (Path.touch, home / "new"),
        (os.mkdir, home / "new"),
        (os.symlink, "target", home / "new"),
        (os.unlink, home / "file"),
        (os.rmdir, home / "subdirectory"),
        (os.rename, home / "file", home / "new"),
    ]
    assert [get_errno_as(OTHER_USER, *call) for call in calls] == [errno.EACCES] * len(calls)


def test_only_owner_changes_attributes(home):
    path = home / "file"
    assert get_errno_as(GROUP_MEMBER, os.chmod, path, 0o666) == errno.EPERM
    assert get_errno_as(GROUP_MEMBER, os.utime, path, (1, 1)) == errno.EPERM
    assert get_errno_as(OWNER, os.chown, path, OTHER_USER.uid, -1) == errno.EPERM
    assert get_errno_as(OWNER, os.chown, path, -1, OTHER_USER.gid) == errno.EPERM
    assert get_errno_as(OWNER, os.utime, path, (1, 1)) == 0


def test_cached_names_do_not_bypass_search_permission(home, directories):
    (home / "private/subdirectory").mkdir(parents=True)
    path = home / "private/subdirectory/file"
    path.touch()
    assert get_errno_as(OTHER_USER, os.stat, path) == 0
    (directories[1] / "private").chmod(0o700)
    for checked_path in (path, path.parent):
        checked_path.stat()
        assert get_errno_as(OTHER_USER, os.stat, checked_path) == errno.EACCES
    assert get_errno_as(OTHER_USER, os.listdir, home / "private") == errno.EACCES


def test_sticky_directory_protects_files_of_other_users(home):
    home.chmod(0o1777)
    OTHER_USER.call(Path.touch, home / "own")
    assert get_errno_as(OTHER_USER, os.unlink, home / "file") == errno.EPERM
    assert get_errno_as(OTHER_USER, os.rename, home / "own", home / "file") == errno.EPERM
    assert get_errno_as(OTHER_USER, os.unlink, home / "own") == 0


def test_setgid_directory_passes_on_its_group(home):
    home.chmod(0o2777)
    OTHER_USER.call(os.mkdir, home / "subdirectory")
    OTHER_USER.call(Path.touch, home / "subdirectory/file")
    assert (home / "subdirectory").stat().st_mode & stat.S_ISGID
    assert (home / "subdirectory/file").stat().st_gid == OWNER.gid


def write_read_only_file(path):
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY, 0o444)
    os.write(descriptor, b"content")
    os.ftruncate(descriptor, 4)
    os.close(descriptor)


def test_creator_writes_file_without_write_permission(home):
    OWNER.call(write_read_only_file, home / "read_only")
    assert (home / "read_only").read_bytes() == b"cont"


def test_hsm_commands_obey_file_permissions(shared_cluster, home, run_firn_as):
    path = home / "file"
    assert run_firn_as(OTHER_USER, "hsm", "archive", "--wait", path).returncode == 1
    assert not shared_cluster.get_state(path)["archived"]
    assert run_firn_as(OWNER, "hsm", "archive", "--wait", path).returncode == 0
    assert run_firn_as(OTHER_USER, "hsm", "release", path).returncode == 1
    assert run_firn_as(OWNER, "hsm", "release", path).returncode == 0
    assert run_firn_as(OTHER_USER, "hsm", "restore", path).returncode == 1
    with shared_cluster.pause_archive():
        assert run_firn_as(OWNER, "hsm", "restore", path).returncode == 0
        assert run_firn_as(OTHER_USER, "hsm", "cancel", path).returncode == 1
        assert shared_cluster.get_state(path)["action"] == "restore"


def test_recursive_commands_do_not_enter_private_directory(home, run_firn_as):
    (home / "private").mkdir(mode=0o700)
    (home / "private/secret").touch()
    listing = run_firn_as(OTHER_USER, "hsm", "state", "-r", "--json", home)
    assert listing.returncode == 1
    assert "secret" not in listing.stdout + listing.stderr
    assert run_firn_as(OTHER_USER, "rm", "-r", home).returncode == 1
    assert (home / "private/secret").exists()
    assert (home / "file").exists()


def test_truncation_of_empty_file_removes_privilege_bits(directory):
    path = directory / "program"
    path.touch()
    path.chmod(0o6777)
    subprocess.run(["sh", "-c", ': > "$0"', path], user=1234, check=True)
    assert path.stat().st_mode & 0o7777 == 0o777


def open_and_close(path, flags):
    os.close(os.open(path, flags | os.O_NONBLOCK))


def reopen_path_descriptor(path):
    open_and_close(f"/proc/self/fd/{os.open(path, os.O_PATH)}", os.O_RDONLY)


def send_datagram(path, is_connected):
    os.chdir(path.parent)  # A socket address holds only 108 bytes.
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
        if is_connected:
            sender.connect(path.name)
        else:
            sender.sendto(b"", path.name)


def list_special_file_outcomes(directory):
    """The errno of each call on a FIFO and a socket of OWNER, by mode or ACL and by user."""
    fifo, socket_path = directory / "fifo", directory / "socket"
    open_flags = (os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_CREAT | os.O_EXCL, os.O_DIRECTORY)
    calls = [(open_and_close, fifo, flags) for flags in open_flags]
    calls += [(send_datagram, socket_path, is_connected) for is_connected in (False, True)]
    calls += [(function, fifo) for function in (os.stat, os.listxattr, os.readlink, os.mkfifo, os.unlink)]
    outcomes = {}
    directory.chmod(0o755)
    os.mkfifo(fifo)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver, contextlib.chdir(directory):
        receiver.bind("socket")
        for acl in ("u::rw,g::r,o::-", "u::r,g::w,o::rw", f"u::-,g::-,o::r,u:{OTHER_USER.uid}:w"):
            for path in (fifo, socket_path):
                os.chown(path, OWNER.uid, OWNER.gid)
                subprocess.run(["setfacl", "--set", acl, path], check=True)
            for user in (OWNER, GROUP_MEMBER, OTHER_USER):
                os.listdir(directory)  # A listing must not let the kernel cache these names either.
                outcomes[acl, user.uid] = [get_errno_as(user, *call) for call in calls]
    return outcomes


def test_fifo_and_socket_permissions_match_a_local_disk(cluster):
    """On a mount with --cache-file-names, which must not cache these names."""
    mount_point = cluster.scratch_directory / "mount"
    mount_point.mkdir()
    expected = list_special_file_outcomes(mount_point)
    assert {0, errno.EACCES} <= {outcomes[0] for outcomes in expected.values()}
    options = ["--config", cluster.directory / "firn.toml", "--cache-file-names", "--ready-fd", 1]
    mount = cluster.spawn(cluster.binary_directory / "firn", "mount", mount_point, *options, stdout=subprocess.PIPE)
    try:
        assert mount.stdout.readline() == b"\n"
        assert list_special_file_outcomes(mount_point) == expected
    finally:
        mount.terminate()
    assert mount.wait(timeout=30) == 0


def test_inaccessible_fifo_can_be_renamed_and_removed_but_not_reopened(home):
    os.mkfifo(home / "fifo", 0o600)
    assert get_errno_as(OWNER, reopen_path_descriptor, home / "fifo") == errno.EACCES
    OWNER.call(os.rename, home / "fifo", home / "renamed")
    OWNER.call(os.unlink, home / "renamed")
    assert os.listdir(home) == ["file"]


def test_mode_change_applies_while_this_mount_writes(directories):
    """The kernel discards each GETATTR reply that overlaps a write."""
    local_path, remote_path = (directory / "file" for directory in directories[:2])
    is_done = threading.Event()

    def write_continuously():
        with local_path.open("r+b", buffering=0) as file:
            while not is_done.is_set():
                os.pwrite(file.fileno(), b"x", 0)

    local_path.touch()
    writers = [start_call(write_continuously) for _ in range(2)]
    try:
        for mode in (0o644, 0o600) * 20:
            remote_path.chmod(mode)
            assert OTHER_USER.call(os.access, local_path, os.R_OK) == (mode == 0o644)
    finally:
        is_done.set()
        for writer in writers:
            writer.result()


def test_new_owner_changes_mode_of_cached_directory(directories):
    local_path, remote_path = (directory / "given" for directory in directories[:2])
    local_path.mkdir()
    local_path.stat()
    os.chown(remote_path, OWNER.uid, OWNER.gid)
    assert get_errno_as(OWNER, os.chmod, local_path, 0o700) == 0


def test_new_owner_changes_mode_through_earlier_descriptor(directories):
    with (directories[0] / "given").open("w") as file:
        os.chown(directories[1] / "given", OWNER.uid, OWNER.gid)
        assert get_errno_as(OWNER, os.fchmod, file.fileno(), 0o600) == 0
