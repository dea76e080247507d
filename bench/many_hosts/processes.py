"""Writes a cluster's configuration, and starts and stops the servers and mounts of one host."""

import contextlib
import json
import os
import select
import signal
import subprocess
import time
import tomllib
import uuid
from dataclasses import dataclass
from pathlib import Path

ROLES = ("meta", "data", "archive", "mover")
READY_TIMEOUT_SECONDS = 120
STOP_TIMEOUT_SECONDS = 60


def read_start_ticks(pid: int) -> int | None:
    """Tells a process from a later one with the same pid. Returns None if it has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return None if fields[0] == "Z" else int(fields[19])


@dataclass(frozen=True)
class Host:
    """The paths of one host."""

    firn: Path
    config: Path
    output_directory: Path

    def spawn(self, name: str, arguments: list[str], metrics_address: str | None) -> int:
        """Starts `firn` in the background. Returns a descriptor that becomes readable once it is ready or has ended."""
        read_descriptor, write_descriptor = os.pipe()
        command = [str(self.firn), *arguments, "--config", str(self.config), "--ready-fd", str(write_descriptor)]
        if metrics_address:
            command += ["--metrics-address", metrics_address]
        (self.output_directory / "processes").mkdir(parents=True, exist_ok=True)
        with (self.output_directory / f"{'mounts' if arguments[0] == 'mount' else name}.log").open("a") as log:
            process = subprocess.Popen(
                command, pass_fds=[write_descriptor], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        os.close(write_descriptor)
        temporary_path = self.output_directory / f"{name}.tmp"
        record = {"pid": process.pid, "start_ticks": read_start_ticks(process.pid), "metrics_address": metrics_address}
        temporary_path.write_text(json.dumps(record))
        temporary_path.rename(self.output_directory / "processes" / name)
        return read_descriptor


def write_config(firn: Path, config: Path, addresses: dict[str, list[str]], settings: list[str]) -> None:
    """Writes `config` and its certificates. `addresses` has the HOST:PORT of each node, by role."""
    lines = [f'cluster_id = "{uuid.uuid4()}"', *settings]
    nodes = [(role, index, address) for role in ROLES for index, address in enumerate(addresses[role])]
    for node_id, (role, index, address) in enumerate(nodes, start=1):
        lines += ["", "[[nodes]]", f"id = {node_id}", f'name = "{role}-{index}"', f'role = "{role}"']
        lines.append(f'address = "{address}"')
    config.parent.mkdir(parents=True, exist_ok=True)
    config.write_text("\n".join(lines) + "\n")
    subprocess.run([firn, "certificates", "--config", config], check=True, stdout=subprocess.DEVNULL)


def wait_until_ready(names_by_descriptor: dict[int, str]) -> list[float]:
    """Returns the times at which the processes became ready."""
    poller = select.poll()
    for descriptor in names_by_descriptor:
        poller.register(descriptor, select.POLLIN)
    pending, ready_times = dict(names_by_descriptor), []
    while pending:
        events = poller.poll(READY_TIMEOUT_SECONDS * 1000)
        if not events:
            raise TimeoutError(f"not ready after {READY_TIMEOUT_SECONDS} s: {', '.join(pending.values())}")
        for descriptor, _ in events:
            if not os.read(descriptor, 1):
                raise RuntimeError(f"{pending[descriptor]} exited before it was ready; see its log")
            ready_times.append(time.time())
            poller.unregister(descriptor)
            os.close(descriptor)
            del pending[descriptor]
    return ready_times


def read_process_records(output_directory: Path) -> dict[str, tuple[int, str | None]]:
    """Returns the pid and metrics address of each running process that Host.spawn has started, by name."""
    records = {}
    for path in output_directory.glob("processes/*"):
        record = json.loads(path.read_text())
        if record["start_ticks"] is not None and read_start_ticks(record["pid"]) == record["start_ticks"]:
            records[path.name] = (record["pid"], record["metrics_address"])
    return records


def start_servers(host: Host, host_name: str, data_directory: Path, metrics_port_offset: int) -> None:
    """Starts each node whose address has `host_name`, unless it is running."""
    running_names = read_process_records(host.output_directory).keys()
    starting = {}
    for node in tomllib.loads(host.config.read_text())["nodes"]:
        name, (node_host, _, port) = node["name"], node["address"].rpartition(":")
        if node_host == host_name and name not in running_names:
            arguments = ["serve", "--name", name, "--data-dir", str(data_directory / name)]
            starting[host.spawn(name, arguments, f"{host_name}:{int(port) + metrics_port_offset}")] = name
    wait_until_ready(starting)


def start_mounts(host: Host, directory: Path, count: int, start_time: float, metrics_addresses: list[str]) -> None:
    """Starts `count` mounts below `directory` at once, and records the phase. The first ones serve metrics."""
    time.sleep(max(0, start_time - time.time()))
    start_time = time.time()
    starting = {}
    for index in range(count):
        (directory / str(index)).mkdir(parents=True, exist_ok=True)
        address = metrics_addresses[index] if index < len(metrics_addresses) else None
        name = f"mount-{index}"
        starting[host.spawn(name, ["mount", str(directory / str(index))], address)] = name
    wait_until_ready(starting)
    for index in range(count):
        os.stat(directory / str(index))
    phase = {"name": "start of mounts", "start_time": start_time, "end_time": time.time()}
    (host.output_directory / "mounts.json").write_text(json.dumps({"phases": [phase]}))


def stop_processes(output_directory: Path, name_prefix: str) -> None:
    def list_pids() -> list[int]:
        records = read_process_records(output_directory)
        return [pid for name, (pid, _) in records.items() if name.startswith(name_prefix)]

    for pid in list_pids():
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    while pids := list_pids():
        if time.monotonic() > deadline:
            raise TimeoutError(f"processes {pids} still run {STOP_TIMEOUT_SECONDS} s after SIGTERM")
        time.sleep(0.1)
