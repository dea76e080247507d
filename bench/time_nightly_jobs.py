"""Times the nightly jobs of docs/operators/policies.md on a local cluster of imported files. Needs root.

    scripts/build firn client_load
    python3 bench/time_nightly_jobs.py --files 1000000 /tmp/nightly-timing

Prints the wall time of each job, and the CPU time that the metadata servers have used meanwhile. The last job but one
expires all files.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from time_backup import FIRN, IMPORTER_COUNT, import_part, run_firn


def read_lines(*arguments: object) -> list[bytes]:
    return subprocess.run([FIRN, *map(str, arguments)], stdout=subprocess.PIPE, check=True).stdout.splitlines()


@contextlib.contextmanager
def time_job(name: str, process_ids: list[int]) -> Iterator[None]:
    def read_cpu_seconds() -> float:
        rows = [Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split() for process_id in process_ids]
        return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")

    start_time, start_cpu_seconds = time.monotonic(), read_cpu_seconds()
    yield
    seconds, cpu_seconds = time.monotonic() - start_time, read_cpu_seconds() - start_cpu_seconds
    print(f"{name}: {seconds:.2f} s, {cpu_seconds:.2f} s of CPU, load average {os.getloadavg()[0]:.0f}", flush=True)


def time_queries(tree: Path, file_count: int, process_ids: list[int]) -> None:
    with time_job("unused", process_ids):
        paths = read_lines("find", tree, "--unused-for", "1d")
    assert len(paths) == file_count
    with time_job("changed", process_ids):
        assert not read_lines("find", tree, "--type", "f", "--modified-within", "1d")
    with time_job("checksum", process_ids):
        assert json.loads(read_lines("find", "--json", os.fsdecode(paths[0]))[0])["checksum"]
    volume = json.loads(read_lines("volume", "list", "--json", tree)[0])["volume"]
    with time_job("volume", process_ids):
        assert len(read_lines("find", tree.parent, "--volume", volume)) == 1
    with time_job("size", process_ids):
        assert json.loads(read_lines("du", "--json", tree)[0])["files"] == file_count
    with time_job("dry run", process_ids):
        assert len(read_lines("class", "apply", "--dry-run", "purge", tree)) == file_count


def time_expiry(tree: Path, file_count: int, process_ids: list[int]) -> None:
    def count_inodes() -> int:
        usage = os.statvfs(tree)
        return usage.f_files - usage.f_ffree

    run_firn("changelog", "register", "timing", tree)
    final_count = count_inodes() - file_count
    with time_job("expiry", process_ids):
        run_firn("class", "apply", "purge", tree)
        while count_inodes() > final_count:
            time.sleep(0.5)
    assert not read_lines("find", tree, "--type", "f")
    with time_job("who deleted", process_ids):
        records = read_lines("changelog", "read", "timing", "--json", tree)
    assert len({json.loads(record)["path"] for record in records}) == len(records) == file_count


def measure_cluster(cluster: Path, file_count: int, round_count: int) -> None:
    run_firn("cluster", "up", "--dir", cluster, "--mounts", 1)
    with ThreadPoolExecutor(IMPORTER_COUNT) as executor:
        list(executor.map(lambda part: import_part(cluster / "firn.toml", file_count, part), range(IMPORTER_COUNT)))
    status = json.loads(read_lines("cluster", "status", "--dir", cluster, "--json")[0])
    process_ids = [process["pid"] for process in status["processes"] if process["role"] == "meta"]
    tree = next(next((cluster / "mnt").iterdir()).iterdir())
    # The volumes of the imported files do not exist.
    (tree.parent / "archived").write_bytes(b"content")
    run_firn("hsm", "archive", "--wait", tree.parent / "archived")
    run_firn("class", "set", "purge", "--delete-unused-after", "1s", tree)
    time.sleep(1)
    for _ in range(round_count):
        time_queries(tree, file_count, process_ids)
    time_expiry(tree, file_count, process_ids)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="created, and removed at the end")
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    directory = options.directory.resolve()
    directory.mkdir()
    try:
        measure_cluster(directory / "cluster", options.files, options.rounds)
    finally:
        run_firn("cluster", "down", "--dir", directory / "cluster")
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
