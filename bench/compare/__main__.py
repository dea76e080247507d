"""Runs workloads on several file systems in turn, and prints the median and the range of each figure.

See docs/performance.md. Example:
    python3 bench/compare --firn firn=build/bin/firn --mounts peer=/mnt/0,/mnt/1 removal streaming
"""

import argparse
import collections
import json
import statistics
import sys
from pathlib import Path

import application_workloads
import hsm_workloads
import posix_workloads
from posix_workloads import Figures
from systems import BenchmarkError, FirnSystem, MountedSystem, System

POSIX_WORKLOADS = {
    "applications": application_workloads.measure_applications,
    "mdtest": posix_workloads.measure_mdtest,
    "metadata": posix_workloads.measure_metadata,
    "small-io": posix_workloads.measure_small_io,
    "removal": posix_workloads.measure_removal,
    "streaming": posix_workloads.measure_streaming,
    "tools": posix_workloads.measure_tools,
}
FIRN_WORKLOADS = {
    "restore": hsm_workloads.measure_bulk_restore,
    "reader": hsm_workloads.measure_blocked_reader,
    "coordinator": hsm_workloads.measure_coordinator,
    "commands": hsm_workloads.measure_commands,
    "batch-removal": hsm_workloads.measure_batch_removal,
    "clients": hsm_workloads.measure_clients,
}

# The values of all runs, by figure and system.
Samples = dict[str, dict[str, list[float]]]


def parse_firn_system(text: str) -> FirnSystem:
    name, _, binary = text.partition("=")
    if not Path(binary).is_file():
        raise argparse.ArgumentTypeError(f"expected NAME=BINARY with an existing file, got {text!r}")
    return FirnSystem(name, Path(binary).resolve())


def parse_mounted_system(text: str) -> MountedSystem:
    name, _, mounts = text.partition("=")
    if not all(mount and Path(mount).is_dir() for mount in mounts.split(",")):
        raise argparse.ArgumentTypeError(f"expected NAME=MOUNT,MOUNT,... with existing directories, got {text!r}")
    return MountedSystem(name, [Path(mount).resolve() for mount in mounts.split(",")])


def parse_counts(text: str) -> list[int]:
    return [int(count) for count in text.split(",")]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("compare", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("workloads", nargs="+", choices=[*POSIX_WORKLOADS, *FIRN_WORKLOADS])
    add("--firn", dest="systems", action="append", type=parse_firn_system, metavar="NAME=BINARY")
    add("--mounts", dest="systems", action="append", type=parse_mounted_system, metavar="NAME=MOUNT,MOUNT,...")
    add("--repeats", type=int, default=3, help="runs of each workload on each system (default %(default)s)")
    add("--json", type=Path, help="also write the values of all runs to this file")
    add("--mdtest", type=Path, default="mdtest", help="the executable from IOR (default: on PATH)")
    add("--mdtest-processes", type=parse_counts, default="16,32,64", help="default %(default)s")
    applications = list(application_workloads.APPLICATIONS)
    add("--applications", nargs="+", choices=applications, default=applications, help="default: all")
    add("--client-rates", type=parse_counts, default="30000,60000,120000", help="default %(default)s")
    for name, default, description in (
        ("mdtest-files", 100_000, "of all processes; a tenth with 1 process, a quarter in the shared directory"),
        ("removal-files", 200_000, "for `rm -rf`, 100 to a directory"),
        ("batch-files", 200_000, "for `firn rm -r`, 100 to a directory"),
        ("streaming-mib", 4096, "of all fio jobs together"),
        ("small-io-mib", 64, "the larger of the two file sizes of `small-io`"),
        ("tool-files", 2000, "the smaller of the two sizes of `tools`"),
        ("command-files", 20_000, "the smaller of the two sizes of `commands`"),
        ("restore-mib", 1024, "of each dataset of `restore`; a multiple of 64"),
        ("queued-files", 200_000, "ahead of the blocked reader"),
        ("coordinator-files", 1_000_000, "a multiple of 1,000"),
        ("coordinator-threads", 0, "of each metadata server; 0 for the default of `firn cluster up`"),
    ):
        add(f"--{name}", type=int, default=default, help=f"{description} (default {default})")
    options = parser.parse_args()
    if not options.systems:
        parser.error("at least one --firn or --mounts is required")
    return options


def run_workload(name: str, system: System, options: argparse.Namespace) -> Figures:
    if name in POSIX_WORKLOADS:
        return POSIX_WORKLOADS[name](system, options)
    return FIRN_WORKLOADS[name](system, options) if isinstance(system, FirnSystem) else {}


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_values(values: list[float]) -> str:
    if len(values) < 2:
        return format_number(values[0]) if values else "-"
    return f"{format_number(statistics.median(values))} ({format_number(min(values))} to {format_number(max(values))})"


def format_table(samples: Samples, system_names: list[str]) -> str:
    rows = [["", *system_names]]
    for figure, values in samples.items():
        rows.append([figure, *(format_values(values.get(name, [])) for name in system_names)])
    return "\n".join("|".join(row) for row in rows)


def main() -> int:
    options = parse_options()
    samples: Samples = collections.defaultdict(dict)
    try:
        for workload in options.workloads:
            for repeat in range(options.repeats):
                for system in options.systems:
                    print(f"{workload} on {system.name}, run {repeat + 1} of {options.repeats}", file=sys.stderr)
                    for figure, value in run_workload(workload, system, options).items():
                        samples[figure].setdefault(system.name, []).append(value)
    except BenchmarkError as error:
        print(f"FAILED: {error}", file=sys.stderr)
        return 1
    finally:
        print(format_table(samples, [system.name for system in options.systems]))
        if options.json:
            options.json.write_text(json.dumps(samples))
    return 0


if __name__ == "__main__":
    sys.exit(main())
