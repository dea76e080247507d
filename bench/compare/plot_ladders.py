"""Plots latency against load from the lines that ladder.py prints. Needs matplotlib."""

import argparse
import collections
import re
import statistics
from pathlib import Path

from matplotlib import pyplot

P99_LIMIT_MS = 10
STEP_PATTERN = re.compile(r"(?P<rate>\d+)d?e?=(?P<p50>[\d.]+)/(?P<p99>[\d.]+)/[\d.]+")
# The first word of a line, and the label, color and line style of its series. Other lines are ignored.
SERIES = {
    "firn": ("Firn, restore running", "#0072b2", "-"),
    "firn-no-restore": ("Firn, no restore", "#56b4e9", "--"),
    "baseline": ("Firn baseline, restore running", "#666666", "-"),
    "moosefs": ("MooseFS default, no restore", "#d55e00", "--"),
    "moosefs-durable": ("MooseFS durable, no restore", "#e69f00", "--"),
    "cephfs": ("CephFS default, no restore", "#009e73", "--"),
}


def collect_latencies(lines: list[str], name: str, percentile: str) -> dict[int, list[float]]:
    """Returns the latency in milliseconds of each run of the system `name`, by offered rate."""
    latencies_by_rate = collections.defaultdict(list)
    for fields in map(str.split, lines):
        if fields[:1] == [name]:
            for step in filter(None, map(STEP_PATTERN.fullmatch, fields)):
                latencies_by_rate[int(step["rate"])].append(float(step[percentile]))
    return dict(sorted(latencies_by_rate.items()))


def draw_plot(lines: list[str], output_path: Path) -> None:
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "firn"})
    figure, all_axes = pyplot.subplots(1, 2, figsize=(11, 5), sharey=True, layout="constrained")
    for axes, percentile in zip(all_axes, ("p99", "p50"), strict=True):
        for name, (label, color, line_style) in SERIES.items():
            if latencies := collect_latencies(lines, name, percentile):
                rates = [rate / 1000 for rate in latencies]
                medians = [statistics.median(runs) for runs in latencies.values()]
                minima = [min(runs) for runs in latencies.values()]
                maxima = [max(runs) for runs in latencies.values()]
                axes.plot(rates, medians, line_style, marker=".", color=color, label=label)
                axes.fill_between(rates, minima, maxima, color=color, alpha=0.15, linewidth=0)
        axes.set(title=f"{percentile}: median and range of the runs", xlabel="Offered load (1,000 operations/s)")
        axes.set(yscale="log", xlim=(0, None))
        axes.yaxis.set_major_formatter("{x:g}")
        axes.grid(alpha=0.3)
    all_axes[0].axhline(P99_LIMIT_MS, color="black", linewidth=1, linestyle=":")
    all_axes[0].set_ylabel("Latency of all operations (ms)")
    figure.legend(*all_axes[0].get_legend_handles_labels(), loc="lower center", ncols=3, frameon=False)
    figure.get_layout_engine().set(rect=(0, 0.11, 1, 0.89))
    figure.savefig(output_path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", type=Path, help="lines from ladder.py")
    parser.add_argument("output", type=Path, help="the SVG file")
    options = parser.parse_args()
    draw_plot(options.input.read_text().splitlines(), options.output)


if __name__ == "__main__":
    main()
