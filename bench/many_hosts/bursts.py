"""The bursts of a batch system: one process on each mount of each host does the same work at the same time."""

import hashlib
import importlib
import json
import multiprocessing
import os
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MODULE_COUNT = 50
ITEMS_PER_RANK = 4
START_DELAY_SECONDS = 2
BARRIER_TIMEOUT_SECONDS = 900


@dataclass(frozen=True)
class Rank:
    """One process of a job. `directory` is the job's directory on its mount."""

    index: int
    count: int
    directory: Path

    def list_items(self) -> range:
        return range(self.index, self.count * ITEMS_PER_RANK, self.count)


@dataclass(frozen=True)
class Burst:
    prepare: Callable[[Path], object]
    run: Callable[[Rank], None]
    # Gets ranks of another host, with a directory on this one.
    verify: Callable[[list[Rank]], None]


def make_content(item: int, size: int) -> bytes:
    return hashlib.shake_128(str(item).encode()).digest(size)


def check_equal(actual: object, expected: object, description: str) -> None:
    if actual != expected:
        raise ValueError(f"{description} is {actual!r:.80}, expected {expected!r:.80}")


def write_package(directory: Path) -> None:
    (directory / "package").mkdir()
    imports = "".join(f"from . import module_{index}\n" for index in range(MODULE_COUNT))
    (directory / "package/__init__.py").write_text(imports)
    for index in range(MODULE_COUNT):
        (directory / f"package/module_{index}.py").write_text(f"VALUE = {index}\n" + "# padding\n" * 300)


def import_package(rank: Rank) -> None:
    """The package is not compiled, so the ranks also race to write its __pycache__."""
    sys.dont_write_bytecode = False
    sys.path.insert(0, str(rank.directory))
    package = importlib.import_module("package")
    values = [getattr(package, f"module_{index}").VALUE for index in range(MODULE_COUNT)]
    check_equal(values, list(range(MODULE_COUNT)), "the list of the modules' values")


def create_files(rank: Rank) -> None:
    for item in rank.list_items():
        with (rank.directory / str(item)).open("xb") as file:
            file.write(make_content(item, 1000))


def verify_files(ranks: list[Rank]) -> None:
    names = sorted(map(int, os.listdir(ranks[0].directory)))
    check_equal(names, list(range(ranks[0].count * ITEMS_PER_RANK)), "the listing")
    for rank in ranks:
        for item in rank.list_items():
            check_equal((rank.directory / str(item)).read_bytes(), make_content(item, 1000), f"file {item}")


def create_shared_file(directory: Path) -> None:
    (directory / "shared").touch()


def append_lines(rank: Rank) -> None:
    with (rank.directory / "shared").open("ab", buffering=0) as file:
        for item in rank.list_items():
            file.write(b"%99d\n" % item)


def verify_lines(ranks: list[Rank]) -> None:
    items = sorted(map(int, (ranks[0].directory / "shared").read_bytes().splitlines()))
    check_equal(items, list(range(ranks[0].count * ITEMS_PER_RANK)), "the list of appended lines")


def make_block_burst(block_size: int) -> Burst:
    def write_blocks(rank: Rank) -> None:
        with (rank.directory / "shared").open("r+b", buffering=0) as file:
            for item in rank.list_items():
                byte_count = os.pwrite(file.fileno(), make_content(item, block_size), item * block_size)
                check_equal(byte_count, block_size, f"the length of write {item}")

    def verify_blocks(ranks: list[Rank]) -> None:
        with (ranks[0].directory / "shared").open("rb", buffering=0) as file:
            check_equal(os.fstat(file.fileno()).st_size, ranks[0].count * ITEMS_PER_RANK * block_size, "the size")
            for item in sorted(item for rank in ranks for item in rank.list_items()):
                block = os.pread(file.fileno(), block_size, item * block_size)
                check_equal(block, make_content(item, block_size), f"block {item}")

    return Burst(create_shared_file, write_blocks, verify_blocks)


BURSTS = {
    "import": Burst(write_package, import_package, lambda ranks: None),
    "create": Burst(lambda directory: None, create_files, verify_files),
    "append": Burst(create_shared_file, append_lines, verify_lines),
    "write": make_block_burst(65536),
    "unaligned-write": make_block_burst(47008),
}


def wait_for_hosts(directory: Path, host_index: int, host_count: int) -> float:
    """A barrier through the file system. Returns the time at which the last host arrived."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / f"{host_index} {time.time()}").touch()
    deadline = time.monotonic() + BARRIER_TIMEOUT_SECONDS
    while len(names := os.listdir(directory)) < host_count:
        if time.monotonic() > deadline:
            raise TimeoutError(f"{len(names)} of {host_count} hosts reached {directory}")
        time.sleep(0.2)
    return max(float(name.split()[1]) for name in names)


def capture_error(function: Callable[[Any], None], argument: object) -> str | None:
    try:
        function(argument)
    except Exception as error:
        return f"{type(error).__name__}: {error}"
    return None


def run_burst(name: str, job_name: str, mounts: list[Path], host_index: int, host_count: int) -> dict[str, Any]:
    """Runs one burst on `mounts`, of which every host has equally many. Returns its phase."""
    burst = BURSTS[name]

    def list_ranks(index: int) -> list[Rank]:
        return [
            Rank(index * len(mounts) + offset, host_count * len(mounts), mount / job_name / name)
            for offset, mount in enumerate(mounts)
        ]

    def run_rank(rank: Rank) -> None:
        has_start_time.wait()
        time.sleep(max(0, start_time.value - time.time()))
        error = capture_error(burst.run, rank)
        results.put((time.time(), error))

    ranks, barriers = list_ranks(host_index), mounts[0] / job_name / "barriers"
    if host_index == 0:
        ranks[0].directory.mkdir(parents=True)
        burst.prepare(ranks[0].directory)
    context = multiprocessing.get_context("fork")
    start_time, has_start_time, results = context.RawValue("d"), context.Event(), context.SimpleQueue()
    processes = [context.Process(target=run_rank, args=(rank,), daemon=True) for rank in ranks]
    for process in processes:
        process.start()
    start_time.value = wait_for_hosts(barriers / f"{name}-start", host_index, host_count) + START_DELAY_SECONDS
    has_start_time.set()
    end_times, errors = zip(*(results.get() for _ in processes), strict=True)
    for process in processes:
        process.join()
    wait_for_hosts(barriers / f"{name}-end", host_index, host_count)
    errors += (capture_error(burst.verify, list_ranks((host_index + 1) % host_count)),)
    return {
        "name": f"{name} burst of {ranks[0].count}",
        "start_time": start_time.value,
        "end_time": max(end_times),
        "mount_count": len(mounts),
        "errors": [error for error in errors if error],
    }


def run_bursts(names: list[str], job_name: str, mounts: list[Path], hosts: tuple[int, int], output: Path) -> bool:
    """`hosts` is this host's index and the count. Returns whether no call failed and every answer was right."""
    phases = []
    for name in names:
        phases.append(phase := run_burst(name, job_name, mounts, *hosts))
        print(f"{phase['name']}: {phase['end_time'] - phase['start_time']:.2f} s", *phase["errors"][:2], flush=True)
        output.write_text(json.dumps({"phases": phases}))
    return not any(phase["errors"] for phase in phases)
