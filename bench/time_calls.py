"""Measures the rates of one thread's system calls on a temporary local cluster. Needs root.

python3 bench/time_calls.py build/bin/firn
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

MIB = 1 << 20
DURATION = 3
STREAM_BLOCK_COUNT = 1024


def measure_rate(call: Callable[[int], object]) -> int:
    """Returns the calls per second. `call` gets the index of the call."""
    start_time, call_count = time.monotonic(), 0
    while time.monotonic() - start_time < DURATION:
        call(call_count)
        call_count += 1
    return round(call_count / (time.monotonic() - start_time))


def measure_writes(path: Path, block: bytes, mode: str = "wb", block_count: int | None = None) -> int:
    """Returns the writes per second, including a final fsync. Without `block_count`, writes for DURATION."""
    with path.open(mode, buffering=0) as file:
        start_time, write_count = time.monotonic(), 0
        while write_count < block_count if block_count else time.monotonic() - start_time < DURATION:
            file.write(block)
            write_count += 1
        os.fsync(file.fileno())
        rate = round(write_count / (time.monotonic() - start_time))
    if path.stat().st_size != write_count * len(block):
        raise RuntimeError(f"{path} has a wrong size after {write_count} writes of {len(block)} bytes")
    return rate


def measure_reads(path: Path, expected_block: bytes) -> int:
    with path.open("rb", buffering=0) as file:
        start_time = time.monotonic()
        for index in range(STREAM_BLOCK_COUNT):
            if file.read(len(expected_block)) != expected_block:
                raise RuntimeError(f"block {index} of {path} is wrong")
        return round(STREAM_BLOCK_COUNT / (time.monotonic() - start_time))


def measure_shared_writes(mount: Path, other_mount: Path, block: bytes) -> int:
    name = f"shared-{len(block)}"
    with (other_mount / name).open("wb"):
        return measure_writes(mount / name, block)


def measure_calls(mount: Path, other_mount: Path) -> dict[str, int]:
    block = os.urandom(MIB)
    directory = mount / "directory"
    directory.mkdir()
    return {
        "create": measure_rate(lambda index: os.close(os.open(directory / str(index), os.O_CREAT | os.O_WRONLY))),
        "stat": measure_rate(lambda _: (directory / "0").stat()),
        "write_1_mib": measure_writes(mount / "stream", block, block_count=STREAM_BLOCK_COUNT),
        "read_1_mib": measure_reads(other_mount / "stream", block),
        "write_4_kib": measure_writes(mount / "pages", block[:4096]),
        "append_1000_bytes": measure_writes(mount / "log", block[:1000], "ab"),
        "shared_write_4_kib": measure_shared_writes(mount, other_mount, block[:4096]),
        "shared_write_1_mib": measure_shared_writes(mount, other_mount, block),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the firn program to measure")
    program = parser.parse_args().program
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([program, "cluster", "up", "--dir", directory], stdout=subprocess.DEVNULL, check=True)
        try:
            print(json.dumps(measure_calls(Path(directory, "mnt/0"), Path(directory, "mnt/1"))))
        finally:
            subprocess.run([program, "cluster", "down", "--dir", directory], stdout=subprocess.DEVNULL, check=True)


if __name__ == "__main__":
    main()
