"""A whole run on one machine: load, faults, resource samples and the final scan."""

import contextlib
import json
import multiprocessing
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from multiprocessing.synchronize import Event
from pathlib import Path

from audit import recorder
from audit.client import ROOT_NAME
from audit.faults import FaultInjector
from audit.history import HistoryWriter
from support.cluster import Cluster, Process

CLUSTER_OPTIONS = {
    "mounts": 3,
    "archive_mount_latency": "200ms",
    "archive_seek_time": "100ms",
    # Space returns a volume at a time, so a run must fill many volumes to reach a steady state.
    "archive_volume_size": "16MiB",
    "repack_delay": "5s",
}
BACKUP_INTERVAL = 10
STEADY_FRACTION = 0.75
# The first quarter of a shorter steady period ends before the number of files has levelled off.
MIN_PERIOD_DURATION = 900
SAMPLE_INTERVAL = 5
# One open segment or volume.
MAX_EMPTY_MIB = 20
RESTORE_COUNT = 2
NEW_DIRECTORY_COUNT = 16


def measure_disk_use(path: Path) -> int:
    """Returns MiB, and 0 if `path` does not exist."""
    usage = subprocess.run(["du", "-sm", path], capture_output=True, text=True).stdout
    return int(usage.split()[0]) if usage else 0


def measure_process(process: Process) -> dict[str, int]:
    resident_pages = int(Path(f"/proc/{process.pid}/statm").read_text().split()[1])
    values = {
        "pid": process.pid,
        "threads": len(os.listdir(f"/proc/{process.pid}/task")),
        "resident_MiB": resident_pages * os.sysconf("SC_PAGE_SIZE") >> 20,
        "descriptors": len(os.listdir(f"/proc/{process.pid}/fd")),
    }
    if process.data_dir:
        values["disk_MiB"] = measure_disk_use(Path(process.data_dir))
    return values


def record_samples(cluster: Cluster, history_directory: Path, stop_event: Event) -> None:
    writer = HistoryWriter(history_directory, "samples")
    while not stop_event.is_set():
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
            samples["cluster"] |= {name: status[name] for name in ("files", "directories", "orphans")}
            samples["cluster"] |= {name: status["hsm"][name] for name in ("temporary_files", "pending_purges")}
        writer.write_event("sample", start, **samples)
        stop_event.wait(SAMPLE_INTERVAL)


def record_backup_command(cluster: Cluster, writer: HistoryWriter, *arguments: str) -> list[str]:
    """Returns the lines of the command's output."""
    command = [
        "backup",
        *arguments,
        "--config",
        f"{cluster.directory}/firn.toml",
        f"{cluster.scratch_directory}/backup",
    ]
    call_id = writer.write_start("firn", {"command": command}, "backups")
    result = cluster.run_firn(*command, check=False, launcher=cluster.launcher)
    lines: list[str] = result.stdout.splitlines()
    writer.write_end(call_id, {"status": result.returncode, "output": lines[-1:], "errors": result.stderr.splitlines()})
    return lines


def record_backups(cluster: Cluster, history_directory: Path, stop_event: Event) -> None:
    writer = HistoryWriter(history_directory, "backups")
    while not stop_event.wait(BACKUP_INTERVAL):
        record_backup_command(cluster, writer, "create", "--keep", "2")


@contextlib.contextmanager
def run_monitor(record: Callable[[Cluster, Path, Event], None], cluster: Cluster, directory: Path) -> Iterator[None]:
    """Runs `record` in a process of its own for the duration of a with block."""
    stop_event = multiprocessing.Event()
    process = recorder.WorkerProcess(target=record, args=(cluster, directory, stop_event))
    process.start()
    try:
        yield
    finally:
        stop_event.set()
        process.join()
    if process.exitcode != 0:
        HistoryWriter(directory, "crash").write_event("crash", time.time(), reason=f"{record.__name__} failed")


def record_new_inodes(target: recorder.Target) -> None:
    """Creates directories, which are spread over the shards."""
    start = time.time()
    directories = [target.mounts[0] / ROOT_NAME / f"new-{index}" for index in range(NEW_DIRECTORY_COUNT)]
    for directory in directories:
        directory.mkdir()
    inodes = [directory.stat().st_ino for directory in directories]
    HistoryWriter(target.history_directory, "inodes").write_event("new_inodes", start, inodes=inodes)


def record_disaster_recovery(cluster: Cluster, target: recorder.Target) -> None:
    """Replaces the metadata by the last backup, which was taken under faults and names data that is gone by now."""
    servers = cluster.list_processes("meta")
    cluster.kill(*servers)
    for server in servers:
        cluster.wipe(server)
        cluster.start(server)
    report = record_backup_command(cluster, HistoryWriter(target.history_directory, "backups"), "restore", "--json")
    cluster.start_all()
    # Only the files that the report lists as partly lost may lack chunks, and fsck fails until they are deleted.
    for finding in map(json.loads, report):
        if finding.get("kind") == "damaged" and "lost_found_path" in finding:
            (target.mounts[0] / finding["lost_found_path"].lstrip("/")).unlink()
    recorder.poll_command(target, "final_fsck", "fsck", lambda _: True)
    record_new_inodes(target)
    recorder.record_removal(target, "restored_empty_status")


def record_unreclaimed_space(cluster: Cluster, history_directory: Path) -> None:
    """The counters of an empty cluster do not show whether its nodes have deleted their segments and volumes."""
    start = time.time()
    directories = [*cluster.directory.glob("data/*/segments"), *cluster.directory.glob("data/*/volumes")]
    while sizes := {str(path): size for path in directories if (size := measure_disk_use(path)) > MAX_EMPTY_MIB}:
        if time.time() > start + recorder.COLLECTION_TIMEOUT:
            HistoryWriter(history_directory, "space").write_event("unreclaimed_space", start, disk_MiB=sizes)
            return
        time.sleep(0.5)


def record_local_run(
    cluster: Cluster,
    history_directory: Path,
    durations: dict[str, float],
    faults: list[tuple[str, str]],
    seed: int,
    max_fault_duration: float,
    purge_delay: float,
) -> None:
    """Starts `cluster`, and runs each profile in `durations` for that many seconds."""
    cluster.options["purge_delay"] = f"{round(purge_delay * 1000)}ms"
    injector = FaultInjector(cluster, history_directory, seed, {kind for kind, _ in faults})
    target = recorder.Target(cluster.mounts, cluster.binary_directory / "firn", history_directory, purge_delay)
    with run_monitor(record_samples, cluster, history_directory):
        for profile, duration in durations.items():
            recorder.record_idle_status(target)
            with (
                recorder.run_workloads(target, profile, seed, removes_old_groups=True),
                run_monitor(record_backups, cluster, history_directory),
            ):
                deadline = time.monotonic() + duration
                if duration * STEADY_FRACTION >= MIN_PERIOD_DURATION:
                    with injector.enter_steady_period():
                        injector.run_faults(faults, duration * STEADY_FRACTION, max_fault_duration)
                injector.run_faults(faults, deadline - time.monotonic(), max_fault_duration)
        recorder.record_final_state(target)
    record_unreclaimed_space(cluster, history_directory)
    for _ in range(RESTORE_COUNT):
        record_disaster_recovery(cluster, target)
