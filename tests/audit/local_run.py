"""A whole run on one machine: load, faults, resource samples and the final scan."""

import contextlib
import json
import multiprocessing
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from audit import recorder
from audit.faults import FaultInjector
from audit.history import HistoryWriter
from support.cluster import Cluster, Process

CLUSTER_OPTIONS = {"mounts": 3, "archive_mount_latency": "200ms", "archive_seek_time": "100ms", "purge_delay": "1ms"}
SAMPLE_INTERVAL = 5


def measure_process(process: Process) -> dict[str, int]:
    resident_pages = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1])
    values = {
        "resident_MiB": resident_pages * os.sysconf("SC_PAGE_SIZE") >> 20,
        "descriptors": len(os.listdir(f"/proc/{process.pid}/fd")),
    }
    if process.data_dir:
        usage = subprocess.run(["du", "-sm", process.data_dir], capture_output=True, text=True).stdout
        values["disk_MiB"] = int(usage.split()[0]) if usage else 0
    return values


def record_samples(cluster: Cluster, history_directory: Path) -> None:
    writer = HistoryWriter(history_directory, "samples")
    while True:
        start = time.time()
        samples = {}
        for process in cluster.list_processes():
            with contextlib.suppress(OSError):
                samples[process.name] = measure_process(process)
        arguments = ("status", "--json", "--config", cluster.directory / "firn.toml")
        result = cluster.run_firn(*arguments, check=False, launcher=cluster.launcher)
        if result.returncode == 0:
            status = json.loads(result.stdout)
            samples["cluster"] = {name: status["locks"][name] for name in ("granted", "open_handles", "sessions")}
            samples["cluster"]["files"] = status["files"]
        writer.write_event("sample", start, **samples)
        time.sleep(SAMPLE_INTERVAL)


@contextlib.contextmanager
def run_sampler(cluster: Cluster, history_directory: Path) -> Iterator[None]:
    sampler = multiprocessing.Process(target=record_samples, args=(cluster, history_directory))
    sampler.start()
    try:
        yield
    finally:
        sampler.kill()
        sampler.join()


def record_local_run(
    cluster: Cluster,
    history_directory: Path,
    durations: dict[str, float],
    faults: list[tuple[str, str]],
    seed: int,
    max_fault_duration: float,
) -> None:
    """Starts `cluster`, and runs each profile in `durations` for that many seconds."""
    injector = FaultInjector(cluster, history_directory, seed)
    target = recorder.Target(cluster.mounts, cluster.binary_directory / "firn", history_directory)
    with run_sampler(cluster, history_directory):
        for profile, duration in durations.items():
            recorder.record_idle_status(target)
            with recorder.run_workloads(target, profile, seed):
                injector.run_faults(faults, duration, max_fault_duration)
        recorder.record_final_state(target)
