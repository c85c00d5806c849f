#!/usr/bin/env python3
"""Plot the mixed fleet's p99s by class of link, for builds that ran in turn.

    plot_links.py OUT.svg LABEL=REPORT,REPORT... ...

Each report is a file that `judge` wrote. A bar is the middle run, and a dot is each run.
Needs matplotlib.
"""

import json
import sys
from pathlib import Path
from statistics import median_high

from matplotlib import rcParams
from matplotlib.figure import Figure

LINKS = "fibre", "cellular", "thin"
TIMEOUT_MS = 5000.0


def p99(path: str, link: str, operation: str) -> float:
    """A p99 that failed is drawn at the timeout."""
    report = json.loads(Path(path).read_bytes())
    if not report["check"]["passed"]:
        sys.exit(f"{path} is of a run whose history failed its check")
    group = report if link == "fibre" else report["groups"][link]
    return float(group[operation]["p99_ms"] or TIMEOUT_MS)


def main(out: str, *builds: str) -> None:
    rcParams["svg.fonttype"] = "none"
    figure, width = Figure(figsize=(8, 3.2), layout="constrained"), 0.9 / len(builds)
    panels = figure.subplots(1, 2, sharey=True)
    for axes, operation in zip(panels, ("scan", "acknowledgment"), strict=True):
        for place, build in enumerate(builds):
            label, paths = build.split("=")
            xs = [x + (place - (len(builds) - 1) / 2) * width for x in range(3)]
            runs = [[p99(it, x, operation) for it in paths.split(",")] for x in LINKS]
            heights = [median_high(it) for it in runs]
            axes.bar(xs, heights, width * 0.9, label=label)
            for x, each, height in zip(xs, runs, heights, strict=True):
                axes.plot([x] * len(each), each, "k.", markersize=3)
                text = "fails" if height == TIMEOUT_MS else f"{height:,.0f}"
                axes.text(x, max(each) * 1.1, text, ha="center", fontsize=8)
        axes.set(title=f"{operation.capitalize()} p99, ms", yscale="log")
        axes.set_xticks(range(3), LINKS)
        axes.set_yticks([10, 100, 1000], ["10", "100", "1,000"])
        axes.set_ylim(10, TIMEOUT_MS * 2)
    handles = panels[0].get_legend_handles_labels()
    figure.legend(*handles, loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(out)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
