"""Runs `campaign` once and prints its report as one line. bench/README.md describes the line.

Options that are not listed here, such as --rate, go to `campaign`. Without --mount, it runs on a new Firn cluster
under $TMPDIR. The exit status is that of `campaign`.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from systems import Cluster

OPERATIONS = ("stat", "create", "rename", "unlink", "all", "start_delay")


def format_milliseconds(summary: Any, *fields: str) -> str:
    values = (summary[f"{field}_ms"] for field in fields)
    return "/".join(f"{value:.{2 if value < 10 else 1 if value < 100 else 0}f}" for value in values)


def format_step(step: Any, has_restore: bool) -> str:
    flags = "d" * (step["dropped_count"] > 0) + "e" * (has_restore and not step["is_during_restore"])
    return f"{step['offered_rate']:.0f}{flags}={format_milliseconds(step['all'], 'p50', 'p99', 'max')}"


def format_report(report: Any, has_details: bool) -> list[str]:
    steps = report["steps"]
    fields = [
        f"held={report['held_rate']:.0f}",
        f"wrong={report['wrong_answer_count']}",
        f"failed={sum(failure['count'] for failure in report['failed_calls'])}",
        f"stale={report['stale_answer_count']}",
        f"slowest={max((step['slowest_call_ms'] for step in steps), default=0):.0f}",
        *(format_step(step, report["options"]["restore"]) for step in steps),
    ]
    if restore := report.get("restore"):
        counts = "/".join(str(restore["counters"][name]) for name in ("completed", "cancelled", "failed"))
        fields.append(f"restore={restore['duration_seconds']:.1f}/{restore['limit_seconds']:.1f} files={counts}")
    held_steps = [step for step in steps if step["offered_rate"] == report["held_rate"] and step["is_held"]]
    if has_details and held_steps:
        fields += [
            f"{name}={format_milliseconds(held_steps[-1][name], 'p50', 'p99', 'p999', 'max')}" for name in OPERATIONS
        ]
    fields += [f"{failure['error']}={failure['count']}" for failure in report["failed_calls"][:4]]
    return fields + [f"example={example!r:.200}" for example in report["wrong_answer_examples"][:1]]


def kill_leader(cluster: Cluster) -> str:
    """Sends SIGKILL to a metadata process that leads shards, and returns its name."""
    leader = next(process for process in cluster.list_processes("meta") if process["leader"])
    os.kill(leader["pid"], signal.SIGKILL)
    return str(leader["name"])


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("name", help="first word of the line")
    parser.add_argument("--campaign", type=Path, default=Path("build/bin/campaign"), help="the campaign executable")
    parser.add_argument("--firn", type=Path, default=Path("build/bin/firn"), help="the firn executable")
    parser.add_argument("--mount", nargs="+", help="mount points of another file system")
    parser.add_argument("--kill-leader", type=float, metavar="SECONDS", help="kill a leader this long into the load")
    parser.add_argument("--details", action="store_true", help="add each operation's latencies at the held rate")
    options, campaign_arguments = parser.parse_known_args()
    if options.mount and options.kill_leader is not None:
        parser.error("--kill-leader cannot be combined with --mount")
    return options, campaign_arguments


def main() -> int:
    options, campaign_arguments = parse_arguments()
    fields = [options.name]
    with tempfile.TemporaryDirectory(prefix="firn-ladder-") as directory:
        cluster = Cluster(options.firn.resolve(), Path(directory, "cluster"))
        report_path = Path(directory, "report.json")
        target = ["--mount", *options.mount] if options.mount else ["--cluster", cluster.directory]
        command = [options.campaign, *target, "--firn", cluster.binary, "--json", report_path, *campaign_arguments]
        with subprocess.Popen(command, stdout=sys.stderr, stderr=subprocess.PIPE, errors="replace") as campaign:
            for line in campaign.stderr or ():
                sys.stderr.write(line)
                if options.kill_leader is not None and line.endswith("Load started\n"):
                    time.sleep(options.kill_leader)
                    fields.append(f"killed={kill_leader(cluster)}")
        if report_path.exists() and (report_text := report_path.read_text()):
            fields += format_report(json.loads(report_text), options.details)
    print(*fields, f"exit={campaign.returncode}")
    return campaign.returncode


if __name__ == "__main__":
    sys.exit(main())
