"""Checks a whole history, and summarizes it. Groups are read and checked in parallel, and never all held in memory."""

import dataclasses
import functools
import math
import multiprocessing
import os
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from audit import administration, check_hsm, locks, quota_limits
from audit.check_calls import (
    CHECKED_CALLS,
    RESTORE_TIME_LIMIT,
    CallChecker,
    check_calls,
    get_release_refusal_end,
    list_fault_events,
)
from audit.check_content import check_content
from audit.check_names import check_names
from audit.check_resources import check_resources, summarize_resources
from audit.history import EVENT_GROUP, Call, Violation, list_group_files, read_calls

# A fault is recorded at its end, so a partial check cannot judge calls that are younger than the longest fault.
PARTIAL_CHECK_DELAY = 60
COUNTED_COMMANDS = ("backup", "undelete")


@dataclasses.dataclass
class Report:
    violations: list[Violation] = dataclasses.field(default_factory=list)
    counts: Counter[tuple[str, str | None]] = dataclasses.field(default_factory=Counter)  # By operation and error.
    slowest_calls: dict[str, Call] = dataclasses.field(default_factory=dict)  # By operation.
    events: list[Call] = dataclasses.field(default_factory=list)  # What the checks across groups need.

    def update_slowest_calls(self, calls: list[Call]) -> None:
        for call in calls:
            slowest = self.slowest_calls.get(call.operation)
            if call.end < math.inf and (not slowest or call.end - call.start > slowest.end - slowest.start):
                self.slowest_calls[call.operation] = call

    def merge_report(self, other: "Report") -> None:
        self.violations += other.violations
        self.counts.update(other.counts)
        self.update_slowest_calls(list(other.slowest_calls.values()))
        self.events += other.events


def check_group(group: str, calls: list[Call], faults: list[Call], clock_error: float) -> list[Violation]:
    call_checker = CallChecker(faults, clock_error)
    violations = [
        *check_calls(calls, faults, clock_error),
        *check_content(calls, clock_error, call_checker.is_in_outage),
        *check_hsm.check_states(calls),
        *check_hsm.check_stale_reads(calls, clock_error),
        *locks.check_increments(calls, clock_error),
    ]
    # `firn rm -r` is no single step, so the model leaves out the calls that show its effect.
    if group.startswith("restores"):
        violations += check_hsm.check_restore_batch(calls)
        calls = [call for call in calls if call.operation != "readdir"]
    if group.startswith(administration.UNDELETE_PREFIX):
        violations += administration.check_undelete_batch(calls)
    if group.startswith(quota_limits.GROUP_PREFIX):
        violations += quota_limits.check_filled_quota(calls)
    removal_start = next((call.start for call in calls if check_hsm.is_group_removal(call)), math.inf)
    earlier_calls = [call for call in calls if call.start < removal_start]
    may_have_reached_mount = functools.partial(call_checker.may_have_reached_mount, calls)
    return violations + check_names(earlier_calls, clock_error, may_have_reached_mount)


def select_events(group: str, calls: list[Call]) -> list[Call]:
    if group in (EVENT_GROUP, "health"):
        return [call for call in calls if call.operation != "firn"]
    events = [call for call in calls if call.operation == "scan_end" or check_hsm.is_group_removal(call)]
    events += [call for call in calls if call.operation == "mkdir" and not call.error][:1]
    events += [call for verb in COUNTED_COMMANDS for call in administration.list_commands(calls, verb)]
    return events + (check_hsm.list_successful_commands(calls, "restore") if group.startswith("restores") else [])


def check_group_files(faults: list[Call], clock_error: float, end_time: float, item: tuple[str, list[Path]]) -> Report:
    group, calls = item[0], read_calls(item[1])
    if not calls or (group != EVENT_GROUP and any(call.end > end_time for call in calls)):
        return Report()
    last_end = max(call.start + RESTORE_TIME_LIMIT if call.end == math.inf else call.end for call in calls)
    faults = [f for f in faults if calls[0].start < get_release_refusal_end(f) and f.start - clock_error < last_end]
    counts = Counter((call.operation, call.error) for call in calls)
    report = Report(check_group(group, calls, faults, clock_error), counts, events=select_events(group, calls))
    report.update_slowest_calls(calls)
    return report


def check_history(directories: list[Path], clock_error: float = 0, is_partial: bool = False) -> Report:
    """`clock_error` is the largest difference, in seconds, between the clocks of two hosts.

    With `is_partial` the run is still in progress, and only the groups without recent calls are checked.
    """
    end_time = time.time() - PARTIAL_CHECK_DELAY if is_partial else math.inf
    files = list_group_files(directories)
    faults = list_fault_events(read_calls(files.get(EVENT_GROUP, [])))
    report = Report()
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        for part in pool.imap(functools.partial(check_group_files, faults, clock_error, end_time), files.items()):
            report.merge_report(part)
    events = report.events
    events.sort(key=lambda call: call.start)
    report.violations += [*check_hsm.check_counters(events), *check_hsm.check_removals(events)]
    report.violations += [*check_resources(events), *check_hsm.check_reports(events)]
    report.violations += check_hsm.check_reissued_inodes(events)
    if not is_partial:
        report.violations += check_hsm.check_completeness(events)
    return report


def summarize_report(report: Report) -> Iterator[str]:
    stalls = [event for event in report.events if event.operation == "stall"]
    yield f"{'call':<16}{'count':>9}{'slowest':>10}{'machine stall':>15}  errors"
    for operation in sorted(CHECKED_CALLS & report.slowest_calls.keys()):
        slowest = report.slowest_calls[operation]
        overlaps = (min(stall.end, slowest.end) - max(stall.start, slowest.start) for stall in stalls)
        counts = {error: count for (name, error), count in report.counts.items() if name == operation}
        errors = {error: count for error, count in counts.items() if error}
        durations = f"{slowest.end - slowest.start:>8.2f} s{max([0, *overlaps]):>13.2f} s"
        yield f"{operation:<16}{sum(counts.values()):>9}{durations}  {errors or ''}"
    yield f"{sum(count for (name, _), count in report.counts.items() if name in CHECKED_CALLS)} calls"
    faults = Counter("{kind} {target}".format(**call.arguments) for call in report.events if call.operation == "fault")
    yield f"{faults.total()} faults: {dict(sorted(faults.items()))}"
    for verb in COUNTED_COMMANDS:
        commands = administration.list_commands(report.events, verb)
        yield f"exit statuses of {verb}: {dict(Counter(call.result['status'] for call in commands if call.result))}"
    for event in report.events:
        if event.operation == "empty_status" and event.result:
            yield f"hsm: {event.result['hsm']}"
            yield f"{event.result['archive']['bytes_repacked']} bytes repacked since the archive nodes started"
    yield from summarize_resources(report.events)
