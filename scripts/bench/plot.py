#!/usr/bin/env python3
"""Plot latency, messages, bytes and CPU against the size of the cluster.

Each report is a file from `stillframe bench --json` or `stillframe check --json`.
Needs matplotlib.
"""

import argparse
import json
import math
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Report = dict[str, Any]

# For each panel, its lines and where a report holds their figures.
PANELS = {
    "Wait, ms": {
        "scan p50": "scan.p50_ms",
        "scan p99": "scan.p99_ms",
        "acknowledgment p50": "acknowledgment.p50_ms",
        "acknowledgment p99": "acknowledgment.p99_ms",
    },
    "Peer messages an operation": {"mean": "usage.messages_an_operation"},
    "A node's link, Mbit/s": {
        "sent, median node": "usage.sent_mbit_s.median",
        "sent, busiest node": "usage.sent_mbit_s.busiest",
        "received, busiest node": "usage.received_mbit_s.busiest",
    },
    "A node's CPU, cores": {
        "median node": "usage.cpu_cores.median",
        "busiest node": "usage.cpu_cores.busiest",
    },
}


def figure_at(report: Report, path: str) -> float:
    """Return NaN, which leaves a gap, for a figure that is missing or infinite."""
    found: Any = report
    for key in path.split("."):
        found = found[key]
        if found is None:
            return math.nan
    return float(found)


def draw(axes: Axes, title: str, reports: list[Report]) -> None:
    sizes = [report["nodes"] for report in reports]
    for label, path in PANELS[title].items():
        axes.plot(sizes, [figure_at(r, path) for r in reports], marker="o", label=label)
    axes.set(title=title, xlabel="nodes", xscale="log")
    axes.set_xticks(sizes, [str(size) for size in sizes])
    axes.minorticks_off()
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", type=Path, metavar="REPORT")
    parser.add_argument("--out", required=True, type=Path, help="an .svg or .png file")
    args = parser.parse_args()

    reports: list[Report] = []
    for path in args.reports:
        try:
            report = json.loads(path.read_bytes())
            passed = report["check"]["passed"]
        except (OSError, ValueError, KeyError, TypeError) as error:
            parser.error(f"{path} is not a report: {error}")
        if not passed:
            parser.error(f"{path} is of a run whose history failed its check")
        reports.append(report)
    reports.sort(key=lambda report: report["nodes"])

    figure = Figure(figsize=(10, 7), layout="constrained")
    for place, title in enumerate(PANELS, start=1):
        draw(figure.add_subplot(2, 2, place), title, reports)
    figure.savefig(args.out)


if __name__ == "__main__":
    main()
