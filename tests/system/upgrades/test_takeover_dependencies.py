"""Takeovers that depend on the mount itself, on its service manager or on its users' files."""

import fcntl
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from support.commands import SINGLE_NODE_OPTIONS, copy_executable
from support.files import MIB
from support.marks import reproduces_open_bug, requires_root
from support.processes import has_exited, open_process, read_stat_fields
from support.timed_calls import CALL_TIMEOUT, time_calls
from support.user_load import create_home, fork_as_user
from support.users import OWNER
from support.waiting import wait_until

pytestmark = [requires_root, pytest.mark.cluster_options(**SINGLE_NODE_OPTIONS)]

UNIT_PATH = Path(__file__).parents[3] / "deploy/firn-mount@.service"
WRITER = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b'content'); print(); input()"


def spawn_mount(cluster, *arguments, **subprocess_options):
    command = [cluster.binary_directory / "firn", "mount", "--config", cluster.directory / "firn.toml", *arguments]
    return cluster.spawn(*command, **subprocess_options)


def assert_mount_survives_reload(cluster, executable):
    """The reload may be refused."""
    with time_calls(cluster):
        reload = cluster.spawn(executable, "mount", "--reload", cluster.mounts[0])
        wait_until(lambda: reload.poll() is not None, "the end of the reload", CALL_TIMEOUT)
        probe = cluster.spawn("mkdir", cluster.mounts[0] / "directory")
        wait_until(lambda: probe.poll() == 0, "a mkdir after the reload", CALL_TIMEOUT)


@reproduces_open_bug("a reload by an executable that is stored on the mount deadlocks the mount")
def test_mount_survives_a_reload_by_an_executable_on_it(cluster):
    assert_mount_survives_reload(cluster, copy_executable(cluster, cluster.mounts[0]))


@reproduces_open_bug("a reload deadlocks a mount whose process has inherited a descriptor of one of its own files")
def test_mount_with_an_inherited_descriptor_survives_a_reload(cluster):
    reader, writer = os.pipe()
    (cluster.mounts[0] / "file").touch()
    with (cluster.mounts[0] / "file").open() as file:
        spawn_mount(cluster, "--takeover", "--ready-fd", writer, cluster.mounts[0], pass_fds=[writer, file.fileno()])
    os.close(writer)
    with open(reader, "rb") as pipe:
        pipe.read(1)

    assert_mount_survives_reload(cluster, cluster.binary_directory / "firn")


def receive_notification(receiver, name):
    while True:
        values = dict(line.split("=", 1) for line in receiver.recv(4096).decode().splitlines())
        if name in values:
            return values[name]


def test_service_stop_after_a_reload_stores_buffered_writes(cluster):
    """With KillMode=mixed, systemd does not wait for a main process that was another process's child at MAINPID=."""
    unit = dict(line.split("=", 1) for line in UNIT_PATH.read_text().splitlines() if "=" in line)
    (mount_point := cluster.scratch_directory / "mount").mkdir()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
        receiver.bind(f"\0{mount_point}")
        receiver.settimeout(CALL_TIMEOUT)
        predecessor = spawn_mount(cluster, mount_point, env=os.environ | {"NOTIFY_SOCKET": f"@{mount_point}"})
        receive_notification(receiver, "READY")
        reload = cluster.spawn(cluster.binary_directory / "firn", "mount", "--reload", mount_point)
        main_pid = int(receive_notification(receiver, "MAINPID"))
        is_child_of_predecessor = int(read_stat_fields(f"/proc/{main_pid}")[1]) == predecessor.pid
        assert reload.wait(CALL_TIMEOUT) == 0
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    cluster.spawn(sys.executable, "-uc", WRITER, mount_point / "file", **pipes).stdout.readline()

    with open_process(main_pid) as send_to_mount:
        stop_command = unit.get("ExecStop", "").lstrip("-").replace("/usr/bin/firn", f"{cluster.binary_directory}/firn")
        subprocess.run(stop_command.replace("%f", str(mount_point)), shell=True, env={"MAINPID": str(main_pid)})
        # Its SIGKILL then follows its SIGTERM at once, and can arrive before the mount has run.
        send_to_mount(signal.SIGKILL if is_child_of_predecessor and unit["KillMode"] == "mixed" else signal.SIGTERM)
    wait_until(lambda: has_exited(main_pid), "the exit of the mount")

    assert (cluster.mounts[0] / "file").read_bytes() == b"content"


@pytest.mark.load
@reproduces_open_bug("the mount keeps copies of the pages of once locked files, and above 2 GiB each takeover fails")
def test_reload_succeeds_beside_many_files_that_were_locked_and_read(cluster):
    def read_files(directory):
        for index in range(145):
            descriptor = os.open(directory / str(index), os.O_RDWR | os.O_CREAT)
            os.ftruncate(descriptor, 15 * MIB)
            fcntl.lockf(descriptor, fcntl.LOCK_EX, 1)
            fcntl.lockf(descriptor, fcntl.LOCK_UN, 1)
            os.pread(descriptor, 15 * MIB, 0)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    with fork_as_user(OWNER, read_files, create_home(cluster.mounts[0] / "home", OWNER)) as wait_for_result:
        wait_for_result()
        cluster.reload_mount(cluster.mounts[0])
