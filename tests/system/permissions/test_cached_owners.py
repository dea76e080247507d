"""Permission checks in which the kernel uses its cached owner, group or mode after another mount has changed them."""

import contextlib
import os
import stat
import subprocess
import threading
import time

import pytest

from support.errors import get_errno
from support.evaluator import MOUNT_NAMESPACE_LAUNCHER, start_evaluator
from support.marks import requires_root
from support.users import OTHER_USER, OWNER, ROOT
from support.waiting import start_call, wait_until

pytestmark = [requires_root, pytest.mark.xdist_group("cached_owners")]

LAUNCHER_WITHOUT_READ_SEARCH = ("setpriv", "--bounding-set=-dac_read_search")
SHORT_LEASES = pytest.mark.cluster_options(lease_duration="250ms")
LONGEST_LEASE = 1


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


def test_new_owner_changes_mode_of_cached_file_name(shared_cluster, directory):
    with mount_directory(shared_cluster, directory, "--cache-file-names") as local_directory:
        for name in "abcde":
            (directory / name).touch()
            (local_directory / name).stat()
            os.chown(directory / name, OWNER.uid, OWNER.gid)
            assert OWNER.call(get_errno, os.chmod, local_directory / name, 0o600) == 0


def test_new_owner_changes_mode_of_bind_mount_root(directories, tmp_path):
    with start_evaluator(tmp_path, MOUNT_NAMESPACE_LAUNCHER) as evaluate_expression:
        (tmp_path / "volume").mkdir()
        tmp_path.chmod(0o755)
        assert evaluate_expression(f"os.system('mount --bind {directories[0]} volume')") == "0"
        os.chown(directories[1], OWNER.uid, OWNER.gid)
        assert evaluate_expression(f"os.setuid({OWNER.uid}) or os.chmod('volume', 0o700)") == "None"


def test_setgid_bit_is_set_through_earlier_descriptor(directories):
    local_path, remote_path = (directory / "file" for directory in directories[:2])
    remote_path.touch()
    os.chown(remote_path, OWNER.uid, OTHER_USER.gid)
    with local_path.open() as file:
        os.chown(remote_path, OWNER.uid, OWNER.gid)
        OWNER.call(os.fchmod, file.fileno(), 0o2755)
    assert stat.S_IMODE(remote_path.stat().st_mode) == 0o2755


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


def chmod_descriptor(descriptor, mode):
    """Unlike fchmod, this accepts O_PATH. The path ends at the inode without a lookup."""
    return get_errno(os.chmod, f"/proc/self/fd/{descriptor}", mode)


def change_mode_as_owner(descriptor):
    os.seteuid(OWNER.uid)
    return chmod_descriptor(descriptor, 0o700)


@SHORT_LEASES
@pytest.mark.parametrize("launcher", [(), LAUNCHER_WITHOUT_READ_SEARCH], ids=["root", "without_read_search"])
def test_new_owner_changes_mode_of_any_inode_after_its_leases_have_ended(cluster, launcher):
    directory = cluster.mounts[0] / "inodes"
    directory.mkdir()
    (directory / "file").touch()
    (directory / "directory").mkdir()
    os.mkfifo(directory / "fifo")
    with mount_directory(cluster, directory, launcher=launcher) as local_directory, contextlib.ExitStack() as stack:
        descriptors = {name: os.open(local_directory / name, os.O_PATH) for name in ("file", "directory", "fifo", "..")}
        for descriptor in descriptors.values():
            stack.callback(os.close, descriptor)
        time.sleep(LONGEST_LEASE + 0.2)
        for name, descriptor in descriptors.items():
            os.chown(directory / name, OWNER.uid, OWNER.gid)
            assert ROOT.call(change_mode_as_owner, descriptor) == 0, name


def test_new_owner_changes_mode_after_a_failover_during_a_pause(cluster):
    """The leader that has the report for the paused mount fails."""
    remote_path, local_path = (mount / "file" for mount in cluster.mounts)
    remote_path.touch()
    with start_evaluator("/") as evaluate_expression:
        descriptor = evaluate_expression(f"os.open('{local_path}', os.O_RDONLY)")
        with cluster.pause(cluster.get_process("mount-1")):
            os.chown(remote_path, OWNER.uid, OWNER.gid)
            cluster.kill(*(servers := cluster.list_processes("meta")))
            for server in servers:
                cluster.start(server)
        expression = f"os.setuid({OWNER.uid}) or os.fchmod({descriptor}, 0o600)"
        wait_until(lambda: evaluate_expression(expression) == "None", "the new owner's fchmod")
