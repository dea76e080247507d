"""Seeded faults on a local cluster, one at a time, each recorded as an event (see check_calls.py for its fields)."""

import contextlib
import json
import random
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from audit.history import HistoryWriter
from support.cluster import Cluster, Process
from support.disk_faults import DiskFaults, flip_bit
from support.partition import ISOLATED_GID, create_network_namespace, slow_down_link
from support.processes import has_exited, send_signal, throttle_process
from support.waiting import wait_until

SERVER_KINDS = ("kill", "pause", "cut_off", "cut_outgoing", "cut_incoming", "cut_link", "wipe", "roll_back")
FAULTS = (
    *((kind, role) for kind in SERVER_KINDS for role in ("meta", "data", "archive")),
    *((kind, role) for kind in ("kill", "pause", "cut_off") for role in ("mover", "mount")),
    *((kind, role) for kind in ("slow_link", "slow_cpu") for role in ("meta", "data", "archive", "mount")),
    *((kind, role) for kind in ("full_disk", "corrupt") for role in ("meta", "data")),
    ("cut_clients", "meta"),
    ("wipe", "mover"),
    ("takeover", "mount"),
    ("kill_all", "all"),
    ("pause_majority", "meta"),
)
RESTARTING_KINDS = ("kill", "kill_all", "wipe", "roll_back", "corrupt", "takeover")
# Below an election timeout, above it, above a lease, and above a claim.
DURATIONS = (0.3, 1.5, 4, 8)
# Longer than a session lasts in silence.
SESSION_EXPIRY_DURATION = 35
# Longer than a metadata node takes to find that it is slow, and to give up its shards.
RESIGNATION_DURATION = 15
LINK_CONDITIONS = ({"delay": 0.2}, {"delay": 0.02, "loss_rate": 0.1}, {"bits_per_second": 10e6})
RECOVERY_TIMEOUT = 60


class FaultInjector:
    """Runs each process of `cluster` under its own group id, by which the packet filter recognizes its sockets."""

    def __init__(self, cluster: Cluster, history_directory: Path, seed: int, kinds: set[str]) -> None:
        self._cluster = cluster
        self._writer = HistoryWriter(history_directory, "faults")
        self._generator = random.Random(seed)
        self._snapshots: dict[str, Path] = {}
        self._long_lived_names: set[str] = set()
        create_network_namespace(cluster)
        if "full_disk" in kinds:
            namespace_launcher = cluster.launcher
            self._disk_faults = DiskFaults(cluster)
            cluster.launcher = [*namespace_launcher, *cluster.launcher]
        cluster.start_all()
        processes = cluster.list_processes()
        self._group_ids = {process.name: ISOLATED_GID + index for index, process in enumerate(processes)}
        cluster.stop_all()
        self._start_processes(processes)
        cluster.start_all()

    @contextlib.contextmanager
    def enter_steady_period(self) -> Iterator[None]:
        """Within the with block, one process of each role is paused and cut off, but never restarted."""
        names = {process.role: process.name for process in self._cluster.list_processes()}
        self._long_lived_names = set(names.values())
        start = time.time()
        yield
        self._writer.write_event("steady_period", start, names=list(names.values()))
        self._long_lived_names = set()

    def run_faults(self, faults: list[tuple[str, str]], duration: float, max_fault_duration: float) -> None:
        """Injects `faults` in shuffled rounds until `duration` has passed."""
        deadline = time.monotonic() + duration
        while faults:
            for kind, role in self._generator.sample(faults, len(faults)):
                time.sleep(self._generator.uniform(0.5, 2))
                if time.monotonic() > deadline:
                    return
                durations = (*DURATIONS, SESSION_EXPIRY_DURATION) if role == "mount" else DURATIONS
                if kind.startswith("slow") or kind == "cut_clients":
                    durations = (*DURATIONS[2:], RESIGNATION_DURATION)
                self._inject_fault(kind, role, min(self._generator.choice(durations), max_fault_duration))
                self._wait_until_recovered()
        time.sleep(duration)

    def _inject_fault(self, kind: str, role: str, duration: float) -> None:
        processes = self._cluster.list_processes()
        candidates = [process for process in processes if role in (process.role, "all")]
        if kind in RESTARTING_KINDS:
            candidates = [process for process in candidates if process.name not in self._long_lived_names]
        target_count = {"kill_all": len(candidates), "pause_majority": len(candidates) // 2 + 1}.get(kind, 1)
        targets = sorted(self._generator.sample(candidates, target_count), key=processes.index)
        if kind == "roll_back" and targets[0].name not in self._snapshots:
            self._take_snapshot(targets[0])
            time.sleep(2)
        start = time.time()
        try:
            with self._apply_fault(kind, targets):
                time.sleep(duration)
        finally:
            mount_processes = [process for process in processes if process.role == "mount"]
            mounts = [path for path, p in zip(self._cluster.mounts, mount_processes, strict=True) if p in targets]
            mount_names = [f"{socket.gethostname()}:{path}" for path in mounts]
            is_takeover = kind == "takeover"
            self._writer.write_event(
                "fault",
                start,
                kind=kind,
                target=role,
                names=[process.name for process in targets],
                scope="outage" if len(targets) > 1 else "mount" if mounts and not is_takeover else "server",
                mounts=[] if is_takeover else mount_names,
                replaced_mounts=mount_names if is_takeover else [],
            )
        if kind == "wipe" and role != "mover":
            # Makes the next rollback return to a state from before the wipe has been repaired.
            shutil.rmtree(self._snapshots.pop(targets[0].name, "/nonexistent"), ignore_errors=True)
            self._take_snapshot(self._cluster.get_process(targets[0].name))

    def _take_snapshot(self, process: Process) -> None:
        """The process is paused while its directory is copied, which is a fault like any other pause."""
        start = time.time()
        self._snapshots[process.name] = self._cluster.take_snapshot(process)
        arguments = {"kind": "snapshot", "target": process.role, "names": [process.name], "scope": "server"}
        self._writer.write_event("fault", start, **arguments)

    @contextlib.contextmanager
    def _apply_fault(self, kind: str, targets: list[Process]) -> Iterator[None]:
        if kind.startswith("pause"):
            # A thread of a mount that waits for a kernel lock stops only once it has it, so this does not wait.
            for process in targets:
                send_signal(process.pid, signal.SIGSTOP)
            yield
            for process in targets:
                send_signal(process.pid, signal.SIGCONT)
        elif kind == "takeover":
            self._cluster.reload_mount(self._cluster.mounts[self._cluster.list_processes("mount").index(targets[0])])
            yield
        elif kind == "slow_link":
            with slow_down_link(self._cluster, targets[0], **self._generator.choice(LINK_CONDITIONS)):
                yield
        elif kind == "slow_cpu":
            with throttle_process(targets[0].pid, stop_seconds=0.18, run_seconds=0.02):
                yield
        elif kind == "full_disk":
            with self._disk_faults.inject("available", 0, *targets):
                yield
        elif kind.startswith("cut"):
            self._run_nft(f"table inet audit {{ chain output {{ {self._make_filter(kind, targets[0])}; }}; }}")
            yield
            self._run_nft("delete table inet audit")
        else:
            # No process runs after another has died. A killed mount may not exit until its mount point is cleared.
            for signal_number in (signal.SIGSTOP, signal.SIGKILL):
                for process in targets:
                    send_signal(process.pid, signal_number)
            servers = [process for process in targets if process.role != "mount"]
            wait_until(lambda: all(has_exited(process.pid) for process in servers), "exit of the killed servers")
            if kind == "wipe":
                self._cluster.wipe(targets[0])
            elif kind == "corrupt":
                self._corrupt_table(targets[0])
            elif kind == "roll_back":
                self._cluster.roll_back(targets[0], self._snapshots.pop(targets[0].name))
            yield
            self._start_processes(targets)

    def _corrupt_table(self, process: Process) -> None:
        """Flips one bit in a table of one of the node's stores, if it has written any."""
        if tables := sorted(path for path in Path(process.data_dir).rglob("*.sst") if path.stat().st_size):
            table = self._generator.choice(tables)
            flip_bit(table, self._generator.randrange(table.stat().st_size))

    def _make_filter(self, kind: str, target: Process) -> str:
        """With cut_incoming, the target can still call others. With cut_link, only one caller cannot reach it.

        With cut_clients, only the other metadata nodes can reach it.
        """
        outgoing = f"meta skgid {self._group_ids[target.name]} drop"
        incoming = f"tcp dport {(target.address or ':1').rpartition(':')[2]} drop"
        callers = [name for name in self._group_ids if name != target.name and name.startswith(("meta", "mover"))]
        client_ids = [group_id for name, group_id in self._group_ids.items() if not name.startswith("meta")]
        rules = {
            "cut_clients": [f"meta skgid {group_id} {incoming}" for group_id in client_ids],
            "cut_off": [outgoing, incoming],
            "cut_outgoing": [outgoing],
            "cut_incoming": [incoming],
            "cut_link": [f"meta skgid {self._group_ids[self._generator.choice(callers)]} {incoming}"],
        }
        return "; ".join(["type filter hook output priority 0", *rules[kind]])

    def _run_nft(self, command: str) -> None:
        assert self._cluster.launcher, "the packet filter of the machine must stay untouched"
        subprocess.run([*self._cluster.launcher, "nft", command], check=True)

    def _start_processes(self, processes: list[Process]) -> None:
        for process in processes:
            self._cluster.start(process, group=self._group_ids[process.name])

    def _wait_until_recovered(self) -> None:
        """The fault model covers one damaged disk at a time, so the next fault waits for the repair."""
        start = time.time()
        while time.time() < start + RECOVERY_TIMEOUT:
            result = self._cluster.run_firn("status", "--json", self._cluster.mounts[0], check=False)
            if result.returncode == 0 and is_recovered(json.loads(result.stdout)):
                self._writer.write_event("recovery", start)
                return
            time.sleep(0.2)
        self._writer.write_event(
            "crash", start, reason=f"no recovery within {RECOVERY_TIMEOUT} s", report=result.stdout
        )


def is_recovered(status: dict[str, Any]) -> bool:
    is_repairing = any(
        status[role]["is_reconciling"] or status[role]["pending_repairs"] for role in ("data", "archive")
    )
    replicas = [replica for shard in status["shards"] for replica in shard["replicas"]]
    return not is_repairing and not status["unreachable_nodes"] and all(replica["current"] for replica in replicas)
