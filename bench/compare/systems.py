"""The file systems under test, and the commands that the workloads run on them."""

import contextlib
import dataclasses
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

MOUNT_COUNT = 4
COMMAND_TIMEOUT_SECONDS = 3600


class BenchmarkError(Exception):
    """A command failed or gave a wrong answer."""


def check_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise BenchmarkError(f"{name} is {actual!r:.200}, expected {expected!r:.200}")


def run_command(*arguments: object) -> str:
    """Returns the command's standard output."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
    if result.returncode != 0:
        output = (result.stdout + result.stderr)[-1000:]
        raise BenchmarkError(f"{' '.join(command):.300} exited with status {result.returncode}: {output}")
    return result.stdout


def time_command(*arguments: object) -> tuple[float, str]:
    """Returns the command's wall time in seconds and its standard output."""
    start_time = time.monotonic()
    output = run_command(*arguments)
    return time.monotonic() - start_time, output


@dataclasses.dataclass(frozen=True)
class Cluster:
    """A running local Firn cluster."""

    binary: Path
    directory: Path

    @property
    def mounts(self) -> list[Path]:
        return [self.directory / "mnt" / str(index) for index in range(MOUNT_COUNT)]

    def start(self, **options: object) -> None:
        """Starts the cluster, or restarts it if `options` change its configuration."""
        arguments = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        run_command(self.binary, "cluster", "up", "--dir", self.directory, "--mounts", MOUNT_COUNT, *arguments)

    def get_status(self) -> Any:
        return json.loads(run_command(self.binary, "status", "--json", self.mounts[0]))

    def list_processes(self, role: str) -> list[Any]:
        status = json.loads(run_command(self.binary, "cluster", "status", "--json", "--dir", self.directory))
        return [process for process in status["processes"] if process["role"] == role]

    def get_cpu_seconds(self) -> dict[str, float]:
        """Returns the user and system time so far, summed over the processes of each role."""
        seconds_by_role = dict.fromkeys(("meta", "data", "archive", "mover", "mount"), 0.0)
        for role in seconds_by_role:
            for process in self.list_processes(role):
                fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
                seconds_by_role[role] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        return seconds_by_role


@dataclasses.dataclass(frozen=True)
class Workspace:
    """One directory that is empty at first, with its path on each mount."""

    paths: list[Path]

    def get_path(self, mount_index: int) -> Path:
        return self.paths[mount_index % len(self.paths)]

    def create_subdirectory(self, name: str) -> "Workspace":
        (self.paths[0] / name).mkdir()
        return Workspace([path / name for path in self.paths])


@dataclasses.dataclass(frozen=True)
class MountedSystem:
    """Any file system that is mounted already."""

    name: str
    mounts: list[Path]

    @contextlib.contextmanager
    def open_workspace(self) -> Iterator[Workspace]:
        directory = Path(tempfile.mkdtemp(prefix="compare-", dir=self.mounts[0]))
        try:
            yield Workspace([mount / directory.name for mount in self.mounts])
        finally:
            # Parallel, because a sequential removal can take longer than the workload.
            subprocess.run(
                f"find {directory.name} -mindepth 2 -maxdepth 2 -print0 | xargs -0 -r -n 4 -P 16 rm -rf",
                shell=True,
                cwd=self.mounts[0],
            )
            shutil.rmtree(directory)


@dataclasses.dataclass(frozen=True)
class FirnSystem:
    """A build of Firn. Each run of a workload gets a new cluster under $TMPDIR."""

    name: str
    binary: Path

    @contextlib.contextmanager
    def open_cluster(self, **options: object) -> Iterator[Cluster]:
        cluster = Cluster(self.binary, Path(tempfile.mkdtemp(prefix="firn-compare-")))
        try:
            cluster.start(**options)
            yield cluster
        finally:
            run_command(self.binary, "cluster", "down", "--dir", cluster.directory)
            shutil.rmtree(cluster.directory)

    @contextlib.contextmanager
    def open_workspace(self) -> Iterator[Workspace]:
        with self.open_cluster() as cluster:
            (cluster.mounts[0] / "compare").mkdir()
            yield Workspace([mount / "compare" for mount in cluster.mounts])


System = MountedSystem | FirnSystem
