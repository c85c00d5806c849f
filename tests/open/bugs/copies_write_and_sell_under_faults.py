"""Copies of a site lose no update and erase no grant, and one of them goes on.

Steps: a voter and a light site each have three folders. In each turn, some copies are killed, paused or
cut off, and others start on their own, an empty or another's `data/`. All update and reserve at once,
while the roster changes and other sites scan.
Control: each site has one folder.
"""

import base64
import json
import os
import random
import shutil
import signal
import time
from collections import Counter

from harness.fleet import Site, need_running, on_lines, sign, start, submit
from harness.network import Line
from harness.steps import CONTROL, Verdict, background, need, reach, run, within

LIMIT, TURNS = 1000, 12
TIMEOUT = "timeout_ms=3000"


class Record:
    """What the clients were told, and what was wrong with it."""

    def __init__(self) -> None:
        self.period = 0
        self.values: dict[tuple[int, int], bytes] = {}
        self.acknowledged: list[tuple[int, int]] = []
        self.grants: list[tuple[int, int, int]] = []
        self.wrong: list[str] = []

    def note_value(self, slot: int, seq: int, value: bytes) -> None:
        if self.values.setdefault((slot, seq), value) != value:
            self.wrong.append(f"slot {slot} has two values at {seq}")

    def update(self, site: Site) -> bool:
        ack = site.ask("PUT", f"/v1/slot?{TIMEOUT}", value := os.urandom(8))
        if ack:
            self.acknowledged.append((ack["slot"], ack["seq"]))
            if not ack["superseded"]:
                self.note_value(ack["slot"], ack["seq"], value)
        return bool(ack)

    def reserve(self, site: Site) -> None:
        period, amount = self.period, random.randint(5, 40)
        call = {"pool": "line", "period": period, "amount": amount, "receipt": False}
        answer = site.ask("POST", f"/v1/reserve?{TIMEOUT}", json.dumps(call).encode())
        if answer and answer["granted"]:
            self.grants.append((period, answer["slot"], amount))

    def check_scan(self, site: Site) -> None:
        earlier = list(self.acknowledged)
        if not (view := site.scan(TIMEOUT)):
            return
        if any(view["slots"][slot]["seq"] < seq for slot, seq in earlier):
            self.wrong.append(f"round {view['round']} lacks an update")
        for row in view["slots"]:
            if row.get("equivocated") or row.get("void"):
                self.wrong.append(f"slot {row['slot']} is marked")
            elif row["value"]:
                self.note_value(row["slot"], row["seq"], base64.b64decode(row["value"]))

    def check_grants(self, site: Site, period: int) -> bool:
        sold: Counter[int] = Counter()
        for of, slot, amount in list(self.grants):
            sold[slot] += amount * (of == period)
        free = site.ask("GET", f"/v1/free?pool=line&period={period}&{TIMEOUT}")
        if sold.total() > LIMIT:
            self.wrong.append(f"period {period} is oversold")
        if free and sold - Counter({it["slot"]: it["amount"] for it in free["sites"]}):
            self.wrong.append(f"period {period} lacks a grant")
        return bool(free)


class Copy(Site):
    """A site whose clients may only update, only reserve, or be idle."""

    updates = reserves = True

    def runs(self) -> bool:
        return hasattr(self, "process") and super().runs()

    def load(self, record: Record) -> None:
        def repeat(is_update: bool) -> None:
            while True:
                time.sleep(random.random() / 10)
                if self.runs() and (self.updates if is_update else self.reserves):
                    (record.update if is_update else record.reserve)(self)

        for is_update in True, False:
            background(repeat, is_update)


def kill_some(copies: list[Copy], rng: random.Random) -> None:
    """A short life may end between its take and its first write."""
    for copy in copies:
        if copy.runs() and rng.random() < 0.3:
            copy.kill()
        if not copy.runs() and rng.random() < 0.3:
            copy.start()
            time.sleep(rng.random() / 2)
            copy.kill()


def start_some(copies: list[Copy], rng: random.Random) -> None:
    for copy in copies:
        copy.updates, copy.reserves = rng.random() < 0.6, rng.random() < 0.6
        if copy.runs() and (draw := rng.random()) < 0.4:
            if draw < 0.2:
                copy.process.send_signal(signal.SIGSTOP)
            else:
                copy.host.drop("ip daddr != 127.0.0.1")
    idle = [it for it in copies if not it.runs()]
    for copy in rng.sample(idle, rng.randint(bool(idle), len(idle))):
        if rng.random() < 0.5:
            shutil.rmtree(copy.dir / "data", ignore_errors=True)
            run("cp", "-r", rng.choice(copies).dir / "data", copy.dir)
        copy.start()


def goes_on(copies: list[Copy], record: Record) -> bool:
    for copy in copies:
        copy.host.drop()
        if copy.runs():
            copy.process.send_signal(signal.SIGCONT)

    def running() -> list[Copy]:
        return [it for it in copies if it.runs()]

    time.sleep(1)
    reach(lambda: any(map(record.update, running())) or not running(), "a copy saves")
    return not within(0.5, lambda: not running())


def case() -> Verdict:
    lines, record, rng = [Line(it) for it in range(10)], Record(), random.Random(1)
    pool = f"--pool=line={LIMIT}", f"--rating={LIMIT}"
    on_lines(lines[:4], *pool, light=lines[4:6])
    sites = [Copy(at, line.host) for at, line in enumerate(lines)]
    steady = [*sites[:3], sites[5]]
    groups = [[sites[3], *sites[6:8]], [sites[4], *sites[8:]]]
    for original, *spares in groups:
        for spare in spares:
            shutil.copytree(original.dir, spare.dir)
    groups = [it[:1] for it in groups] if CONTROL else groups
    start(sites[:6])
    for site in sites[2:]:
        site.load(record)

    def read(site: Site) -> None:
        while True:
            record.check_scan(site)
            record.check_grants(site, record.period)
            time.sleep(0.05)

    for site in sites[0], sites[5]:
        background(read, site)
    for turn in range(TURNS):
        record.period = turn
        for group in groups:
            kill_some(group, rng)
        # What a killed copy has signed must land first, since it may stop the others.
        for _ in range(6):
            sites[0].save(b"round")
        for group in groups:
            start_some(group, rng)
        if turn % 3 == 2:
            sign("pool", f"pool-{turn}", "--limit=1", "--rating=1")
            submit(sites[0])
        time.sleep(rng.random() * 2)
        if not record.wrong and not all(goes_on(it, record) for it in groups):
            record.wrong.append(f"all copies of a site stopped in turn {turn}")
        need_running(steady)
        if record.wrong:
            return True, record.wrong[0]
    for turn in range(TURNS):
        reach(lambda it=turn: record.check_grants(sites[0], it), "a voter counts")
    need({3, 4} <= {slot for _, slot, _ in record.grants}, "both sites have sold")
    return bool(record.wrong), f"{len(record.grants)} grants; wrong: {record.wrong[:3]}"
