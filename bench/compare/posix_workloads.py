"""Workloads that run on any file system. Each returns its figures by name; the name ends with the unit."""

import argparse
import io
import json
import multiprocessing
import os
import random
import re
import tarfile
import tempfile
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path

from systems import BenchmarkError, System, Workspace, check_equal, run_command, time_command
from trees import Tree

MIB = 1 << 20
# Longer than the attribute and name caches of the peers.
CACHE_EXPIRY_SECONDS = 1.5
MPIRUN = "mpirun --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1 --mca mpi_yield_when_idle 1"
MDTEST_PHASES = {"create": "creation", "stat": "stat", "unlink": "removal"}

Figures = dict[str, float]


def run_mdtest(
    workspace: Workspace, options: argparse.Namespace, label: str, process_count: int, file_count: int, *flags: str
) -> Figures:
    """Runs one mdtest process for each rank, spread over the mounts."""
    command: list[object] = [*MPIRUN.split(), "--mca", "btl", "self,vader"]
    for rank in range(process_count):
        command += [":"] * (rank > 0)
        command += ["-np", 1, options.mdtest, "-F", "-C", "-T", "-r", "-n", file_count // process_count, *flags]
        command += ["-d", workspace.get_path(rank) / f"mdtest-{label}", "--warningAsErrors"]
    output = run_command(*command)
    figures: Figures = {}
    for operation, phase in MDTEST_PHASES.items():
        match = re.search(rf"File {phase}\s*:?\s+([0-9.]+)", output)
        if not match:
            raise BenchmarkError(f"mdtest printed no rate for 'File {phase}': {output[-1000:]}")
        figures[f"mdtest {label} {operation} /s"] = float(match[1])
    return figures


def measure_mdtest(system: System, options: argparse.Namespace) -> Figures:
    file_count = options.mdtest_files
    with system.open_workspace() as workspace:
        figures = run_mdtest(workspace, options, "1", 1, file_count // 10, "-u")
        for process_count in options.mdtest_processes:
            figures |= run_mdtest(workspace, options, str(process_count), process_count, file_count, "-u")
        # With -N 1, each phase takes the files of the next rank, which is on another mount.
        return figures | run_mdtest(workspace, options, "shared", 16, file_count // 4, "-N", "1")


def run_metadata_phases(directory: Path, file_count: int, barrier: Barrier) -> None:
    """Creates, stats and unlinks empty files. All processes and their parent meet at `barrier` between phases."""
    paths = [f"{directory}/file.{index}" for index in range(file_count)]
    try:
        barrier.wait()
        for path in paths:
            os.close(os.open(path, os.O_CREAT | os.O_RDWR, 0o664))
        barrier.wait()
        check_equal("the sizes", {os.stat(path).st_size for path in paths}, {0})
        barrier.wait()
        for path in paths:
            os.unlink(path)
        barrier.wait()
    except Exception:
        barrier.abort()
        raise


def time_metadata_phases(workspace: Workspace, process_count: int, file_count: int) -> Figures:
    barrier = multiprocessing.Barrier(process_count + 1)
    directories = [workspace.create_subdirectory(str(rank)) for rank in range(process_count)]
    processes = [
        multiprocessing.Process(
            target=run_metadata_phases, args=(directory.get_path(rank), file_count // process_count, barrier)
        )
        for rank, directory in enumerate(directories)
    ]
    for process in processes:
        process.start()
    figures: Figures = {}
    barrier.wait()
    for operation in MDTEST_PHASES:
        start_time = time.monotonic()
        barrier.wait()
        figures[f"{operation} x{process_count} /s"] = file_count / (time.monotonic() - start_time)
    for rank, process in enumerate(processes):
        process.join()
        check_equal("the listing on another mount", os.listdir(directories[rank].get_path(rank + 1)), [])
    return figures


def measure_metadata(system: System, options: argparse.Namespace) -> Figures:
    """The system calls of `mdtest -F -C -T -r -u`, for machines without mdtest."""
    figures: Figures = {}
    with system.open_workspace() as workspace:
        for process_count in options.mdtest_processes:
            directory = workspace.create_subdirectory(f"processes-{process_count}")
            figures |= time_metadata_phases(directory, process_count, options.mdtest_files)
    return figures


def time_removal(workspace: Workspace, tree: Tree, *command: object) -> float:
    """Returns the files per second that `command` removes."""
    roots = [path / "tree" for path in workspace.paths]
    tree.create_files(roots)
    seconds, _ = time_command(*command, roots[0])
    check_equal("the listing on another mount", os.listdir(workspace.get_path(1)), [])
    return tree.file_count / seconds


def measure_removal(system: System, options: argparse.Namespace) -> Figures:
    with system.open_workspace() as workspace:
        return {"rm -rf /s": time_removal(workspace, Tree(options.removal_files, 0), "rm", "-rf")}


def run_fio(*arguments: str, pattern: str, expected_bytes: int) -> float:
    """Returns MiB per second."""
    output = run_command("fio", "--output-format=json", "--group_reporting", f"--rw={pattern}", *arguments)
    result = json.loads(output)["jobs"][0][pattern.removeprefix("rand")]
    check_equal("fio's byte count", result["io_bytes"], expected_bytes)
    return float(result["bw_bytes"]) / MIB


def time_transfers(workspace: Workspace, size_mib: int, block_size: str, job_count: int, order: str = "") -> Figures:
    """Writes and syncs, then reads on another mount, whose cache is cold. fio checks each block.

    `order` is "rand" for random offsets.
    """
    label = f"{block_size} x{job_count} {size_mib}"
    directory = workspace.create_subdirectory(order + label.replace(" ", "-"))
    common = ["--name=stream", f"--bs={block_size}", "--fallocate=none", "--verify=crc32c", "--verify_state_save=0"]
    common += [f"--numjobs={job_count}", f"--size={size_mib * MIB // job_count}"]
    common += [f"--randseed={random.getrandbits(30)}"]
    writer = [f"--directory={directory.get_path(0)}", "--end_fsync=1", "--do_verify=0", "--create_on_open=1"]
    reader = [f"--directory={directory.get_path(1)}"]
    return {
        f"{pattern} {label} MiB/s": run_fio(*common, *arguments, pattern=pattern, expected_bytes=size_mib * MIB)
        for pattern, arguments in ((f"{order}write", writer), (f"{order}read", reader))
    }


def open_connections(workspace: Workspace) -> None:
    """An untimed transfer. Firn gets a new cluster for each workload, while a peer's mounts have been used before."""
    time_transfers(workspace, 32, "512k", 4)


def measure_streaming(system: System, options: argparse.Namespace) -> Figures:
    figures: Figures = {}
    size_mib = options.streaming_mib
    with system.open_workspace() as workspace:
        open_connections(workspace)
        for total_mib, job_count in ((size_mib, 1), (size_mib // 8, 4), (size_mib, 4)):
            figures |= time_transfers(workspace, total_mib, "1M", job_count)
    return figures


def measure_small_io(system: System, options: argparse.Namespace) -> Figures:
    """Sequential and random transfers of 4 KiB, at two file sizes."""
    figures: Figures = {}
    with system.open_workspace() as workspace:
        open_connections(workspace)
        for size_mib in (options.small_io_mib // 8, options.small_io_mib):
            for order in ("", "rand"):
                figures |= time_transfers(workspace, size_mib, "4k", 1, order)
    return figures


def time_extraction(directory: Path, tree: Tree, *flags: str) -> float:
    with tempfile.NamedTemporaryFile(suffix=".tar") as archive_file:
        with tarfile.open(archive_file.name, "w") as archive:
            for index in range(tree.file_count):
                member = tarfile.TarInfo(tree.get_relative_path(index))
                member.size = tree.file_size
                archive.addfile(member, io.BytesIO(tree.compute_content(index)))
        return time_command("tar", "-xf", archive_file.name, "-C", directory, *flags)[0]


def time_walks(workspace: Workspace, tree: Tree) -> dict[str, float]:
    """Returns the seconds of each command. With 4 mounts, each runs on one that has not seen the tree."""
    seconds = {}
    time.sleep(CACHE_EXPIRY_SECONDS)
    seconds["ls -lR"], output = time_command("ls", "-lR", workspace.get_path(1))
    sizes = [int(line.split()[4]) for line in output.splitlines() if line.startswith("-")]
    check_equal("the sizes from ls", sizes, [tree.file_size] * tree.file_count)
    seconds["find"], output = time_command("find", workspace.get_path(2), "-name", "*.nc", "-printf", "%P\\n")
    check_equal("the paths from find", sorted(output.split()), list(map(tree.get_relative_path, range(len(sizes)))))
    seconds["du"], output = time_command("du", "-ab", workspace.get_path(3))
    total_size = sum(int(line.split()[0]) for line in output.splitlines() if line.endswith(".nc"))
    check_equal("the total size from du", total_size, tree.file_count * tree.file_size)
    return seconds


def time_reads(workspace: Workspace, tree: Tree) -> float:
    """Reads each file once, in random order, on a mount that has none of the content."""
    start_time = time.monotonic()
    for index in random.sample(range(tree.file_count), tree.file_count):
        tree.check_file(workspace.get_path(1), index)
    return time.monotonic() - start_time


def measure_tools(system: System, options: argparse.Namespace) -> Figures:
    """Single-threaded tools on files of 8 KiB, at two sizes."""
    figures: Figures = {}
    for file_count in (options.tool_files, 10 * options.tool_files):
        tree = Tree(file_count, 8192)
        with system.open_workspace() as workspace:
            seconds = {"untar": time_extraction(workspace.get_path(0), tree, "--same-owner", "--same-permissions")}
            seconds |= time_walks(workspace, tree)
            seconds["read 8 KiB"] = time_reads(workspace, tree)
            # What tar does for users other than root: no chown and no chmod.
            (workspace.get_path(0) / "user").mkdir()
            seconds["user untar"] = time_extraction(
                workspace.get_path(0) / "user", tree, "--no-same-owner", "--no-same-permissions"
            )
            tree.check_files(workspace.get_path(1) / "user", range(file_count))
            time.sleep(CACHE_EXPIRY_SECONDS)
            seconds["rm -rf"], _ = time_command("rm", "-rf", workspace.get_path(0) / "user")
            check_equal("the removed tree is listed", "user" in os.listdir(workspace.get_path(1)), False)
        figures |= {f"{name} {file_count} /s": file_count / value for name, value in seconds.items()}
    return figures
