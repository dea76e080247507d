"""Records what clients send and get back while processes fail, and checks the record. See docs/design/testing.md."""

import argparse
import sys
import time
from collections import Counter
from pathlib import Path

from audit import recorder
from audit.checker import check_history, summarize_report
from audit.history import HistoryWriter
from audit.workloads import PROFILES

MAX_PRINTED_VIOLATIONS = 10
# The files of this phase stay until the end of the run.
MAX_RESTORES_DURATION = 90
DEFAULT_EXECUTABLE = Path(__file__).resolve().parents[2] / "build/bin/firn"


def report_history(directories: list[Path], clock_error: float = 0, is_partial: bool = False) -> int:
    report = check_history(directories, clock_error, is_partial)
    print("\n".join(summarize_report(report)))
    counts: Counter[str] = Counter()
    for violation in report.violations:
        counts[violation.promise] += 1
        if counts[violation.promise] <= MAX_PRINTED_VIOLATIONS:
            print(f"VIOLATION of {violation.promise}: {violation.description}")
    print(f"{counts.total()} violations {dict(counts) or ''}")
    return 1 if counts else 0


def run_locally(options: argparse.Namespace) -> int:
    # The other commands must work on machines that have only this package.
    from audit import faults, local_run
    from support.cluster import Cluster

    directory = options.directory.resolve()
    directory.mkdir(parents=True)
    cluster = Cluster(options.firn.resolve().parent, directory, dict(local_run.CLUSTER_OPTIONS))
    if options.split_name_count:
        cluster.options["split_name_count"] = options.split_name_count
    selected = [fault for fault in faults.FAULTS if not options.only or set(options.only) & {*fault, ":".join(fault)}]
    restores_duration = min(options.duration / 5, MAX_RESTORES_DURATION)
    durations = {"restores": restores_duration, options.profile: options.duration - restores_duration}
    try:
        local_run.record_local_run(
            cluster,
            directory / "history",
            durations,
            selected,
            options.seed,
            faults.SESSION_EXPIRY_DURATION,
            options.purge_delay,
        )
    finally:
        for problem in cluster.destroy():
            HistoryWriter(directory / "history", "crash").write_event("crash", time.time(), reason=problem)
    return report_history([directory / "history"])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster, record under faults, and check; needs root")
    run.add_argument("--directory", type=Path, required=True, help="a new directory for the cluster and the history")
    run.add_argument("--only", nargs="+", metavar="FAULT", help="a kind, a role, KIND:ROLE, or `none`")
    run.add_argument("--split-name-count", type=int, help="split the directories that have this many names")
    record = commands.add_parser("record", help="run client processes on existing mounts")
    idle = commands.add_parser("idle", help="wait until no request is left, and record the counters")
    finish = commands.add_parser("finish", help="run fsck, read everything, remove everything, and record what is left")
    for command in (run, record):
        command.add_argument("--duration", type=float, default=300, help="seconds of load")
        command.add_argument("--profile", choices=PROFILES, default="races")
        command.add_argument("--seed", type=int, default=1)
    for command in (record, idle, finish):
        command.add_argument("--mount", type=Path, action="append", required=True, help="may be repeated")
        command.add_argument("--history", type=Path, required=True, help="a directory outside the mounts")
    for command in (run, record, idle, finish):
        command.add_argument("--firn", type=Path, default=DEFAULT_EXECUTABLE, help="the executable")
        command.add_argument("--purge-delay", type=float, default=0.001, help="the cluster's purge_delay, in seconds")
    record.add_argument("--remove-old", action="store_true", help="read and remove old directories; for one host only")
    check = commands.add_parser("check", help="check the histories of one run")
    check.add_argument("histories", type=Path, nargs="+", metavar="DIRECTORY")
    check.add_argument("--clock-error", type=float, default=0, help="seconds by which two hosts' clocks may differ")
    check.add_argument("--partial", action="store_true", help="check the finished part of a run that is in progress")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if options.command == "run":
        return run_locally(options)
    if options.command == "check":
        return report_history(options.histories, options.clock_error, options.partial)
    target = recorder.Target(options.mount, options.firn.resolve(), options.history, options.purge_delay)
    if options.command == "record":
        with recorder.run_workloads(target, options.profile, options.seed, options.remove_old):
            time.sleep(options.duration)
    elif options.command == "idle":
        recorder.record_idle_status(target)
    else:
        recorder.record_final_state(target)
    return 0


if __name__ == "__main__":
    sys.exit(main())
