"""Checks a whole history, and summarizes it."""

import math
import multiprocessing
from collections import Counter, defaultdict

from audit import check_hsm
from audit.check_calls import DATA_CHANGES, NAMESPACE_CALLS, check_calls
from audit.check_content import READS, check_content
from audit.check_names import check_names
from audit.history import Call, Violation

PROCESS_COUNT = 4


def check_group(group: str, calls: list[Call], faults: list[Call], clock_error: float) -> list[Violation]:
    violations = [
        *check_calls(calls, faults, clock_error),
        *check_content(calls, clock_error),
        *check_hsm.check_states(calls),
        *check_hsm.check_stale_reads(calls, clock_error),
    ]
    if group.startswith("restores"):
        violations += check_hsm.check_restore_batch(calls)
        # `firn rm -r` is no single step, so the model leaves out the listings that show its effect.
        calls = [call for call in calls if call.operation != "readdir"]
    return violations + check_names(calls, clock_error)


def check_history(calls: list[Call], clock_error: float = 0) -> list[Violation]:
    """`clock_error` is the largest difference, in seconds, between the clocks of two hosts."""
    faults = [call for call in calls if call.operation == "fault"]
    groups: dict[str, list[Call]] = defaultdict(list)
    for call in calls:
        groups[call.group].append(call)
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        results = pool.starmap(check_group, [(*group, faults, clock_error) for group in groups.items()], chunksize=1)
    violations = [violation for result in results for violation in result]
    return [*violations, *check_hsm.check_counters(calls), *check_hsm.check_final_state(calls)]


def summarize_history(calls: list[Call]) -> list[str]:
    stalls = [call for call in calls if call.operation == "stall"]
    lines = [f"{'call':<16}{'count':>8}{'slowest':>10}{'machine stall':>15}  errors"]
    for operation in sorted(NAMESPACE_CALLS | DATA_CHANGES | READS | {"firn"}):
        matching = [call for call in calls if call.operation == operation and call.end < math.inf]
        if not matching:
            continue
        slowest = max(matching, key=lambda call: call.end - call.start)
        overlaps = (min(stall.end, slowest.end) - max(stall.start, slowest.start) for stall in stalls)
        errors = dict(Counter(call.error for call in matching if call.error))
        durations = f"{slowest.end - slowest.start:>8.2f} s{max([0, *overlaps]):>13.2f} s"
        lines.append(f"{operation:<16}{len(matching):>8}{durations}  {errors or ''}")
    faults = Counter(f"{c.arguments['kind']} {c.arguments['target']}" for c in calls if c.operation == "fault")
    lines.append(f"{faults.total()} faults: {dict(sorted(faults.items()))}")
    for report in [call for call in calls if call.operation == "empty_status" and call.result]:
        lines.append(f"hsm: {report.result['hsm']}")
    return lines + summarize_samples([call for call in calls if call.operation == "sample"])


def summarize_samples(samples: list[Call]) -> list[str]:
    """Shows the maximum of each resource in each quarter of the run, so that growth stands out."""
    series: dict[str, list[int]] = defaultdict(list)
    for sample in samples:
        for process, values in sample.arguments.items():
            for resource, value in values.items():
                series[f"{process} {resource}"].append(value)

    def list_maxima(values: list[int]) -> list[int]:
        size = math.ceil(len(values) / 4)
        return [max(values[start : start + size]) for start in range(0, len(values), size)]

    return [f"{name}: {list_maxima(values)}" for name, values in sorted(series.items())]
