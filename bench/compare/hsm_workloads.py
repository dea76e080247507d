"""Workloads that need Firn's archive or its client library."""

import argparse
import concurrent.futures
import contextlib
import ctypes
import json
import os
import random
import signal
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from posix_workloads import MIB, Figures, time_removal
from systems import BenchmarkError, Cluster, FirnSystem, check_equal, run_command, time_command
from trees import DIRECTORY_FANOUT, Tree

DRIVE_COUNT = 8
MOUNT_LATENCY_SECONDS = 2
NO_ARCHIVE_DELAY = {"archive_mount_latency": "0s", "archive_seek_time": "0s", "archive_bandwidth": "1TiB"}
IMPORTED_VOLUME_COUNT = 32
CLIENT_SETUP_SECONDS = 20  # For 24,000 TLS handshakes.
SAMPLE_SIZE = 2000
STALL_TIMEOUT_SECONDS = 60


def list_states(cluster: Cluster, root: Path) -> list[Any]:
    return list(map(json.loads, run_command(cluster.binary, "hsm", "state", "-r", "--json", root).splitlines()))


def wait_for_restores(cluster: Cluster, expected_count: int) -> None:
    completed_count, progress_time = 0, time.monotonic()
    while (counters := cluster.get_status()["hsm"])["queued"] + counters["running"] > 0:
        if counters["restores_completed"] > completed_count:
            completed_count, progress_time = counters["restores_completed"], time.monotonic()
        if time.monotonic() > progress_time + STALL_TIMEOUT_SECONDS:
            raise BenchmarkError(f"no restore completed in {STALL_TIMEOUT_SECONDS} s: {counters}")
        time.sleep(0.05)
    check_equal("restores_completed", counters["restores_completed"], expected_count)


def time_bulk_restore(system: FirnSystem, label: str, tree: Tree, drive_mib_per_second: int) -> Figures:
    """Restores `tree` from about 16 volumes, starting with empty drives."""
    byte_count = tree.file_count * tree.file_size
    with system.open_cluster(archive_volume_size=f"{byte_count // 16 // MIB}MiB", **NO_ARCHIVE_DELAY) as cluster:
        roots = [mount / "tree" for mount in cluster.mounts]
        tree.create_files(roots)
        run_command(cluster.binary, "hsm", "archive", "-r", "--wait", roots[0])
        run_command(cluster.binary, "hsm", "release", "-r", roots[0])
        volume_count = len({state["volume"] for state in list_states(cluster, roots[0])})
        cluster.start(
            archive_drives=DRIVE_COUNT,
            archive_mount_latency=f"{MOUNT_LATENCY_SECONDS}s",
            archive_seek_time="1s",
            archive_bandwidth=f"{drive_mib_per_second}MiB",
        )
        # A new leader accepts no change until the leases of its predecessor have expired.
        Tree(64, 0, 1).create_files([cluster.mounts[0] / "probe"])
        seconds, _ = time_command(cluster.binary, "hsm", "restore", "-r", "--wait", roots[0])
        status = cluster.get_status()
        check_equal("restores_completed", status["hsm"]["restores_completed"], tree.file_count)
        tree.check_files(roots[1], range(tree.file_count))
    drive_seconds = max(volume_count, DRIVE_COUNT) * MOUNT_LATENCY_SECONDS + byte_count / MIB / drive_mib_per_second
    return {
        f"restore {label} % of limit": 100 * drive_seconds / DRIVE_COUNT / seconds,
        f"restore {label} MiB/s": byte_count / MIB / seconds,
        f"restore {label} mounts per volume": status["archive"]["volume_mounts"] / volume_count,
    }


def measure_bulk_restore(system: FirnSystem, options: argparse.Namespace) -> Figures:
    """The drives transfer for 8 s, and mount for 4 s."""
    bandwidth = options.restore_mib // DRIVE_COUNT // 8
    small_files = Tree(options.restore_mib * 64, MIB // 64)
    large_files = Tree(options.restore_mib // 8, 8 * MIB, files_per_directory=4)
    return time_bulk_restore(system, "16 KiB", small_files, bandwidth) | time_bulk_restore(
        system, "8 MiB", large_files, bandwidth
    )


def import_tree(cluster: Cluster, tree: Tree) -> None:
    """Creates `tree` as released files at /tree, with consecutive files adjacent on a volume of each archive node."""
    compute_checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_checksum.restype = ctypes.c_uint64
    nodes = cluster.list_processes("archive")
    manifest_path = cluster.directory / "manifest.tsv"
    files_per_volume = -(-tree.file_count // IMPORTED_VOLUME_COUNT)
    with manifest_path.open("w") as manifest:
        for volume, start in enumerate(range(0, tree.file_count, files_per_volume), 1):
            contents = list(map(tree.compute_content, range(start, min(start + files_per_volume, tree.file_count))))
            for node in nodes:
                (Path(node["data_dir"]) / "imported").mkdir(exist_ok=True)
                (Path(node["data_dir"]) / "imported" / str(volume)).write_bytes(b"".join(contents))
            for position, content in enumerate(contents):
                checksum = compute_checksum(content, ctypes.c_size_t(len(content)))
                locations = "\t".join(f"{node['name']}\t{volume}\t{position * len(content)}" for node in nodes)
                path = tree.get_relative_path(start + position)
                manifest.write(f"tree/{path}\t{len(content)}\t0\t0\t644\t1\t1\t{checksum:016x}\t{locations}\n")
    run_command(cluster.binary, "import", "--config", cluster.directory / "firn.toml", manifest_path)


@contextlib.contextmanager
def pause_movers(cluster: Cluster) -> Iterator[None]:
    pids = [process["pid"] for process in cluster.list_processes("mover")]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def measure_coordinator(system: FirnSystem, options: argparse.Namespace) -> Figures:
    """Queues all restores in ten parts while the movers are paused, then times the draining of the queue."""
    count = options.coordinator_files
    tree = Tree(count, 64, files_per_directory=count // 100 // DIRECTORY_FANOUT)
    threads = {"meta_threads": options.coordinator_threads} if options.coordinator_threads else {}
    with system.open_cluster(**NO_ARCHIVE_DELAY, **threads) as cluster:
        import_tree(cluster, tree)
        groups = sorted((cluster.mounts[0] / "tree").iterdir())
        parts = [groups[len(groups) * index // 10 : len(groups) * (index + 1) // 10] for index in range(10)]
        cpu_before = cluster.get_cpu_seconds()
        with pause_movers(cluster):
            queue_seconds = [time_command(cluster.binary, "hsm", "restore", "-r", *part)[0] for part in parts]
            check_equal("the queue length", cluster.get_status()["hsm"]["queued"], count)
        start_time = time.monotonic()
        wait_for_restores(cluster, count)
        drain_seconds = time.monotonic() - start_time
        cpu_after = cluster.get_cpu_seconds()
        tree.check_files(cluster.mounts[1] / "tree", random.sample(range(count), min(count, SAMPLE_SIZE)))
        check_equal("restores_completed after the reads", cluster.get_status()["hsm"]["restores_completed"], count)
    return {
        "queue first tenth /s": count / 10 / queue_seconds[0],
        "queue last tenth /s": count / 10 / queue_seconds[-1],
        "drain /s": count / drain_seconds,
        "queue and drain /s": count / (sum(queue_seconds) + drain_seconds),
    } | {f"restore CPU {role} us": 1e6 * (cpu_after[role] - cpu_before[role]) / count for role in cpu_after}


def measure_blocked_reader(system: FirnSystem, options: argparse.Namespace) -> Figures:
    """Reads released files one at a time, each on another volume, while a bulk restore occupies all drives."""
    tree = Tree(options.queued_files, 1024)
    # Each volume takes 12 s to read, so most of the queue remains at the end.
    bandwidth = tree.file_count * tree.file_size // IMPORTED_VOLUME_COUNT // 12
    with system.open_cluster(archive_bandwidth=f"{bandwidth}B", archive_volume_size=f"{12 * bandwidth}B") as cluster:
        import_tree(cluster, tree)
        run_command(cluster.binary, "hsm", "restore", "-r", cluster.mounts[0] / "tree")
        time.sleep(MOUNT_LATENCY_SECONDS + 1)
        waits = []
        for volume in range(IMPORTED_VOLUME_COUNT, IMPORTED_VOLUME_COUNT - 4, -1):
            start_time = time.monotonic()
            tree.check_file(cluster.mounts[1] / "tree", tree.file_count * volume // IMPORTED_VOLUME_COUNT - 1)
            waits.append(time.monotonic() - start_time)
        queue_length = cluster.get_status()["hsm"]["queued"]
    return {"blocked reader longest wait s": max(waits), "blocked reader queued at the end": queue_length}


def measure_commands(system: FirnSystem, options: argparse.Namespace) -> Figures:
    """The recursive commands on files of 1 KiB, at two sizes, with no archive delay."""
    figures: Figures = {}
    for file_count in (options.command_files, 10 * options.command_files):
        with system.open_cluster(**NO_ARCHIVE_DELAY) as cluster:
            roots = [mount / "tree" for mount in cluster.mounts]
            Tree(file_count, 1024).create_files(roots)
            seconds = {"hsm archive": time_command(cluster.binary, "hsm", "archive", "-r", "--wait", roots[0])[0]}
            seconds["fsck"], _ = time_command(cluster.binary, "fsck", roots[0].parent)
            seconds["hsm release"], _ = time_command(cluster.binary, "hsm", "release", "-r", roots[0])
            seconds["hsm state"], output = time_command(cluster.binary, "hsm", "state", "-r", "--json", roots[0])
            released_count = sum(json.loads(line)["released"] for line in output.splitlines())
            check_equal("the released files", released_count, file_count)
        figures |= {f"{name} {file_count} /s": file_count / value for name, value in seconds.items()}
    return figures


def measure_batch_removal(system: FirnSystem, options: argparse.Namespace) -> Figures:
    with system.open_workspace() as workspace:
        return {"firn rm -r /s": time_removal(workspace, Tree(options.batch_files, 0), system.binary, "rm", "-r")}


def measure_clients(system: FirnSystem, options: argparse.Namespace) -> Figures:
    """Offers each of the rates to 3,000 library clients. client_load checks the answers."""
    generator = system.binary.with_name("client_load")
    part_count = 4
    with system.open_cluster() as cluster, concurrent.futures.ThreadPoolExecutor(part_count) as executor:
        reports = [cluster.directory / f"part-{index}.json" for index in range(part_count)]
        command = [generator, "mix", "--config", cluster.directory / "firn.toml", "--clients", 3000, "--threads", 3]
        command += ["--parts", part_count, "--step-seconds", 5, "--start-time", time.time() + CLIENT_SETUP_SECONDS]
        command += ["--rate", *options.client_rates]
        list(
            executor.map(lambda part: run_command(*command, "--part", part, "--json", reports[part]), range(part_count))
        )
        run_command(generator, "merge", *reports, "--json", cluster.directory / "total.json")
        steps = json.loads((cluster.directory / "total.json").read_text())["steps"]
    figures: Figures = {}
    for rate, step in zip(options.client_rates, steps, strict=True):
        figures[f"clients at {rate} /s"] = step["achieved_rate"]
        figures[f"clients at {rate} p99 ms"] = step["summary"]["all"]["p99_ms"]
    return figures
