#!/usr/bin/env python3
"""Says where the time of rounds, scans and updates went in one run of `turns`, in milliseconds.

    phases.py LAYOUT FOLDER...

The folders are as for usage.py. The run needs a build with the trace: see docs/dev/benchmarking.md.
"""

import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple

from usage import at, link_of, rates

WARM_UP = 8000  # That of `turns`.
STAGES = "entry", "cut", "values", "vouch", "seal", "vote", "draft", "view"
STEPS = {
    "the cutter stops waiting": ("ripe", 0),
    "the cut leaves": ("offer", 0),
    "a quorum has vouched": ("quorum", 0),
    "the seal is made": ("sum", 0),
    "a quorum has voted": ("quorum", 1),
    "the certificate is made": ("sum", 1),
}
Row = list[str | float]
SPENT = "computing", "sending", "queued for a core", "on disk", "waiting"


class Event(NamedTuple):
    name: str
    time: float
    spent: list[float]
    numbers: list[int]


class Call(NamedTuple):
    """A scan or an update. `spent` is its time inside the node, and `gateway` the voter that polled for it."""

    site: "Site"
    phases: dict[str, float]
    spent: list[float]
    gateway: int | None = None

    def took(self) -> float:
        return sum(self.phases.values())


def spent(a: Event, b: Event) -> list[float]:
    """In the order of SPENT. Threads overlap, so each part gets only what those before it leave."""
    ran, queued, sending, disk = (y - x for x, y in zip(a.spent, b.spent, strict=True))
    left, parts = b.time - a.time, []
    for part in ran - sending, sending, queued, disk * (b.name in ("vouch", "vote")):
        parts.append(min(max(part, 0), left))
        left -= parts[-1]
    return [*parts, left]


class Site:
    def __init__(
        self, log: Path, link: str, steal: float, samples: list[list[str]]
    ) -> None:
        self.id, self.host, self.link, self.steal = (
            int(log.stem[5:]),
            log.parent,
            link,
            steal,
        )
        self.events = defaultdict[str, list[Event]](list)
        self.rounds: dict[int, dict[str, Event]] = {}
        self.heard: dict[int, dict[int, float]] = {}
        stages, heard, entries = (
            dict[str, Event](),
            dict[int, float](),
            dict[int, Event](),
        )
        for line in log.read_text().splitlines(keepends=True):
            if line[0] != "@" or line[-1] != "\n":
                continue
            name, *words = line[1:].split()
            times = [int(it) / 1000 for it in words[:5]]
            event = Event(name, times[0], times[1:], [int(it) for it in words[5:]])
            self.events[name].append(event)
            if name == "entry":
                entries[event.numbers[0]] = event
            elif name == "heard":
                heard.setdefault(event.numbers[0], event.time)
            if name in ("round", "fed"):
                stages.setdefault("view", event)
                if signed := entries.pop(event.numbers[1], None):
                    stages["signed"] = signed
                self.rounds[event.numbers[0]], self.heard[event.numbers[0]] = (
                    stages,
                    heard,
                )
                stages, heard = {}, {}
            elif name in (*STAGES, "sign") and any(event.spent):
                stages.setdefault("entry" if name == "sign" else name, event)
        self.role = (
            "follower"
            if len(self.events["fed"]) > len(self.events["round"])
            else "voter"
        )
        self.samples = [
            (it[0][1:], int(it[1]) / 1000, int(it[3]) / 1000, int(it[4]) / 1000)
            for it in samples
        ]
        self.acks = sorted(
            due + wait for name, due, _, wait in self.samples if name == "Update"
        )

    def legs(self, number: int) -> dict[str, list[float]]:
        """What it spent on the way to each stage of a round, if it had the round before."""
        if not {number - 1, number} <= self.rounds.keys():
            return {}
        ends = sorted(
            (it for it in self.rounds[number].items() if it[0] in STAGES),
            key=lambda it: it[1].time,
        )
        path = [("", self.rounds[number - 1]["view"]), *ends]
        return {name: spent(a, b) for (_, a), (name, b) in pairwise(path)}

    def scans(self, since: float) -> Iterator[Call]:
        answers = {it.numbers[0]: it for it in self.events["scanned"]}
        asks = [it for it in self.events["asked"] if it.numbers[0] in answers]
        times = [it.time for it in asks]
        for name, due, lag, wait in self.samples:
            place = bisect_left(times, due + lag - 0.1)
            if name != "Scan" or due < since or wait > 5000 or place == len(asks):
                continue
            asked, done = asks[place], answers[asks[place].numbers[0]]
            inside, gateway = done.time - asked.time, None
            poll, view = (it / 1000 for it in done.numbers[1:] or (inside * 1000, 0))
            # A follower's scan needs the first poll that began after it.
            for it in self.events["polled"]:
                if (
                    asked.time - 0.3 < it.time - it.numbers[0] / 1000
                    and it.time <= done.time
                ):
                    poll, view, gateway = (
                        it.numbers[0] / 1000,
                        done.time - it.time,
                        it.numbers[1],
                    )
                    break
            phases = {
                "the load is late": lag,
                "queued": done.time - poll - view - due - lag,
                "poll": poll,
            }
            yield Call(
                self,
                phases | {"view": view, "answer": due + wait - done.time},
                spent(asked, done),
                gateway,
            )

    def updates(self, since: float) -> Iterator[Call]:
        rounds = [it for it in self.rounds.values() if "signed" in it]
        signed = [it["signed"].time for it in rounds]
        for name, due, lag, wait in self.samples:
            place = bisect_left(signed, due + lag)
            later = (
                it
                for it in reversed(rounds[place : place + 3])
                if it["view"].time <= due + wait
            )
            if (
                name == "Update"
                and due >= since
                and wait <= 5000
                and (it := next(later, None))
            ):
                a, b = it["signed"].time, it["view"].time
                yield Call(
                    self,
                    {
                        "until signed": a - due,
                        "in the round": b - a,
                        "answer": due + wait - b,
                    },
                    [],
                )


def table(
    title: str, heads: Iterable[str], rows: Iterable[Iterable[str | float]]
) -> None:
    print(
        f"\n| {title} | {' | '.join(heads := list(heads))} |\n|---|{'---|' * len(heads)}"
    )
    for row in rows:
        print(
            "|",
            " | ".join(it if isinstance(it, str) else f"{it:.1f}" for it in row),
            "|",
        )


def means(rows: Iterable[Iterable[float]]) -> list[float]:
    return [fmean(it) for it in zip(*rows, strict=True)]


def show_rounds(sites: list[Site], since: float, stolen: set[Path]) -> None:
    first: dict[tuple[str, int, int], tuple[float, int]] = {}
    for site in sites:
        for it in (
            it
            for name in ("ripe", "offer", "quorum", "sum")
            for it in site.events[name]
        ):
            key = (
                it.name,
                it.numbers[0],
                it.numbers[1] if it.name in ("quorum", "sum") else 0,
            )
            first[key] = min(first.get(key, (it.time, site.id)), (it.time, site.id))
    until = max(due for site in sites for _, due, _, _ in site.samples)
    ends = {
        key[1]: it[0]
        for key, it in first.items()
        if key[::2] == ("sum", 1) and since < it[0] < until
    }
    numbers = [it for it in ends if it - 1 in ends and ("offer", it, 0) in first]
    rows: list[Row] = []
    for title, (name, is_ballot) in STEPS.items():
        times = [
            first[name, it, is_ballot][0] - ends[it - 1]
            for it in numbers
            if (name, it, is_ballot) in first
        ]
        rows.append([title, *(at(times, it) for it in (0.5, 0.9, 1))])
    table(
        f"From the last certificate, in {len(numbers)} rounds",
        ["Median", "90%", "Longest"],
        rows,
    )

    by_id, waves, stragglers = {it.id: it for it in sites}, [], []
    for number in numbers:
        cutter = by_id[first["offer", number, 0][1]]
        ripe = next(it for it in cutter.events["ripe"] if it.numbers[0] == number)
        heard = sorted(
            (t, slot)
            for slot, t in cutter.heard.get(number, {}).items()
            if t <= ripe.time
        )
        if heard and (signed := cutter.rounds[number].get("entry")):
            waves.append([*spent(signed, ripe), ripe.time - heard[-1][0]])
            stragglers += [by_id[slot] for _, slot in heard[-len(heard) // 100 :]]
    table(
        "The cutter, from its own entry",
        [*SPENT, "of that, after the last entry"],
        [["to its cut", *means(waves)]],
    )
    print("The last 1% of the cut's entries:", who(stragglers, stolen))

    def finished(site: Site, number: int, stage: str) -> float | None:
        if stage == "at the cutter":
            return (
                by_id[first["offer", number, 0][1]].heard.get(number, {}).get(site.id)
            )
        event = site.rounds.get(number, {}).get(
            "view" if stage == "acknowledged" else stage
        )
        if event and stage == "acknowledged":
            place = bisect_left(site.acks, event.time)
            return (
                site.acks[place]
                if place < len(site.acks) and "signed" in site.rounds[number]
                else None
            )
        return event.time if event else None

    for role in sorted({it.role for it in sites}):
        peers, rows = [it for it in sites if it.role == role], []
        fibre = [it for it in peers if it.link == "fibre"]
        for stage in "signed", "at the cutter", *STAGES[1:], "acknowledged":
            cells = []
            for group in fibre, peers:
                each = [
                    [t - ends[n - 1] for it in group if (t := finished(it, n, stage))]
                    for n in numbers
                ]
                each = [it for it in each if len(it) * 4 > len(group)]
                cells += [
                    median(at(it, share) for it in each) if each else float("nan")
                    for share in (0.5, 0.9, 1)
                ]
            rows += [[stage, *cells]] if each else []
        table(
            f"{len(peers)} {role}s, in the median round",
            ["Fibre: half", "90%", "Last", "All: half", "90%", "Last"],
            rows,
        )

        legs = defaultdict[str, list[dict[str, list[float]]]](list)
        late = defaultdict[str, list[Site]](list)
        for number in numbers:
            for name, group in ("fibre", fibre), ("all", peers):
                order = sorted(
                    (t, it.id) for it in group if (t := finished(it, number, "view"))
                )
                for place, (_, site_id) in enumerate(order):
                    part = f"{name}, {'the last tenth' if place >= len(order) * 0.9 else 'up to 90%'}"
                    legs[part] += filter(None, [by_id[site_id].legs(number)])
                    late[part].append(by_id[site_id])
        for part, paths in sorted(legs.items()):
            names = [name for name in STAGES if any(name in it for it in paths)]
            sums = {
                name: means(it.get(name, [0] * len(SPENT)) for it in paths)
                for name in names
            }
            sums["in all"] = [it * len(sums) for it in means(sums.values())]
            table(
                f"{role}s, {part}: on the way to",
                SPENT,
                ([name, *it] for name, it in sums.items()),
            )
            print(who(late[part], stolen))


def who(sites: list[Site], stolen: set[Path]) -> str:
    links = ", ".join(
        f"{n / len(sites):.0%} {link}"
        for link, n in Counter(it.link for it in sites).items()
    )
    worst = sum(n for _, n in Counter(it.host for it in sites).most_common(5)) / len(
        sites
    )
    share = fmean(it.host in stolen for it in sites)
    return f"{links}; {share:.0%} on the most stolen tenth of machines; {worst:.0%} on five machines"


def show_calls(
    title: str, calls: list[Call], stolen: set[Path], hosts: dict[int, Path]
) -> None:
    calls.sort(key=Call.took)
    typical, slowest = (
        calls[len(calls) * 45 // 100 : len(calls) * 55 // 100 + 1],
        calls[len(calls) * 99 // 100 :],
    )
    rows, ends = list[Row](), [0.0] * len(calls)
    for name in calls[0].phases:
        ends = [end + it.phases[name] for end, it in zip(ends, calls, strict=True)]
        took = (fmean(it.phases[name] for it in part) for part in (typical, slowest))
        rows.append([name, *(at(ends, it) for it in (0.5, 0.9, 0.99, 1)), *took])
    table(
        f"{len(calls)} {title}",
        ["Ended: half", "90%", "99%", "Last", "Took: typical", "Slowest 1%"],
        rows,
    )
    for name, part in (
        ("Up to 90%", calls[: len(calls) * 9 // 10 + 1]),
        ("The slowest 1%", slowest),
    ):
        inside = "".join(
            f"{t:.1f} {what}; "
            for what, t in zip(SPENT, means(it.spent for it in part), strict=False)
        )
        gateways = [
            hosts[it.gateway] in stolen for it in part if it.gateway is not None
        ]
        through = (
            f"; {fmean(gateways):.0%} through a gateway on that tenth"
            if gateways
            else ""
        )
        print(f"{name}: {inside}{who([it.site for it in part], stolen)}{through}")


def main(layout: str, *folders: str) -> None:
    sites = []
    for folder in map(Path, folders):
        samples = [
            it.split()
            for path in folder.glob("*.txt")
            for it in path.read_text().splitlines()
            if it[:1] == "@"
        ]
        link, steal = link_of(layout, folder), rates(folder)["cores: stolen"]
        for log in folder.glob("node-*.log"):
            sites.append(
                Site(log, link, steal, [it for it in samples if it[2] == log.stem[5:]])
            )
    since = min(due for it in sites for _, due, _, _ in it.samples) + WARM_UP
    stolen = {
        host
        for _, host in sorted({(-it.steal, it.host) for it in sites})[
            : len(folders) // 10
        ]
    }
    show_rounds(sites, since, stolen)
    for link in sorted({it.link for it in sites}):
        for name, calls in ("scans", Site.scans), ("updates", Site.updates):
            # The trace misses the entries of a voter that follows, so a few of its updates would mislead.
            if (
                len(
                    each := [
                        call
                        for it in sites
                        if it.link == link
                        for call in calls(it, since)
                    ]
                )
                >= 100
            ):
                show_calls(
                    f"{name}, {link}", each, stolen, {it.id: it.host for it in sites}
                )


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
