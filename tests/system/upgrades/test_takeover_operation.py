"""Refused and failed takeovers, and those of the package and its systemd unit."""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.files import MIB
from support.marks import requires_root
from support.metrics import find_free_address, scrape_metrics
from support.processes import has_exited
from support.users import OTHER_USER
from support.waiting import start_blocking_call, start_call, wait_until

pytestmark = pytest.mark.cluster_options(shards=1, meta_nodes=1, data_nodes=1, movers=1, meta_threads=1)

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"
CALL_TIMEOUT = 60
Result = subprocess.CompletedProcess[str]


def find_socket_name(cluster: Cluster) -> str:
    device = cluster.mounts[0].stat().st_dev
    prefix = f"firn-takeover/{os.major(device)}:{os.minor(device)}/"
    (name,) = set(re.findall(f"@({prefix}\\w+)", Path("/proc/self/net/unix").read_text(errors="replace")))
    return f"\0{name}"


class Successor:
    """Sends the messages of proto/takeover.proto to mount-0, as far as a test lets it."""

    def __init__(self, cluster: Cluster, lowest_version: int = 1) -> None:
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(find_socket_name(cluster))
        cluster_id = read_cluster_id(cluster).encode()
        libraries = subprocess.check_output(["ldd", cluster.binary_directory / "firn"], text=True)
        flags = bytes([0x20, 1, 0x28, "libfuse3.so.3 " not in libraries])
        self.send_message(bytes([0x08, lowest_version, 0x10, 99, 0x1A, len(cluster_id)]) + cluster_id + flags)
        self.response = self.receive_message()

    def send_message(self, message: bytes) -> None:
        self.socket.sendall(struct.pack("I", len(message)) + message)

    def receive_message(self) -> bytes:
        (size,) = struct.unpack("I", self.socket.recv(4, socket.MSG_WAITALL))
        return self.socket.recv(size, socket.MSG_WAITALL) if size else b""


def read_cluster_id(cluster: Cluster) -> str:
    return str(re.findall(r"cluster_id = .([-\w]+)", (cluster.directory / "firn.toml").read_text())[0])


def try_takeover(cluster: Cluster, *arguments: str | Path, launcher: tuple[str, ...] = ()) -> Result:
    config = () if "--config" in arguments else ("--config", cluster.directory / "firn.toml")
    result: Result = cluster.run_firn("mount", "--takeover", *config, *arguments, check=False, launcher=launcher)
    return result


def assert_fails(result: Result, exit_status: int, message: str) -> None:
    assert (result.returncode, message in result.stderr) == (exit_status, True), result.stderr


@contextlib.contextmanager
def expect_no_change(cluster: Cluster) -> Iterator[None]:
    """The process, a buffered write, a lock and a waiting request must outlast the with block."""
    process = cluster.get_process("mount-0")
    path = cluster.mounts[0] / uuid.uuid4().hex
    with path.open("wb", buffering=0) as file, path.open("rb") as other_file:
        fcntl.flock(file, fcntl.LOCK_EX)
        waiter = start_blocking_call(fcntl.flock, other_file, fcntl.LOCK_EX)
        file.write(b"before ")
        yield
        file.write(b"after")
        assert not waiter.done()
        fcntl.flock(file, fcntl.LOCK_UN)
        waiter.result(CALL_TIMEOUT)
    assert (cluster.mounts[1] / path.name).read_bytes() == b"before after"
    assert cluster.get_process("mount-0").pid == process.pid


def test_bad_input_is_refused(shared_cluster: Cluster, tmp_path: Path) -> None:
    cluster, mount = shared_cluster, shared_cluster.mounts[0]
    (mount / "subdirectory").mkdir()
    with expect_no_change(cluster):
        for path in (tmp_path, mount / "subdirectory", Path("/proc")):
            assert_fails(try_takeover(cluster, path), 1, "not the mount point of a Firn file system")
            assert_fails(cluster.run_firn("mount", "--reload", path, check=False), 1, "not the mount point")
        assert_fails(try_takeover(cluster, tmp_path / "absent"), 2, "No such file")
        assert_fails(try_takeover(cluster, "--noatime", mount), 1, "mounted without --noatime")
        assert_fails(try_takeover(cluster, "--reload", mount), 2, "excludes")
        assert_fails(cluster.run_firn("mount", "--takeover", mount, check=False), 2, "--config is required")
        assert b"its process has handover versions 1 to 2, and this one 98 to 99" in Successor(cluster, 98).response


def test_mount_of_another_cluster_is_refused(shared_cluster: Cluster, cluster: Cluster) -> None:
    with expect_no_change(shared_cluster):
        result = try_takeover(cluster, shared_cluster.mounts[0])
        assert_fails(result, 1, f"it belongs to cluster {read_cluster_id(shared_cluster)}")


@requires_root
def test_process_with_fewer_rights_is_refused(shared_cluster: Cluster, run_firn_as: Callable[..., Result]) -> None:
    cluster, mount = shared_cluster, shared_cluster.mounts[0]
    with expect_no_change(cluster):
        assert_fails(run_firn_as(OTHER_USER, "mount", "--reload", mount), 1, f"uid 0, and this one {OTHER_USER.uid}")
        launcher = ("setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice")
        assert_fails(try_takeover(cluster, mount, launcher=launcher), 1, "which this one lacks")
        launcher = ("unshare", "--pid", "--fork", "--mount-proc")
        assert_fails(try_takeover(cluster, mount, launcher=launcher), 1, "another PID namespace")


@requires_root
def test_takeover_through_another_mount_of_the_root_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    """The process makes calls on its own mount point, which must therefore stay mounted and writable."""
    mount = cluster.mounts[0]

    def make_launcher(script: str) -> tuple[str, ...]:
        return ("timeout", "20", "unshare", "--mount", "sh", "-c", f'{script} && exec "$@"', "sh")

    with expect_no_change(cluster):
        result = try_takeover(cluster, tmp_path, launcher=make_launcher(f"mount --bind {mount} {tmp_path}"))
        assert_fails(result, 1, f"it is a bind mount of {mount}")
        result = try_takeover(cluster, mount, launcher=make_launcher(f"mount -o remount,bind,ro {mount}"))
        assert_fails(result, 1, "it is read-only for this process")


def send_lingering_socket(socket_name: str, address: tuple[str, int]) -> None:
    with socket.create_connection(address) as lingering, socket.socket(socket.AF_UNIX) as connection:
        lingering.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 2 * CALL_TIMEOUT))
        lingering.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while lingering.send(bytes(MIB)):
                pass
        connection.connect(socket_name)
        socket.send_fds(connection, [b"x"], [lingering.fileno()])


@requires_root
def test_closing_a_refused_connection_delays_no_call(cluster: Cluster) -> None:
    """Its unread message has the last reference to a socket, whose close waits until `server` reads or is closed."""
    socket_name = find_socket_name(cluster)
    with socket.create_server(("127.0.0.1", 0)) as server:
        with cluster.pause(cluster.get_process("mount-0")):
            OTHER_USER.call(send_lingering_socket, socket_name, server.getsockname())
        for index in range(3):
            start_call((cluster.mounts[0] / str(index)).mkdir).result(CALL_TIMEOUT / 2)
    cluster.restart(cluster.get_process("mount-0"))


def test_process_that_cannot_reach_the_cluster_is_refused(cluster: Cluster) -> None:
    with expect_no_change(cluster), cluster.pause(*cluster.list_processes("meta")):
        assert_fails(try_takeover(cluster, cluster.mounts[0]), 75, "cannot reach the cluster")


@pytest.mark.parametrize("step", ["exits_at_once", "exits_before_pause", "exits_during_pause", "stalls_during_pause"])
def test_mount_goes_on_if_the_successor_fails(shared_cluster: Cluster, step: str) -> None:
    cluster = shared_cluster

    def count_failures() -> int:
        return int(cluster.read_logs()["mount-0"].count("has failed, and this one goes on"))

    failure_count = count_failures()
    with expect_no_change(cluster):
        successor = Successor(cluster)
        with successor.socket:
            if step == "exits_at_once":
                assert_fails(try_takeover(cluster, cluster.mounts[0]), 75, f"process {os.getpid()} is already taking")
            else:
                successor.send_message(b"")
            if step.endswith("during_pause"):
                assert successor.receive_message() == b""
            if step == "stalls_during_pause":
                (cluster.mounts[0] / step).mkdir()
        wait_until(lambda: count_failures() > failure_count, "the end of the takeover")
    cluster.restart(cluster.get_process("mount-0"))


def test_signal_to_a_paused_mount_ends_the_takeover_and_unmounts(cluster: Cluster) -> None:
    process = cluster.get_process("mount-0")
    successor = Successor(cluster)
    with successor.socket:
        successor.send_message(b"")
        assert successor.receive_message() == b""
        os.kill(process.pid, signal.SIGTERM)
        successor.send_message(b"")
        wait_until(lambda: has_exited(process.pid), "the exit of the mount's process")
    assert "has taken the mount over" not in cluster.read_logs()["mount-0"]
    assert str(cluster.mounts[0]) not in Path("/proc/self/mounts").read_text(errors="replace")
    cluster.start(process)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_busy_mount_goes_on_after_a_signal_to_the_successor(cluster: Cluster, signal_number: int) -> None:
    def wait_for_message(message: str) -> None:
        wait_until(lambda: message in cluster.read_logs()["mount-0"], message)

    path = cluster.mounts[0] / "file"
    with expect_no_change(cluster), cluster.pause(*cluster.list_processes("data")):
        writer = cluster.spawn("dd", "if=/dev/zero", f"of={path}", "bs=1M", "count=1", "status=none")
        wait_until(lambda: path.exists() and path.stat().st_size == MIB, "a buffered write")
        command = ("mount", "--takeover", "--config", cluster.directory / "firn.toml", cluster.mounts[0])
        successor = cluster.spawn(cluster.binary_directory / "firn", *command)
        wait_for_message("and will be repeated")
        successor.send_signal(signal_number)
        assert successor.wait(CALL_TIMEOUT) == (75 if signal_number == signal.SIGINT else -signal_number)
        wait_for_message("has closed the connection")
    assert writer.wait(CALL_TIMEOUT) == 0


@requires_root
def test_mount_that_may_not_trace_is_reloaded_by_root(stopped_cluster: Cluster) -> None:
    cluster = stopped_cluster
    cluster.denies_tracing = True
    cluster.start_all()
    with (cluster.mounts[0] / "file").open("wb", buffering=0) as file:
        cluster.denies_tracing = False
        cluster.reload_mount(cluster.mounts[0])
        file.write(b"content")
    assert (cluster.mounts[1] / "file").read_bytes() == b"content"


@contextlib.contextmanager
def listen_as_service_manager(path: Path) -> Iterator[socket.socket]:
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(path))
        manager.settimeout(CALL_TIMEOUT)
        yield manager


def read_unit_command(cluster: Cluster, key: str, mount_point: Path, options: list[str]) -> list[str]:
    (line,) = re.findall(f"^{key}=(.*)", (DEPLOY_DIRECTORY / "firn-mount@.service").read_text(), re.MULTILINE)
    values = {
        "/usr/bin/firn": [str(cluster.binary_directory / "firn")],
        "/etc/firn/firn.toml": [str(cluster.directory / "firn.toml")],
        "$FIRN_MOUNT_OPTIONS": options,
        "%f": [str(mount_point)],
    }
    return [argument for word in line.split() for argument in values.get(word, [word])]


def test_service_reloads_with_its_options_and_mounts_again_after_a_crash(cluster: Cluster) -> None:
    mount_point = cluster.scratch_directory / "service mount"
    mount_point.mkdir()
    address = find_free_address()
    start_command = read_unit_command(cluster, "ExecStart", mount_point, ["--metrics-address", address])
    environment = os.environ | {"NOTIFY_SOCKET": str(cluster.scratch_directory / "notify")}

    def reload_service() -> int:
        cluster.run_takeover(*read_unit_command(cluster, "ExecReload", mount_point, [])[1:])
        main_process, readiness = sorted(manager.recv(100) for _ in range(2))
        assert readiness == b"READY=1"
        assert scrape_metrics(address)
        return int(main_process.removeprefix(b"MAINPID="))

    with listen_as_service_manager(cluster.scratch_directory / "notify") as manager:
        service = cluster.spawn(*start_command, env=environment)
        assert manager.recv(100) == b"READY=1"
        with (mount_point / "file").open("wb", buffering=0) as file:
            file.write(b"before ")
            pid = reload_service()
            assert service.wait(CALL_TIMEOUT) == 0
            file.write(b"after")

        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: has_exited(pid), "the exit of the killed mount")
        cluster.spawn(*start_command, env=environment)
        assert manager.recv(100) == b"READY=1"
        assert (mount_point / "file").read_bytes() == b"before after"

        pid = reload_service()
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: has_exited(pid), "the exit of the stopped mount")
        assert list(mount_point.iterdir()) == []


def test_package_upgrade_reloads_each_mount_once(tmp_path: Path) -> None:
    mounts = ["0:50 /.firn-root /mnt/a\\x20b", "0:50 /.firn-root /bound", "0:51 /data /part", "0:51 / /mnt/c"]
    (tmp_path / "mounts").write_text("\n".join([*mounts, ""]))
    for name, command in (("findmnt", f"cat {tmp_path}/mounts"), ("firn", 'echo "$@"; exit 75')):
        (tmp_path / name).write_text(f"#!/bin/sh\n{command}\n")
        (tmp_path / name).chmod(0o755)
    # Without an action, the script only defines its functions.
    command_line = [str(shutil.which("sh")), "-c", '. "$0"; reload_mounts', str(DEPLOY_DIRECTORY / "debian/postinst")]
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    result = subprocess.run(command_line, env=environment, capture_output=True, text=True, check=True)
    assert result.stdout.splitlines() == ["mount --reload -- /mnt/a b", "mount --reload -- /mnt/c"]
    assert "/mnt/c goes on with the previous executable" in result.stderr
