"""A long run with restarts, in which memory, disk use and waits must stay level."""

import os
import threading
import time
from collections import defaultdict
from pathlib import Path
from statistics import median

from .faults import Faults
from .record import Events, now
from .sites import Fleet, Mood, Site

# The last third's median minute may be so many times that of the first third.
GROWTH_MAX = {"MiB": 1.15, "disk": 1.15, "files": 1.15, "p99": 1.5}


def measure(site: Site) -> None:
    if site.process:
        process = Path(f"/proc/{site.process.pid}")
        memory = int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 2**20
        disk = int(site.run("du", "-sk", site.folder).stdout.split()[0]) / 2**10
        use = {"MiB": memory, "disk": disk, "files": len(os.listdir(process / "fd"))}
        site.fleet.record.add("use", site=site.name, role=site.role, use=use)


def probe_machine(fleet: Fleet) -> None:
    """Other work on the machine moves the waits too, so its load and its syncs are reported beside them."""
    file = os.open(fleet.folder / "probe", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    while fleet.mood.value != Mood.OVER:
        start = now()
        os.pwrite(file, bytes(4096), 0)
        use = {"sync ms": 1000 * (now() - start), "load": os.getloadavg()[0]}
        fleet.record.add("use", role="machine", use=use)
        time.sleep(0.2)


def restarts(faults: Faults, minutes: float) -> None:
    """Sites with even numbers are never restarted, so that a leak has the whole run in which to show."""
    threading.Thread(target=probe_machine, args=[faults.fleet], daemon=True).start()
    while now() < minutes * 60:
        faults.wait(10)
        for site in faults.live():
            measure(site)
        faults.judge(faults.live(), 15)
        site = faults.rng.choice(faults.live()[1::2])
        how = faults.rng.choice(["kill", "kill", "wipe"])
        faults.note(how, site)
        getattr(site, how)()
        faults.wait(faults.rng.uniform(0, 3))
        site.start()


def by_the_minute(events: Events) -> dict[str, list[float]]:
    """Each minute's highest use at any site of a kind, and its p99s in ms at the sites that never restart."""
    samples: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for it in events["use"]:
        for name, amount in it["use"].items():
            samples[f"{it['role']} {name}"][it["end"] // 60].append(amount)
    for it in events["scan"] + events["update"] + events["reserve"]:
        if it["patient"] and it["slot"] % 2 == 0 and it["client"] != "commands":
            wait = 1000 * (it["end"] - it["start"])
            samples[f"{it['role']} {it['kind']} p99"][it["start"] // 60].append(wait)
    minutes = range(int(events["use"][-1]["end"] // 60))
    ordered = {name: [sorted(row[minute]) or [0] for minute in minutes] for name, row in samples.items()}
    return {name: [it[len(it) * 99 // 100] for it in rows] for name, rows in sorted(ordered.items())}


def growth(events: Events, table: Path) -> tuple[list[str], list[str]]:
    """Writes every minute to `table`. Returns what has grown, and a line for each figure."""
    columns, grown = by_the_minute(events), []
    rows = [columns.keys(), *([f"{it:.1f}" for it in row] for row in zip(*columns.values(), strict=True))]
    table.write_text("".join(",".join(row) + "\n" for row in rows))
    lines = [f"The median minute of each third, and the worst. Disks are in MiB. All minutes are in {table}."]
    for name, column in columns.items():
        size = len(column) // 3
        thirds = [median(column[:size]), median(column[size:-size]), median(column[-size:])]
        lines.append(f"{name:>22}" + "".join(f"{it:9.1f}" for it in [*thirds, max(column)]))
        if (most := GROWTH_MAX.get(name.split()[-1])) and thirds[2] > thirds[0] * most + 1:
            grown.append(name)
    return grown, lines
