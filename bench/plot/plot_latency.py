"""Draws the main job's p99 latency against the offered rate, from main_job_latency.csv into the manual's SVG."""

import csv
import math
import statistics
from dataclasses import dataclass
from pathlib import Path

DATA_PATH = Path(__file__).with_name("main_job_latency.csv")
OUTPUT_PATH = Path(__file__).parents[2] / "docs" / "main-job-latency.svg"

COLORS = {"Firn 0.4.0": "#0072b2", "Firn 0.3.0": "#777777", "MooseFS": "#d55e00"}
MOUNT_COUNTS = (4, 32)
RATE_TICKS = range(0, 30001, 5000)
LATENCY_TICKS_MS = (1, 10, 100, 1000, 10000)
P99_LIMIT_MS = 10

# In pixels. The origin of a panel is its upper left corner.
PANEL_WIDTH, PANEL_HEIGHT = 370, 280
LEFT_MARGIN, TOP_MARGIN, BOTTOM_MARGIN, PANEL_GAP = 80, 35, 85, 70
WIDTH = LEFT_MARGIN + len(MOUNT_COUNTS) * (PANEL_WIDTH + PANEL_GAP) - PANEL_GAP // 2
HEIGHT = TOP_MARGIN + PANEL_HEIGHT + BOTTOM_MARGIN


@dataclass(frozen=True)
class Step:
    system: str
    mount_count: int
    rate: int
    p99_ms: float
    is_disturbed: bool


def read_steps() -> list[Step]:
    with DATA_PATH.open(newline="") as file:
        return [
            Step(
                row["system"],
                int(row["mount_count"]),
                int(row["rate"]),
                float(row["p99_ms"]),
                row["is_disturbed"] == "1",
            )
            for row in csv.DictReader(file)
        ]


def compute_x(rate: float) -> float:
    return round(PANEL_WIDTH * rate / RATE_TICKS[-1], 1)


def compute_y(latency_ms: float) -> float:
    lowest_ms, highest_ms = LATENCY_TICKS_MS[0], LATENCY_TICKS_MS[-1]
    if not lowest_ms <= latency_ms <= highest_ms:
        raise ValueError(f"a p99 of {latency_ms} ms is outside LATENCY_TICKS_MS")
    return round(PANEL_HEIGHT * (1 - math.log(latency_ms / lowest_ms, highest_ms / lowest_ms)), 1)


def draw_text(x: float, y: float, text: str, attributes: str = 'text-anchor="middle"') -> str:
    return f'<text x="{x}" y="{y}" {attributes}>{text}</text>'


def draw_axes(title: str) -> list[str]:
    elements = [
        draw_text(PANEL_WIDTH / 2, -14, title, 'text-anchor="middle" font-weight="bold"'),
        draw_text(PANEL_WIDTH / 2, PANEL_HEIGHT + 40, "Offered operations per second"),
    ]
    for rate in RATE_TICKS:
        elements.append(f'<path d="M{compute_x(rate)} 0V{PANEL_HEIGHT}" stroke="#e4e4e4"/>')
        elements.append(draw_text(compute_x(rate), PANEL_HEIGHT + 18, f"{rate:,}"))
    for latency_ms in LATENCY_TICKS_MS:
        style = 'stroke="black" stroke-dasharray="5 4"' if latency_ms == P99_LIMIT_MS else 'stroke="#e4e4e4"'
        elements.append(f'<path d="M0 {compute_y(latency_ms)}H{PANEL_WIDTH}" {style}/>')
        elements.append(draw_text(-7, compute_y(latency_ms) + 4, f"{latency_ms:,}", 'text-anchor="end"'))
    return elements


def draw_series(steps: list[Step], color: str) -> list[str]:
    """Draws a dot for each step, and a line through the median of the undisturbed steps at each rate."""
    undisturbed = [step for step in steps if not step.is_disturbed]
    rates = sorted({step.rate for step in undisturbed})
    medians = [statistics.median(step.p99_ms for step in undisturbed if step.rate == rate) for rate in rates]
    points = " ".join(f"{compute_x(rate)},{compute_y(median)}" for rate, median in zip(rates, medians, strict=True))
    elements = [f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="2"/>']
    for step in steps:
        style = f'stroke="{color}" fill="{"white" if step.is_disturbed else color}"'
        elements.append(f'<circle cx="{compute_x(step.rate)}" cy="{compute_y(step.p99_ms)}" r="3" {style}/>')
    return elements


def draw_legend() -> list[str]:
    y = HEIGHT - 14
    elements = [
        draw_text(WIDTH - 20, y, "Dots: runs, hollow if disturbed. Lines: medians of the others.", 'text-anchor="end"')
    ]
    for index, (system, color) in enumerate(COLORS.items()):
        x = LEFT_MARGIN + 130 * index
        elements.append(f'<path d="M{x} {y - 4}h22" stroke="{color}" stroke-width="3"/>')
        elements.append(draw_text(x + 28, y, system, 'text-anchor="start"'))
    return elements


def draw_plot(steps: list[Step]) -> list[str]:
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" font-family="sans-serif"'
        ' font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>',
        draw_text(
            -TOP_MARGIN - PANEL_HEIGHT / 2, 20, "p99 latency, ms", 'text-anchor="middle" transform="rotate(-90)"'
        ),
    ]
    for index, mount_count in enumerate(MOUNT_COUNTS):
        elements.append(f'<g transform="translate({LEFT_MARGIN + index * (PANEL_WIDTH + PANEL_GAP)} {TOP_MARGIN})">')
        elements += draw_axes(f"{mount_count} mounts")
        for system, color in COLORS.items():
            series = [step for step in steps if (step.system, step.mount_count) == (system, mount_count)]
            elements += draw_series(series, color)
        elements.append("</g>")
    return [*elements, *draw_legend(), "</svg>"]


if __name__ == "__main__":
    OUTPUT_PATH.write_text("\n".join(draw_plot(read_steps())) + "\n")
