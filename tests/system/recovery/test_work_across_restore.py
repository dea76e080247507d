"""Writers, project moves and undeletes that a restore interrupts or repeats."""

import contextlib
import errno
import itertools
import json
import os
import socket
import threading
import time

import pytest

from support.errors import get_errno
from support.manifest import run_import
from support.marks import requires_root
from support.recovery import read_conflicting_files, run_operator_command, swap_metadata_disks
from support.usage import read_usage

pytestmark = [
    requires_root,
    pytest.mark.cluster_options(shards=3, meta_threads=1, movers=1, mounts=1, purge_delay="1h"),
]

RECORD_SIZE = 100_000
REQUEST_DELAY = 0.05
TREE_WIDTH = 16


def restore_backup(cluster):
    swap_metadata_disks(cluster)
    run_operator_command(cluster, "backup", "restore", cluster.scratch_directory / "backup")


@pytest.mark.parametrize("backed_up_count", [2, 1])
def test_writer_learns_that_a_restore_has_dropped_its_data(cluster, backed_up_count):
    path = cluster.mounts[0] / "output"
    try:
        with open(path, "wb", buffering=0) as file:
            for count, record in enumerate((b"a", b"b", b"c"), start=1):
                file.write(record * RECORD_SIZE)
                os.fsync(file)
                if count == backed_up_count:
                    run_operator_command(cluster, "backup", "create", cluster.scratch_directory / "backup")
                if count == 2:
                    restore_backup(cluster)
    except OSError:
        assert (backed_up_count, count) == (1, 3)
    else:
        assert path.read_bytes()[::RECORD_SIZE] == b"abc"


def forward_bytes(source, target, delay):
    with contextlib.suppress(OSError), source:
        while block := source.recv(1 << 20):
            time.sleep(delay)
            target.sendall(block)
        target.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def delay_requests(address, delay):
    """Yields the address of a proxy for `address`."""
    host, port = address.split(":")

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client, _ = listener.accept()
                server = socket.create_connection((host, int(port)))
                for arguments in ((client, server, delay), (server, client, 0)):
                    threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

    with socket.create_server((host, 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        yield f"{host}:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("is_moving", [False, True])
def test_project_move_ends_after_a_restore(cluster, is_moving):
    mount = cluster.mounts[0]
    leaves = itertools.product(range(TREE_WIDTH), repeat=3)
    run_import(cluster, "".join("/tree/{}/{}/{}/\t0\t0\t0\t755\t0\t0\n".format(*names) for names in leaves))
    project = mount / "project"
    project.mkdir()

    def wait_for_project():
        cluster.run_firn("quota", "set", "--project", project, mount)

    wait_for_project()
    address = cluster.find_leader().address
    with delay_requests(address, REQUEST_DELAY) as proxy_address:
        config = cluster.directory / "proxy.toml"
        config.write_text((cluster.directory / "firn.toml").read_text().replace(f'"{address}"', f'"{proxy_address}"'))
        (mount / "tree").rename(project / "tree")
        if not is_moving:
            wait_for_project()
        cluster.run_firn("backup", "create", "--config", config, cluster.scratch_directory / "backup")
    restore_backup(cluster)
    wait_for_project()
    usage = read_usage(cluster)
    assert usage["project", project.stat().st_ino].files == usage["user", 0].files - 1


@pytest.mark.parametrize("is_renamed", [False, True])
def test_undeleted_file_and_its_replacement_are_both_kept(cluster, is_renamed):
    run_operator_command(cluster, "backup", "create", cluster.scratch_directory / "backup")
    path = cluster.mounts[0] / "file"
    for content in (b"original", b"replacement"):
        path.unlink(missing_ok=True)
        path.write_bytes(content)
        cluster.run_firn("hsm", "archive", "--wait", path)
    fid = json.loads(cluster.run_firn("undelete", "--list", "--json", path).stdout)["fid"]
    if is_renamed:
        path.rename(path.with_name("renamed"))
    else:
        path.unlink()
    cluster.run_firn("undelete", "--fid", fid, path)
    restore_backup(cluster)
    assert read_conflicting_files(path) == [b"original", b"replacement"]


@pytest.mark.cluster_options(shards=1, meta_threads=1, movers=1, mounts=2, purge_delay="1h")
def test_writer_learns_of_its_gap_after_a_write_on_another_mount(cluster):
    """One file for each next action of the writer, and one whose data the backup has."""
    modes = {"write": "wb", "append": "ab", "idle": "wb", "backed_up": "wb"}
    with contextlib.ExitStack() as stack:
        files = {name: stack.enter_context(open(cluster.mounts[0] / name, mode, 0)) for name, mode in modes.items()}
        files["backed_up"].write(b"a" * RECORD_SIZE)
        os.fsync(files["backed_up"])
        run_operator_command(cluster, "backup", "create", cluster.scratch_directory / "backup")
        files["new"] = stack.enter_context(open(cluster.mounts[0] / "new", "wb", 0))
        for name in ("write", "append", "idle", "new"):
            files[name].write(b"a" * RECORD_SIZE)
            os.fsync(files[name])
        restore_backup(cluster)
        for name in modes:
            with open(cluster.mounts[1] / name, "r+b") as other_file:
                other_file.write(b"header")
        (cluster.mounts[0] / "directory").mkdir()  # The mount has reached the restored shard.
        assert get_errno(files["write"].write, b"b" * RECORD_SIZE) in (0, errno.EIO)
        for name in ("append", "backed_up"):
            files[name].write(b"b" * RECORD_SIZE)
        error_numbers = {name: get_errno(os.fsync, file) for name, file in files.items()}
    assert error_numbers == dict.fromkeys(files, errno.EIO) | {"backed_up": 0}
    assert (cluster.mounts[1] / "append").read_bytes() == b"header" + b"b" * RECORD_SIZE
