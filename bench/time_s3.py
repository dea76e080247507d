"""Compares archiving and restoring through S3 with rclone, on one MinIO server on loopback. Needs root.

    micromamba create -p /tmp/s3 -c conda-forge minio-server rclone
    scripts/build firn
    python3 bench/time_s3.py --programs /tmp/s3/bin /tmp/s3-timing

Both store one copy of the same files. Firn's archive ends when its spool is empty, and its restore starts without a
cached volume. rclone copies from and to a local directory. Every restored byte is compared.
"""

import argparse
import contextlib
import filecmp
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

MIB = 1 << 20
DUMMY_KEY = "firn-benchmark"
DIRECTORY_COUNT = 32


def run_command(*command: object, environment: dict[str, str] | None = None) -> str:
    return subprocess.run(
        list(map(str, command)), stdout=subprocess.PIPE, text=True, check=True, env=environment
    ).stdout


def wait_until(predicate: Callable[[], object], timeout: float = 600) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was still false after {timeout} s")
        time.sleep(0.05)


def measure_seconds(function: Callable[[], object]) -> float:
    start_time = time.monotonic()
    function()
    return time.monotonic() - start_time


def run_step(name: str, function: Callable[[], object]) -> float:
    """Prints the step's name before it starts, and then its duration, which it also returns."""
    print(f"{name}: ", end="", flush=True)
    seconds = measure_seconds(function)
    print(f"{seconds:.2f} s", flush=True)
    return seconds


@contextlib.contextmanager
def run_minio(programs: Path, directory: Path) -> Iterator[tuple[str, Callable[..., str]]]:
    """Yields the endpoint, and a function that runs rclone with the remote `s3:`."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    environment = {"HOME": str(directory), "PATH": "/usr/bin:/bin", "AWS_EC2_METADATA_DISABLED": "true"}
    environment |= {f"MINIO_{name}": "off" for name in ("UPDATE", "BROWSER", "CALLHOME_ENABLE")}
    environment |= {"MINIO_ROOT_USER": DUMMY_KEY, "MINIO_ROOT_PASSWORD": DUMMY_KEY, "RCLONE_CONFIG": "/dev/null"}
    remote = {"TYPE": "s3", "PROVIDER": "Minio", "ENDPOINT": f"http://{address}"}
    remote |= {"ACCESS_KEY_ID": DUMMY_KEY, "SECRET_ACCESS_KEY": DUMMY_KEY}
    environment |= {f"RCLONE_CONFIG_S3_{name}": value for name, value in remote.items()}

    def run_rclone(*arguments: object) -> str:
        return run_command(programs / "rclone", *arguments, environment=environment)

    command = [str(programs / "minio"), "server", "--quiet", f"--address={address}", str(directory / "minio")]
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            for bucket in ("archive-0", "rclone"):
                run_rclone("mkdir", "--quiet", "--low-level-retries=30", f"s3:{bucket}")
            yield f"http://{address}", run_rclone
        finally:
            server.kill()


def list_paths(file_count: int) -> list[str]:
    return [f"{index % DIRECTORY_COUNT}/{index}" for index in range(file_count)]


def for_each_directory(function: Callable[[str], object], paths: list[str]) -> None:
    def visit_directory(index: int) -> None:
        for path in paths[index::DIRECTORY_COUNT]:
            function(path)

    with ThreadPoolExecutor(DIRECTORY_COUNT) as pool:
        list(pool.map(visit_directory, range(DIRECTORY_COUNT)))


def create_files(root: Path, paths: list[str], file_size: int) -> None:
    for index in range(min(DIRECTORY_COUNT, len(paths))):
        (root / str(index)).mkdir(parents=True)
    for_each_directory(lambda path: (root / path).write_bytes(os.urandom(file_size)), paths)


def copy_tree(source: Path, target: Path) -> None:
    target.mkdir()
    with ThreadPoolExecutor(DIRECTORY_COUNT) as pool:
        list(pool.map(lambda directory: run_command("cp", "-r", directory, target), source.iterdir()))


def compare_files(expected_root: Path, root: Path, paths: list[str]) -> None:
    def compare_file(path: str) -> None:
        if not filecmp.cmp(expected_root / path, root / path, shallow=False):
            raise ValueError(f"{root / path} differs from {expected_root / path}")

    for_each_directory(compare_file, paths)


class FirnCluster:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        self.mount = directory / "mnt/0"

    def run(self, *arguments: object) -> str:
        return run_command(self.executable, *arguments)

    def get_archive_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run("status", "--json", self.mount))["archive"])

    def list_processes(self) -> list[dict[str, Any]]:
        return list(json.loads(self.run("cluster", "status", "--dir", self.directory, "--json"))["processes"])

    def get_cpu_seconds(self) -> dict[str, float]:
        seconds: dict[str, float] = {}
        for process in self.list_processes():
            fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
            ticks = int(fields[11]) + int(fields[12])
            seconds[process["role"]] = seconds.get(process["role"], 0) + ticks / os.sysconf("SC_CLK_TCK")
        return seconds

    def get_archive_peak_mib(self) -> int:
        (pid,) = (process["pid"] for process in self.list_processes() if process["role"] == "archive")
        return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1024

    def time_step(self, name: str, function: Callable[[], object]) -> float:
        before = self.get_cpu_seconds()
        seconds = run_step(f"firn {name}", function)
        cpu_seconds = {role: round(total - before[role], 1) for role, total in self.get_cpu_seconds().items()}
        print(f"  CPU seconds {cpu_seconds}", flush=True)
        return seconds

    def time_round_trip(self, tree: Path) -> tuple[float, float]:
        def archive() -> None:
            seconds = measure_seconds(lambda: self.run("hsm", "archive", "-r", "--wait", tree))
            print(f"spooled after {seconds:.2f} s, stored after ", end="", flush=True)
            wait_until(lambda: self.get_archive_status()["spooled_bytes"] == 0)

        archive_seconds = self.time_step("archive", archive)
        run_step("release", lambda: self.run("hsm", "release", "-r", tree))
        run_step("eviction", lambda: wait_until(lambda: self.get_archive_status()["cached_bytes"] == 0))
        return archive_seconds, self.time_restore("restore", tree)

    def time_restore(self, name: str, tree: Path) -> float:
        return self.time_step(name, lambda: self.run("hsm", "restore", "-r", "--wait", tree))


@contextlib.contextmanager
def run_cluster(options: argparse.Namespace, endpoint: str) -> Iterator[FirnCluster]:
    cluster = FirnCluster(options.firn, options.directory / "cluster")
    credentials = options.directory / "credentials"
    credentials.write_text(f"[default]\naws_access_key_id = {DUMMY_KEY}\naws_secret_access_key = {DUMMY_KEY}\n")
    arguments = f"--mounts 1 --archive-nodes 1 --archive-seal-delay 0s {options.cluster_options}".split()
    arguments += ["--archive-s3-endpoint", endpoint, "--archive-s3-credentials", str(credentials)]
    cluster.run("cluster", "up", "--dir", cluster.directory, *arguments)
    try:
        yield cluster
    finally:
        cluster.run("cluster", "down", "--dir", cluster.directory)


def compare_programs(options: argparse.Namespace, name: str, file_count: int, file_size: int) -> str:
    """Returns a line with the rates, in MiB/s for large files and otherwise in files/s."""
    source, target = options.directory / "source", options.directory / "target"
    paths = list_paths(file_count)
    run_step("create files", lambda: create_files(source, paths, file_size))
    # Neither program should compete with the write-back of an earlier step.
    sync_files = partial(run_step, "sync", partial(run_command, "sync", "--file-system", options.directory))
    sync_files()
    rclone_paths = paths[: options.rclone_files]
    (path_list := options.directory / "paths").write_text("\n".join(rclone_paths))
    with run_minio(options.programs, options.directory) as (endpoint, run_rclone):
        flags = ("--transfers", options.transfers, "--checkers", options.transfers, "--no-check-dest")
        rclone_seconds = [
            run_step(
                "rclone up", partial(run_rclone, "copy", *flags, "--files-from-raw", path_list, source, "s3:rclone")
            ),
            run_step("rclone down", partial(run_rclone, "copy", *flags, "s3:rclone", target)),
        ]
        sync_files()
        run_step("compare", lambda: compare_files(source, target, rclone_paths))
        shutil.rmtree(target)
        with run_cluster(options, endpoint) as cluster:
            run_step("copy to the mount", lambda: copy_tree(source, cluster.mount / "tree"))
            firn_seconds = cluster.time_round_trip(cluster.mount / "tree")
            peak_mib = cluster.get_archive_peak_mib()
            run_step("compare", lambda: compare_files(source, cluster.mount / "tree", paths))
            if name == "large":  # What a restore would take if its recall took no time.
                cluster.run("hsm", "release", "-r", cluster.mount / "tree")
                cluster.time_restore("restore of the cached volumes", cluster.mount / "tree")
    scale, unit = (file_size / MIB, "MiB/s") if name == "large" else (1, "files/s")
    results = []
    for step, firn_time, rclone_time in zip(("archive", "restore"), firn_seconds, rclone_seconds, strict=True):
        firn_rate, rclone_rate = file_count * scale / firn_time, len(rclone_paths) * scale / rclone_time
        results.append(f"{step} {firn_rate:.0f}, rclone {rclone_rate:.0f} ({firn_rate / rclone_rate:.2f}x)")
    return f"{file_count} x {file_size} B, {unit}: {'; '.join(results)}; archive node's peak {peak_mib} MiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="must not exist; removed at the end")
    parser.add_argument("--programs", type=Path, required=True, help="the directory with minio and rclone")
    parser.add_argument("--firn", type=Path, default=Path(__file__).resolve().parents[1] / "build/bin/firn")
    parser.add_argument("--large-files", type=int, default=8)
    parser.add_argument("--large-mib", type=int, default=256, help="the size of a large file")
    parser.add_argument("--small-files", type=int, default=100_000, help="of 4 KiB each")
    parser.add_argument("--rclone-files", type=int, default=100_000, help="rclone copies at most this many")
    parser.add_argument("--transfers", type=int, default=16, help="rclone's; its default is 4")
    parser.add_argument("--cluster-options", default="", help="for firn cluster up")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # Stops the servers.
    options.directory = options.directory.resolve()
    workloads = [("large", options.large_files, options.large_mib * MIB), ("small", options.small_files, 4096)]
    lines = []
    for name, file_count, file_size in workloads:
        if file_count == 0:
            continue
        options.directory.mkdir()
        try:
            lines.append(compare_programs(options, name, file_count, file_size))
        finally:
            shutil.rmtree(options.directory, ignore_errors=True)
    print("\n".join(lines))


if __name__ == "__main__":
    main()
