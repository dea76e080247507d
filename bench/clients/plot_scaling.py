#!/usr/bin/env python3
"""Draws throughput against metadata nodes.

Usage: bench/clients/plot_scaling.py < docs/images/scaling.csv > docs/images/scaling.svg
"""

import csv
import sys
from collections import defaultdict

WIDTH, HEIGHT = 720, 400
LEFT, RIGHT, TOP, BOTTOM = 70, 690, 20, 350
MAX_NODE_COUNT = 24
MAX_RATE = 500_000
RATE_STEP = 100_000
COLORS = ["#888888", "#0072b2", "#d55e00", "#009e73"]

Series = dict[str, list[tuple[int, int]]]


def get_x(node_count: int) -> float:
    return round(LEFT + (RIGHT - LEFT) * node_count / MAX_NODE_COUNT, 1)


def get_y(rate: int) -> float:
    return round(BOTTOM - (BOTTOM - TOP) * rate / MAX_RATE, 1)


def draw_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "black") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_axes(node_counts: list[int]) -> list[str]:
    elements = [draw_text((LEFT + RIGHT) / 2, BOTTOM + 40, "Metadata nodes")]
    for rate in range(0, MAX_RATE + 1, RATE_STEP):
        elements.append(f'<path d="M{LEFT} {get_y(rate)}H{RIGHT}" stroke="#dddddd"/>')
        elements.append(draw_text(LEFT - 8, get_y(rate) + 4, f"{rate:,}", "end"))
    return elements + [draw_text(get_x(count), BOTTOM + 20, str(count)) for count in node_counts]


def draw_series(series: Series) -> list[str]:
    elements = [draw_text(LEFT + 15, TOP + 20, "Highest operations per second", "start")]
    for index, (name, points) in enumerate(series.items()):
        color = COLORS[index]
        coordinates = " ".join(f"{get_x(count)},{get_y(rate)}" for count, rate in points)
        elements.append(f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="2"/>')
        elements += [f'<circle cx="{get_x(count)}" cy="{get_y(rate)}" r="3" fill="{color}"/>' for count, rate in points]
        elements.append(draw_text(LEFT + 15, TOP + 40 + 18 * index, name, "start", color))
    return elements


def main() -> None:
    series: Series = defaultdict(list)
    for row in csv.DictReader(sys.stdin):
        series[row["series"]].append((int(row["nodes"]), int(row["operations_per_second"])))
    node_counts = sorted({count for points in series.values() for count, _ in points})
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif"', end=" ")
    print(f'font-size="13"><rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>')
    print("\n".join(draw_axes(node_counts) + draw_series(series)))
    print("</svg>")


if __name__ == "__main__":
    main()
