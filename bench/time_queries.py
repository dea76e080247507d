"""Times `firn find`, `firn du` and the change log on a local cluster, and the main job beside each. Needs root.

    scripts/build firn client_load campaign
    python3 bench/time_queries.py --files 10000000 /tmp/query-timing

`find` through the mount runs for --walk-seconds. `firn find` must print all paths that it has printed.
"""

import argparse
import contextlib
import json
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from time_backup import BINARY_DIRECTORY, FIRN, IMPORTER_COUNT, import_part, run_firn


def time_command(*command: object) -> tuple[float, list[bytes]]:
    """Returns the duration and the lines of the output."""
    start_time = time.monotonic()
    output = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=False).stdout
    return time.monotonic() - start_time, output.split(b"\n")[:-1]


def time_queries(tree: Path, file_count: int, walk_seconds: int) -> None:
    for name, options, predicates in [
        ("names", "--type f", "-type f"),
        ("unused", "--unused-for 1d", "-type f -atime +0 -mtime +0"),
    ]:
        seconds, paths = time_command(FIRN, "find", tree, *options.split())
        walk_time, walked_paths = time_command("timeout", walk_seconds, "find", tree, *predicates.split())
        assert len(paths) == file_count
        assert set(paths).issuperset(walked_paths)
        print(f"{name}: firn find {seconds:.2f} s, find {len(walked_paths) / walk_time:.0f} files/s", flush=True)
    seconds, (line,) = time_command(FIRN, "du", "--json", tree)
    assert json.loads(line)["files"] == file_count
    print(f"du: {seconds:.2f} s", flush=True)


@contextlib.contextmanager
def repeat_query(tree: Path) -> Iterator[None]:
    is_stopping = threading.Event()

    def run_queries() -> None:
        while not is_stopping.is_set():
            subprocess.run([FIRN, "find", tree, "--unused-for", "1d", "-0"], stdout=subprocess.DEVNULL, check=True)

    with ThreadPoolExecutor(1) as executor:
        queries = executor.submit(run_queries)
        try:
            yield
        finally:
            is_stopping.set()
        queries.result()


@contextlib.contextmanager
def keep_change_log(mount: Path) -> Iterator[None]:
    run_firn("changelog", "register", "timing", mount)
    yield
    seconds, records = time_command(FIRN, "changelog", "read", "timing", "--json", mount)
    assert all(json.loads(record)["path"] for record in records)
    print(f"read {len(records)} records in {seconds:.2f} s", flush=True)
    run_firn("changelog", "deregister", "timing", mount)


def run_main_job(mounts: list[Path], rate: int, report_path: Path) -> str:
    options = f"--files 1000 --bytes 4MiB --rate {rate} --duration 6s --protected-levels 2 --json {report_path}"
    command = [str(BINARY_DIRECTORY / "campaign"), *options.split(), "--mount", *map(str, mounts)]
    subprocess.run(command, capture_output=True, check=True)
    latencies = json.loads(report_path.read_text())["steps"][-1]["all"]
    return f"p50 {latencies['p50_ms']:.2f} ms, p99 {latencies['p99_ms']:.2f} ms"


def measure_cluster(directory: Path, options: argparse.Namespace) -> None:
    cluster = directory / "cluster"
    run_firn("cluster", "up", "--dir", cluster, "--mounts", 5)
    query_mount, *job_mounts = sorted((cluster / "mnt").iterdir())
    with ThreadPoolExecutor(IMPORTER_COUNT) as executor:
        list(executor.map(lambda part: import_part(cluster / "firn.toml", options.files, part), range(IMPORTER_COUNT)))
    tree = next(query_mount.iterdir())
    for _ in range(options.rounds):
        time_queries(tree, options.files, options.walk_seconds)
        neighbours: dict[str, contextlib.AbstractContextManager[None]] = {
            "alone": contextlib.nullcontext(),
            "beside queries": repeat_query(tree),
            "with a change log": keep_change_log(query_mount),
        }
        for name, neighbour in neighbours.items():
            with neighbour:
                print(f"main job {name}: {run_main_job(job_mounts, options.rate, directory / 'job.json')}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="created, and removed at the end")
    parser.add_argument("--files", type=int, default=10_000_000)
    parser.add_argument("--walk-seconds", type=int, default=5)
    parser.add_argument("--rate", type=int, default=6000, help="of the main job")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    directory = options.directory.resolve()
    directory.mkdir()
    try:
        measure_cluster(directory, options)
    finally:
        run_firn("cluster", "down", "--dir", directory / "cluster")
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
