"""Permission checks in which the kernel uses its cached owner, group or mode after another mount has changed them."""

import contextlib
import os
import stat
import subprocess
import threading

import pytest

from support.errors import get_errno
from support.evaluator import MOUNT_NAMESPACE_LAUNCHER, start_evaluator
from support.marks import expect_failure, requires_root
from support.users import OTHER_USER, OWNER
from support.waiting import start_call

pytestmark = [requires_root, pytest.mark.xdist_group("cached_owners")]

LAUNCHER_WITHOUT_READ_SEARCH = ("setpriv", "--bounding-set=-dac_read_search")


@contextlib.contextmanager
def mount_directory(cluster, directory, *options, launcher=()):
    """Yields `directory` as seen through a new mount with `options`."""
    mount_point = cluster.scratch_directory / f"mount-{directory.name}"
    mount_point.mkdir()
    command = [*launcher, cluster.binary_directory / "firn", "mount", mount_point, *options]
    mount = cluster.spawn(
        *command, "--config", cluster.directory / "firn.toml", "--ready-fd", 1, stdout=subprocess.PIPE
    )
    try:
        assert mount.stdout.readline() == b"\n"
        yield mount_point / directory.name
    finally:
        mount.terminate()
        mount.wait(timeout=30)


@expect_failure("with --cache-file-names, chmod by path gives the new owner EPERM after a remote chown", strict=False)
def test_new_owner_changes_mode_of_cached_file_name(shared_cluster, directory):
    with mount_directory(shared_cluster, directory, "--cache-file-names") as local_directory:
        for name in "abcde":
            (directory / name).touch()
            (local_directory / name).stat()
            os.chown(directory / name, OWNER.uid, OWNER.gid)
            assert OWNER.call(get_errno, os.chmod, local_directory / name, 0o600) == 0


@expect_failure("chmod of a bind mount's root gives the new owner EPERM after a remote chown", strict=False)
def test_new_owner_changes_mode_of_bind_mount_root(directories, tmp_path):
    with start_evaluator(tmp_path, MOUNT_NAMESPACE_LAUNCHER) as evaluate_expression:
        (tmp_path / "volume").mkdir()
        tmp_path.chmod(0o755)
        assert evaluate_expression(f"os.system('mount --bind {directories[0]} volume')") == "0"
        os.chown(directories[1], OWNER.uid, OWNER.gid)
        assert evaluate_expression(f"os.setuid({OWNER.uid}) or os.chmod('volume', 0o700)") == "None"


@expect_failure("after a remote change of the group, fchmod succeeds and drops the setgid bit", strict=False)
def test_setgid_bit_is_set_through_earlier_descriptor(directories):
    local_path, remote_path = (directory / "file" for directory in directories[:2])
    remote_path.touch()
    os.chown(remote_path, OWNER.uid, OTHER_USER.gid)
    with local_path.open() as file:
        os.chown(remote_path, OWNER.uid, OWNER.gid)
        OWNER.call(os.fchmod, file.fileno(), 0o2755)
    assert stat.S_IMODE(remote_path.stat().st_mode) == 0o2755


@expect_failure("without CAP_DAC_READ_SEARCH, access uses the previous mode of a file that is written", strict=False)
def test_mode_change_applies_while_a_mount_without_read_search_writes(shared_cluster, directory):
    is_done = threading.Event()

    def write_continuously(path):
        with path.open("r+b", buffering=0) as file:
            while not is_done.is_set():
                os.pwrite(file.fileno(), b"x", 0)

    (directory / "file").touch()
    with mount_directory(shared_cluster, directory, launcher=LAUNCHER_WITHOUT_READ_SEARCH) as local_directory:
        writers = [start_call(write_continuously, local_directory / "file") for _ in range(2)]
        try:
            for mode in (0o644, 0o600) * 20:
                (directory / "file").chmod(mode)
                assert OTHER_USER.call(os.access, local_directory / "file", os.R_OK) == (mode == 0o644)
        finally:
            is_done.set()
            for writer in writers:
                writer.result()
