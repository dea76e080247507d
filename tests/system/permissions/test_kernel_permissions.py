"""Permissions for calls that send no request of their own, so that only the kernel can check them."""

import ctypes
import errno
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from support.caching_mount import start_caching_mount
from support.cluster import Cluster
from support.errors import get_errno
from support.marks import requires_root
from support.users import OTHER_USER, OWNER, ROOT

pytestmark = [requires_root, pytest.mark.xdist_group("kernel_permissions")]

LIBC = ctypes.CDLL(None, use_errno=True)
IN_ALL_EVENTS = 0xFFF
PR_SET_KEEPCAPS = 8
CAPABILITY_VERSION = 0x20080522
DAC_READ_SEARCH_MASK = 1 << 2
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


def create_file_below_private_directory(directory: Path) -> Path:
    path = directory / "private/public/file"
    (path.parent / "empty").mkdir(parents=True)
    path.write_text("secret")
    path.chmod(0o666)
    path.parent.chmod(0o777)
    (directory / "private").chmod(0o700)
    return path


def run_with_capability(capability: str, script: str, path: Path) -> subprocess.CompletedProcess[str]:
    """Runs `script` as OTHER_USER with `path` as $0, just after root has made the kernel cache its names."""
    identity = f"--reuid={OTHER_USER.uid} --regid={OTHER_USER.gid} --clear-groups"
    launcher = f"setpriv {identity} --inh-caps=+{capability} --ambient-caps=+{capability}"
    command = f'ls -l "$0" "$0" "$0" >/dev/null; {launcher} sh -c "$1" "$0"'
    return subprocess.run(["sh", "-c", command, path, script], capture_output=True, text=True, check=False)


@pytest.mark.parametrize("capability", ["dac_read_search", "dac_override"])
def test_capability_of_another_user_does_not_pass_a_private_directory(directory: Path, capability: str) -> None:
    path = create_file_below_private_directory(directory)
    scripts = ["cat $0/file", "cd $0 && cat file", "echo x >>$0/file", "ls $0", "touch $0/new", "touch $0"]
    for script in [*scripts, "rm $0/file", "rmdir $0/empty", "mv $0/empty $0/moved", "getfattr -d $0"]:
        result = run_with_capability(capability, script, path.parent)
        assert (result.returncode != 0, result.stdout) == (True, ""), script
    assert sorted(os.listdir(path.parent)) == ["empty", "file"]
    assert path.read_text() == "secret"
    (directory / "private").chmod(0o711)
    assert run_with_capability(capability, "cat $0", path).stdout == "secret"


def test_capability_of_another_user_shows_no_attributes_below_a_private_directory(directory: Path) -> None:
    path = create_file_below_private_directory(directory)
    for script in ["stat $0", "cd $0 && echo entered", "test -e $0 && echo exists"]:
        assert run_with_capability("dac_read_search", script, path.parent).stdout == "", script


@pytest.mark.parametrize("changer_index", [0, 1], ids=["own_mount", "other_mount"])
def test_capability_passes_no_name_that_was_cached_before_a_chmod(directories: list[Path], changer_index: int) -> None:
    path = create_file_below_private_directory(directories[0])
    changed_path = directories[changer_index] / "private"
    changed_path.chmod(0o755)
    identity = f"--reuid={OTHER_USER.uid} --regid={OTHER_USER.gid} --clear-groups"
    launcher = f"setpriv {identity} --inh-caps=+dac_read_search --ambient-caps=+dac_read_search"
    command = f'ls -ld "$0" "$0" "$0" >/dev/null; chmod 700 "$1"; {launcher} stat "$0"'
    result = subprocess.run(["sh", "-c", command, path.parent, changed_path], capture_output=True, check=False)
    assert (result.stdout, b"Permission denied" in result.stderr) == (b"", True)


def test_capability_of_another_user_does_not_open_a_cached_file_name(cluster: Cluster) -> None:
    _, mount_point = start_caching_mount(cluster)
    create_file_below_private_directory(mount_point)
    result = run_with_capability("dac_read_search", "cat $0", mount_point / "private/public/file")
    assert (result.stdout, "Permission denied" in result.stderr) == ("", True)


def test_capability_does_not_hinder_a_file_that_has_left_a_private_directory(cluster: Cluster) -> None:
    _, mount_point = start_caching_mount(cluster)
    create_file_below_private_directory(cluster.mounts[0])
    (mount_point / "private/public/file").stat()
    (cluster.mounts[0] / "private/public/file").rename(cluster.mounts[0] / "moved")
    assert run_with_capability("dac_read_search", "cat $0", mount_point / "moved").stdout == "secret"


def read_in_chroot_with_capability(root: Path, name: str) -> bytes:
    os.chroot(root)
    assert LIBC.prctl(PR_SET_KEEPCAPS, 1, 0, 0, 0) == 0
    OTHER_USER.assume_identity()
    effective_and_permitted_sets = (ctypes.c_uint32 * 6)(DAC_READ_SEARCH_MASK, DAC_READ_SEARCH_MASK)
    assert LIBC.capset((ctypes.c_uint32 * 2)(CAPABILITY_VERSION), effective_and_permitted_sets) == 0
    return Path("/", name).read_bytes()


def test_capability_does_not_hinder_a_chroot_below_a_private_directory(directory: Path) -> None:
    path = create_file_below_private_directory(directory)
    assert ROOT.call(read_in_chroot_with_capability, path.parent, path.name) == b"secret"
    assert ROOT.call(get_errno, read_in_chroot_with_capability, directory, "private/public/file") == errno.EACCES


def test_capability_does_not_hinder_a_working_directory_below_a_private_one(directory, monkeypatch):
    monkeypatch.chdir(create_file_below_private_directory(directory).parent)
    assert run_with_capability("dac_read_search", "cat $0", Path("file")).stdout == "secret"


def test_capability_does_not_hinder_a_bind_mount_below_a_private_directory(directory: Path, tmp_path: Path) -> None:
    path = create_file_below_private_directory(directory)
    subprocess.run(["mount", "--bind", path.parent, tmp_path], check=True)
    try:
        assert run_with_capability("dac_read_search", "cat $0", tmp_path / "file").stdout == "secret"
    finally:
        subprocess.run(["umount", tmp_path], check=True)


@pytest.mark.parametrize("launcher", [[], ["unshare", "--map-root-user"]], ids=["plain", "user_namespace"])
def test_working_directory_below_a_private_directory_stays_usable(directory: Path, launcher: list[str]) -> None:
    """The capabilities of a user namespace do not apply to a directory of root."""
    path = create_file_below_private_directory(directory)
    identity = ["setpriv", f"--reuid={OTHER_USER.uid}", f"--regid={OTHER_USER.gid}", "--clear-groups"]
    if subprocess.run([*identity, *launcher, "true"], check=False).returncode != 0:
        pytest.skip("needs unprivileged user namespaces")
    assert subprocess.check_output([*identity, *launcher, "cat", "file"], cwd=path.parent) == b"secret"


def test_descriptor_shows_the_acl_of_another_mount_after_its_lease_has_ended(stopped_cluster):
    stopped_cluster.start_all(lease_duration="1s")
    first, second = (mount / "file" for mount in stopped_cluster.mounts)
    with first.open("w") as file:
        for _ in range(2):
            assert get_errno(os.getxattr, file.fileno(), ACL_NAME) == errno.ENODATA
        time.sleep(1.5)
        subprocess.run(["setfacl", "-m", f"u:{OWNER.uid}:r", second], check=True)
        assert os.getxattr(file.fileno(), ACL_NAME) == os.getxattr(second, ACL_NAME)
