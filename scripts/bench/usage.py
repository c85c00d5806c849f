#!/usr/bin/env python3
"""Says what the machines of one run of `turns` were busy with, by class of link.

    usage.py LAYOUT FOLDER...

Each FOLDER is one host's unpacked logs, and its name ends in the host's index.
"""

import re
import sys
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path


def at(values: Sequence[float], share: float) -> float:
    return (
        sorted(values)[min(int(len(values) * share), len(values) - 1)]
        if values
        else float("nan")
    )


def link_of(layout: str, folder: Path) -> str:
    return (
        Path(layout)
        .read_text()
        .split()[int(folder.name.rsplit("-", 1)[1])]
        .split(",")[1]
    )


def counters(path: Path) -> dict[str, float]:
    """Processor times are in seconds."""
    text, counts = path.read_text(), defaultdict[str, float](float)
    nodes = set(re.findall(r"\.pid:(\d+)", text))
    names = dict(re.findall(r"task/(\d+)/comm:(.*)", text))
    ticks = [int(it) / 100 for it in re.findall(r"stat:cpu +(.*)", text)[0].split()[:8]]
    counts["seconds"] = float(re.findall(r"uptime:(\S+)", text)[0])
    counts["cores: idle"], counts["cores: stolen"] = ticks[3] + ticks[4], ticks[7]
    counts["cores: all else"] = sum(ticks) - counts["cores: idle"] - ticks[7]
    for pid, thread, ran in re.findall(r"/(\d+)/task/(\d+)/schedstat:(\d+)", text):
        counts[f"cores: {names[thread] if pid in nodes else 'the load'}"] += (
            int(ran) / 1e9
        )
        counts["cores: all else"] -= int(ran) / 1e9
    counts["disk, MB"] = (
        sum(int(it) for it in re.findall(r"io:write_bytes: (\d+)", text)) / 1e6
    )
    for name, numbers in re.findall(r"net/dev: *(\w+): *(\d.*)", text):
        for what, column, scale in (
            ("Mbit in", 0, 8e-6),
            ("Mbit out", 8, 8e-6),
            ("packets in", 1, 1),
        ):
            counts[f"{name}: {what}"] = int(numbers.split()[column]) * scale
    for protocol, name in ("Tcp", "RetransSegs"), ("Udp", "RcvbufErrors"):
        heads, numbers = (
            it.split() for it in re.findall(f"snmp:{protocol}: (.*)", text)
        )
        counts[name] = int(numbers[heads.index(name)])
    return counts


def rates(folder: Path) -> dict[str, float]:
    before, after = counters(folder / "usage-before"), counters(folder / "usage-after")
    seconds = after.pop("seconds") - before["seconds"]
    return {name: (count - before[name]) / seconds for name, count in after.items()}


def main(layout: str, *folders: str) -> None:
    machines = defaultdict[str, list[dict[str, float]]](list)
    for folder in map(Path, folders):
        machines[link_of(layout, folder)].append(rates(folder))
    print(
        f"| A second: median, 90% and most | {' | '.join(sorted(machines))} |\n|---|{'---|' * len(machines)}"
    )
    for name in sorted(
        Counter(name for each in machines.values() for it in each for name in it)
    ):
        columns = [
            [it.get(name, 0) for it in machines[link]] for link in sorted(machines)
        ]
        if max(map(max, columns)) >= 0.02:
            cells = (
                ", ".join(f"{round(at(it, share), 2):.4g}" for share in (0.5, 0.9, 1))
                for it in columns
            )
            print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
