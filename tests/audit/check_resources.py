"""Memory, descriptors, leases and disk use must stay flat under a steady load.

A restart hides a leak of memory, and a wipe one of disk space. So the check covers the `steady_period` of the history,
in which one process of each role is never restarted. The first quarter of the period fills the caches. The median of
the last quarter is compared with that of the second.
"""

import statistics
from collections import defaultdict
from collections.abc import Iterator

from audit.history import Call, Violation

# The allowed growth of each resource: a fraction of the earlier median, plus a constant.
GROWTH_LIMITS = {
    "resident_MiB": (0.1, 16),
    "descriptors": (0.1, 16),
    "threads": (0.1, 4),
    "disk_MiB": (0.2, 32),
    "granted": (0.25, 200),
    "open_handles": (0.25, 32),
    "sessions": (0.25, 16),
    "files": (0.1, 200),
    "directories": (0.1, 50),
    "orphans": (0.25, 200),
    "temporary_files": (0.25, 200),
    "pending_purges": (0.25, 200),
}


def list_samples(events: list[Call], period: Call) -> list[Call]:
    return [
        event
        for event in events
        if event.operation == "sample" and period.start <= event.start and event.end < period.end
    ]


def compute_medians(events: list[Call], period: Call) -> dict[tuple[str, str], list[float | None]]:
    """Returns the median in each quarter of `period`, by process name and resource."""
    series: dict[tuple[str, str], list[list[int]]] = defaultdict(lambda: [[], [], [], []])
    for sample in list_samples(events, period):
        quarter = int(4 * (sample.start - period.start) / (period.end - period.start))
        for name, values in sample.arguments.items():
            for resource in values.keys() & GROWTH_LIMITS.keys():
                series[name, resource][quarter].append(values[resource])
    return {
        key: [statistics.median_high(values) if values else None for values in series[key]] for key in sorted(series)
    }


def list_periods(events: list[Call]) -> list[Call]:
    return [event for event in events if event.operation == "steady_period"]


def check_resources(events: list[Call]) -> Iterator[Violation]:
    for period in list_periods(events):
        samples = list_samples(events, period)
        for name in period.arguments["names"]:
            if len(pids := {sample.arguments.get(name, {}).get("pid") for sample in samples}) != 1 or None in pids:
                yield Violation("unchecked", f"{name} did not run throughout the steady period: pids {pids}")
        for (name, resource), medians in compute_medians(events, period).items():
            fraction, constant = GROWTH_LIMITS[resource]
            if medians[1] is None or medians[3] is None:
                yield Violation("unchecked", f"{name} lacks samples of {resource}: {medians}")
            elif medians[3] > medians[1] * (1 + fraction) + constant:
                yield Violation("G3", f"{resource} of {name} grew by over {fraction:.0%} + {constant}: {medians}")


def summarize_resources(events: list[Call]) -> Iterator[str]:
    for period in list_periods(events):
        duration = period.end - period.start
        names = ", ".join(period.arguments["names"])
        yield f"medians in the quarters of {duration:.0f} s without a restart of {names}:"
        for (name, resource), medians in compute_medians(events, period).items():
            yield f"  {name} {resource}: {medians}"
