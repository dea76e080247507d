"""Runs the workloads on a set of mounts, and the scans that come before and after them."""

import contextlib
import dataclasses
import errno
import multiprocessing
import os
import random
import tempfile
import time
from collections.abc import Callable, Iterator
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from audit import administration, locks, main_job, quota_limits, scans, workloads
from audit.client import ROOT_NAME, Client
from audit.history import HistoryWriter

COLLECTION_TIMEOUT = 60
STEP_TIMEOUT = 200
MIN_RECORDED_STALL = 0.25
SCAN_PROCESS_COUNT = 12
REMOVAL_PROCESS_COUNT = 6


@dataclasses.dataclass(frozen=True)
class Target:
    mounts: list[Path]
    executable: Path
    history_directory: Path
    purge_delay: float  # The cluster's, in seconds.

    def create_client(self, mount: Path, label: str) -> Client:
        return Client(mount, self.executable, HistoryWriter(self.history_directory, label), self.purge_delay)


class WorkerProcess(multiprocessing.Process):
    """Has the exit status 0 if and only if its target returns."""

    def run(self) -> None:
        super().run()
        # pytest-xdist may run tests on a thread that `threading` did not start. In a child of such a thread,
        # Python 3.11 fails during its shutdown, silently and with the status 1.
        os._exit(0)


def run_worker(target: Target, mount: Path, workload: workloads.Workload, seed: str, stop_event: Event) -> None:
    client = target.create_client(mount, workload.run_step.__name__)
    next_mount = target.mounts[(target.mounts.index(mount) + 1) % len(target.mounts)]
    client.peer = target.create_client(next_mount, workload.run_step.__name__)
    generator = random.Random(seed)
    while not stop_event.is_set():
        with contextlib.suppress(OSError):
            workload.run_step(client, generator)
        time.sleep(min(generator.expovariate(1 / workload.mean_pause), 2))


def run_remover(target: Target, process_index: int, stop_event: Event) -> None:
    client = target.create_client(target.mounts[process_index % len(target.mounts)], "removal")
    scans.remove_old_groups(client, process_index, REMOVAL_PROCESS_COUNT, stop_event)


def measure_stalls(history_directory: Path, resource: str, stop_event: Event) -> None:
    """A control that does not use Firn: records each time that the machine delays a sleep or an fsync."""
    writer = HistoryWriter(history_directory, resource)
    with tempfile.TemporaryFile(dir=history_directory) as file:
        while not stop_event.is_set():
            start = time.time()
            time.sleep(0.05)
            if resource == "disk":
                os.pwrite(file.fileno(), b"x", 0)
                os.fdatasync(file.fileno())
            if time.time() - start > MIN_RECORDED_STALL:
                writer.write_event("stall", start, resource=resource)


@contextlib.contextmanager
def run_workloads(target: Target, profile: str, seed: int, removes_old_groups: bool) -> Iterator[None]:
    """Keeps the processes of `profile` running on every mount for the duration of a with block."""
    (target.mounts[0] / ROOT_NAME).mkdir(exist_ok=True)
    stop_event = multiprocessing.Event()
    # Write ids come from the generators, and must differ between hosts and between runs on one file system.
    prefix = f"{seed} {os.uname().nodename} {workloads.get_group(profile)}"
    processes = [
        WorkerProcess(
            target=run_worker,
            args=(target, mount, workload, f"{prefix} {mount} {workload.run_step.__name__} {index}", stop_event),
        )
        for mount in target.mounts
        for workload in workloads.PROFILES[profile]
        for index in range(workload.processes_per_mount)
    ]
    processes += [
        WorkerProcess(target=measure_stalls, args=(target.history_directory, resource, stop_event))
        for resource in ("processor", "disk")
    ]
    processes += [
        WorkerProcess(target=run_remover, args=(target, index, stop_event))
        for index in range(REMOVAL_PROCESS_COUNT if removes_old_groups else 0)
    ]
    writer = HistoryWriter(target.history_directory, "load")
    call_id = writer.write_start("load", {"profile": profile, "seed": seed})
    for process in processes:
        process.start()
    try:
        yield
    finally:
        stop_event.set()
        deadline = time.monotonic() + STEP_TIMEOUT
        for process in processes:
            process.join(max(0, deadline - time.monotonic()))
            process.kill()
        writer.write_end(call_id, {"failed_process_count": sum(process.exitcode != 0 for process in processes)})


def scan_groups(target: Target, mount: Path, groups: list[str]) -> None:
    client = target.create_client(mount, "scan")
    for group in groups:
        with contextlib.suppress(OSError):
            if group == main_job.TOP_NAME:
                main_job.scan_interrupted_batches(client, mount / ROOT_NAME / group)
            elif group == locks.GROUP:
                for name in locks.LOCK_FUNCTIONS:
                    locks.increment_counter(client, name)
            elif group.startswith((administration.UNDELETE_PREFIX, quota_limits.GROUP_PREFIX)):
                with client.enter_group(group) as root:
                    administration.read_tree(client, root, group)
            else:
                scans.scan_group(client, group)


def scan_all_groups(target: Target) -> None:
    """Reads every name and byte that is left, each group through one of the mounts."""
    groups = sorted(os.listdir(target.mounts[0] / ROOT_NAME))
    tasks = [
        (target, target.mounts[index % len(target.mounts)], groups[index::SCAN_PROCESS_COUNT])
        for index in range(SCAN_PROCESS_COUNT)
    ]
    with multiprocessing.Pool(SCAN_PROCESS_COUNT) as pool:
        pool.starmap(scan_groups, tasks)


def poll_command(target: Target, label: str, command: str, is_done: Callable[[dict[str, Any]], bool]) -> None:
    """Repeats `firn COMMAND` until `is_done` or COLLECTION_TIMEOUT, and records the last report as a call `label`."""
    client = target.create_client(target.mounts[0], label)
    deadline = time.monotonic() + COLLECTION_TIMEOUT

    def get_last_report() -> Any:
        while True:
            is_last = time.monotonic() > deadline
            result = client.run_firn(command, "--json", *(["--verify-content"] if command == "fsck" else []), ".")
            if result["status"] == 0 and is_done(result["output"][0]):
                return result["output"][0]
            if is_last and result["output"]:
                return result["output"][0]
            if is_last:
                raise OSError(errno.EIO, "no report")
            time.sleep(0.5)

    with contextlib.suppress(OSError), client.enter_group("health"):
        client.record_call(label, get_last_report)


def list_leftovers(status: dict[str, Any]) -> dict[str, int]:
    counts = {name: status["hsm"][name] for name in ("queued", "running", "temporary_files", "pending_purges")}
    counts |= {name: status[name] for name in ("files", "orphans")}
    counts |= {"bytes_used": status["data"]["bytes_used"], "objects": status["archive"]["objects"]}
    return {name: count for name, count in counts.items() if count != 0}


def record_idle_status(target: Target) -> None:
    (target.mounts[0] / ROOT_NAME).mkdir(exist_ok=True)
    poll_command(
        target, "idle_status", "status", lambda status: not (status["hsm"]["queued"] or status["hsm"]["running"])
    )


def record_final_state(target: Target) -> None:
    """Once all load and faults have ended: checks the stored data, reads everything, and removes everything."""
    record_idle_status(target)
    poll_command(target, "final_fsck", "fsck", lambda _: True)
    scan_all_groups(target)
    record_removal(target, "empty_status")


def record_removal(target: Target, status_label: str) -> None:
    """Removes everything, and records what is left."""
    client = target.create_client(target.mounts[0], "removal")
    paths = [ROOT_NAME + "/" + name for name in os.listdir(target.mounts[0] / ROOT_NAME)]
    paths += [name for name in os.listdir(target.mounts[0]) if name == "lost+found"]
    with client.enter_group("health"):
        client.run_firn("rm", "-r", *(f"../{path}" for path in paths))
    poll_command(target, status_label, "status", lambda status: not list_leftovers(status))
    poll_command(target, "final_fsck", "fsck", lambda _: True)
