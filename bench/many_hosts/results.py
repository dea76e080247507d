"""Reads the output directories of all hosts."""

import bisect
import collections
import contextlib
import gzip
import json
import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from processes import ROLES

BUCKET_RATIO = 1.02  # Of the histograms of `campaign`.


class HostResults:
    def __init__(self, directory: Path) -> None:
        self.name = directory.name
        self.documents = {path.stem: json.loads(path.read_text() or "{}") for path in directory.glob("*.json")}
        processes = {path.name: json.loads(path.read_text()) for path in directory.glob("processes/*")}
        self.role = "+".join(role for role in ("mount", *ROLES) if any(name.startswith(role) for name in processes))
        mounts = [process for name, process in processes.items() if name.startswith("mount")]
        self.mount_count = len(mounts)
        self.sampled_mount_count = sum(1 for mount in mounts if mount["metrics_address"])
        self._recordings = [read_samples(path) for path in sorted(directory.glob("samples-*.jsonl.gz"))]

    def compute_increases(self, start_time: float, end_time: float) -> dict[str, float]:
        """Returns how much each counter grew. Empty if no recording covers the interval."""
        for samples in self._recordings:
            if samples and samples[0]["time"] <= start_time < end_time <= samples[-1]["time"]:
                first, last = interpolate_samples(samples, start_time), interpolate_samples(samples, end_time)
                return {name: value - first.get(name, 0) for name, value in last.items()}
        return {}


def read_samples(path: Path) -> list[dict[str, float]]:
    samples = []
    with contextlib.suppress(EOFError, ValueError), gzip.open(path, "rt") as file:  # Its writer was killed.
        for line in file:
            samples.append(json.loads(line))
    return samples


def interpolate_samples(samples: list[dict[str, float]], time: float) -> dict[str, float]:
    index = max(1, bisect.bisect_left(samples, time, key=lambda sample: sample["time"]))
    before, after = samples[index - 1], samples[index]
    weight = (time - before["time"]) / (after["time"] - before["time"])
    return {name: before.get(name, 0) * (1 - weight) + value * weight for name, value in after.items()}


@dataclass
class Phase:
    """One phase on all hosts that took part. Only a step of the load has `steps`."""

    name: str
    start_time: float = math.inf
    mount_count: int = 0
    end_times: dict[HostResults, float] = field(default_factory=dict)
    steps: dict[HostResults, Any] = field(default_factory=dict)
    errors: list[str] = field(default_factory=list)

    def get_end_time(self, host_share: float) -> float:
        """Returns when `host_share` of the hosts had finished."""
        return sorted(self.end_times.values())[math.ceil(host_share * len(self.end_times)) - 1]


def merge_phases(hosts: list[HostResults]) -> list[Phase]:
    phases: dict[tuple[str, int], Phase] = {}
    for host in hosts:
        for document_name, document in host.documents.items():
            steps = iter(document.get("steps", ()))
            for index, record in enumerate(document.get("phases", ())):
                phase = phases.setdefault((document_name, index), Phase(record["name"]))
                phase.start_time = min(phase.start_time, record["start_time"])
                phase.end_times[host] = record["end_time"]
                phase.mount_count += record.get("mount_count", host.mount_count)
                phase.errors += record.get("errors", [])
                if record["name"] == "load" and (step := next(steps, None)):
                    phase.steps[host] = step
                    phase.name = f"load at {step['offered_rate']:,.0f}/s"
    return sorted(phases.values(), key=lambda phase: phase.start_time)


@dataclass
class Latencies:
    """The sum of several hosts' histograms, in milliseconds."""

    summaries: list[Any]

    def __post_init__(self) -> None:
        self.bucket_counts = sum(
            (collections.Counter(dict(summary["bucket_counts"])) for summary in self.summaries),
            collections.Counter[int](),
        )
        self.count = self.bucket_counts.total()
        self.maximum: float = max(summary["max_ms"] for summary in self.summaries)

    def get_quantile(self, quantile: float) -> float:
        remaining_count = quantile * self.count
        for bucket, count in sorted(self.bucket_counts.items()):
            remaining_count -= count
            if remaining_count <= 0:
                return float(min(BUCKET_RATIO**bucket, self.maximum))
        return 0

    def get_mean(self) -> float:
        total = sum(BUCKET_RATIO ** (bucket - 0.5) * count for bucket, count in self.bucket_counts.items())
        return float(total / max(self.count, 1))
