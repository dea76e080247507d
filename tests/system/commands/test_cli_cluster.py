"""`firn cluster`, and the commands that run one process."""

import json
import os
import signal
import socket
import time
from pathlib import Path

import pytest

from support.processes import has_exited
from support.waiting import call_within, wait_until


def get_addresses(cluster):
    return {process.name: process.address for process in cluster.list_processes()}


def get_pids(cluster):
    return {process.name: process.pid for process in cluster.list_processes()}


def list_mount_points(cluster):
    return [line for line in Path("/proc/mounts").read_text().splitlines() if f" {cluster.directory}/" in line]


def test_up_starts_the_default_processes(cluster):
    processes = cluster.list_processes()
    roles = [process.role for process in processes]
    assert roles == 3 * ["meta"] + 3 * ["data"] + 2 * ["archive"] + 2 * ["mover"] + 2 * ["mount"]
    assert all(process.pid for process in processes)
    assert {process.role for process in processes if process.leader} == {"meta"}
    assert cluster.mounts == [cluster.directory / "mnt/0", cluster.directory / "mnt/1"]
    assert not list((cluster.directory / "data").rglob("*.key"))


def test_restart_keeps_data_addresses_and_options(cluster):
    (cluster.mounts[0] / "file").write_text("content")
    addresses = get_addresses(cluster)
    cluster.stop_all()
    assert set(get_pids(cluster).values()) == {None}
    assert list_mount_points(cluster) == []

    cluster.run_firn("cluster", "up", "--dir", cluster.directory)
    assert (cluster.mounts[1] / "file").read_text() == "content"
    assert get_addresses(cluster) == addresses
    assert cluster.get_status()["archive"]["limits"]["mount_latency_ns"] == 100_000_000


def test_up_starts_only_the_processes_that_are_not_running(cluster):
    cluster.kill(cluster.get_process("data-1"), cluster.get_process("mount-0"))
    pids_before = get_pids(cluster)
    cluster.start_all()
    changed = {name for name, pid in get_pids(cluster).items() if pid != pids_before[name]}
    assert changed == {"data-1", "mount-0"}
    assert os.listdir(cluster.mounts[0]) == []


def test_up_applies_changed_options_to_a_running_cluster(cluster):
    cluster.start_all(archive_bandwidth="5MiB", mounts=3)
    assert cluster.get_status(mount_index=2)["archive"]["limits"]["bandwidth"] == 5 << 20
    cluster.start_all(mounts=1)
    assert len(list_mount_points(cluster)) == 1


@pytest.mark.parametrize("option", ["--shards", "--meta-nodes", "--data-nodes"])
def test_up_refuses_an_option_that_cannot_change(shared_cluster, option):
    pids = get_pids(shared_cluster)
    result = shared_cluster.run_firn("cluster", "up", "--dir", shared_cluster.directory, option, "5", check=False)
    assert result.returncode == 2
    assert f"{option} 5" in result.stderr
    assert get_pids(shared_cluster) == pids


@pytest.mark.parametrize(
    ("option", "value"),
    [("--purge-delay", "7"), ("--archive-bandwidth", "fast"), ("--shards", "0"), ("--mounts", "-1"), ("--bad", "1")],
)
def test_bad_option_is_named_and_creates_nothing(stopped_cluster, option, value):
    result = stopped_cluster.run_firn("cluster", "up", "--dir", stopped_cluster.directory, option, value, check=False)
    assert result.returncode == 2
    assert option in result.stderr
    assert not stopped_cluster.directory.exists()


@pytest.mark.parametrize("command", [["status"], ["down"], ["start", "meta-0"]])
def test_directory_without_a_cluster_is_a_usage_error(stopped_cluster, command):
    result = stopped_cluster.run_firn("cluster", *command, "--dir", stopped_cluster.directory, check=False)
    assert result.returncode == 2
    assert str(stopped_cluster.directory) in result.stderr


def test_up_selects_new_ports_if_one_is_taken(cluster):
    (cluster.mounts[0] / "file").write_text("content")
    host, port = cluster.get_process("meta-1").address.split(":")
    cluster.stop_all()
    with socket.create_server((host, int(port))):
        cluster.start_all()
        assert (cluster.mounts[0] / "file").read_text() == "content"


def test_start_directly_after_a_kill_gives_a_new_process(cluster):
    for name in ["meta-0", "data-0", "mount-0"]:
        process = cluster.get_process(name)
        os.kill(process.pid, signal.SIGKILL)
        assert cluster.start(process).pid not in (None, process.pid)
    assert os.listdir(cluster.mounts[0]) == []


def test_reused_pid_is_neither_listed_nor_signalled(cluster):
    cluster.kill(cluster.get_process("mover-0"))
    unrelated = cluster.spawn("sleep", "100")
    pid_file = cluster.directory / "run/mover-0.pid"
    pid_file.write_text(f"{unrelated.pid} {pid_file.read_text().split()[1]}")
    assert cluster.get_process("mover-0").pid is None
    cluster.stop_all()
    assert unrelated.poll() is None


def test_status_and_down_work_with_paused_processes_and_a_busy_mount(cluster):
    holder = cluster.spawn("sleep", "100", cwd=cluster.mounts[0])
    cluster.kill(cluster.get_process("mount-1"))
    processes = [process for process in cluster.list_processes() if process.pid]
    with cluster.pause(*processes):
        assert not any(process.leader for process in call_within(3, cluster.list_processes))
        call_within(15, cluster.stop_all)
    assert all(has_exited(process.pid) for process in processes)
    assert list_mount_points(cluster) == []
    assert holder.poll() is None


def test_failed_start_shows_the_log(cluster):
    process = cluster.get_process("data-0")
    cluster.kill(process)
    (cluster.directory / "certificates/data-0.key").write_text("not a key")
    result = cluster.run_firn("cluster", "start", "--dir", cluster.directory, process.name, check=False)
    assert result.returncode == 1
    assert "data-0.key" in result.stderr


@pytest.mark.cluster_options(meta_nodes=1, data_nodes=1, archive_nodes=1, movers=1, shards=2, mounts=0)
def test_processes_run_by_hand_from_a_configuration_file(cluster):
    servers = cluster.list_processes()
    cluster.stop_all()
    site = cluster.scratch_directory / "site"
    (site / "mount").mkdir(parents=True)
    config = site / "firn.toml"
    config.write_bytes((cluster.directory / "firn.toml").read_bytes())
    firn = cluster.binary_directory / "firn"

    cluster.run_firn("certificates", "--config", config)
    for server in servers:
        cluster.spawn(firn, server.role, "--config", config, "--name", server.name, "--data-dir", site / server.name)
    mount = cluster.spawn(firn, "mount", "--config", config, site / "mount")
    wait_until(lambda: os.path.ismount(site / "mount"), "the mount")
    (site / "mount/file").write_text("content")
    cluster.archive_and_release(site / "mount/file")
    assert (site / "mount/file").read_text() == "content"
    assert json.loads(cluster.run_firn("status", "--json", "--config", config).stdout)["files"] == 1
    mount.terminate()
    assert mount.wait(10) == 0


def test_status_explains_a_waiting_shard_and_force_election_ends_the_wait(cluster):
    (cluster.mounts[0] / "file").write_text("content")
    meta_servers = cluster.list_processes("meta")
    cluster.kill(*meta_servers)
    cluster.start(meta_servers[0])
    config = ["--config", cluster.directory / "firn.toml"]

    start_time = time.monotonic()
    result = cluster.run_firn("status", "--json", *config, check=False)
    assert time.monotonic() - start_time < 5
    assert result.returncode == 75
    assert "only 1 of 3 replicas answer" in json.loads(result.stdout)["shards"][0]["wait_reason"]

    cluster.start(meta_servers[1])
    cluster.run_firn("force-election", *config, "--without", "meta-2", "--as", "meta-0")
    assert cluster.get_status()["unreachable_nodes"] == ["meta-2"]
    assert (cluster.mounts[1] / "file").read_text() == "content"


def test_down_stops_a_removed_node(cluster):
    pid = cluster.get_process("mover-0").pid
    for command in ("drain", "remove"):
        cluster.run_firn("node", command, "--config", cluster.directory / "firn.toml", "mover-0")
    cluster.stop_all()
    assert has_exited(pid)
