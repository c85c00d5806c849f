"""Totals that give their parts away: each slot of a total writes its number into five digits of its own."""

import json
import os
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from decimal import Context
from typing import TYPE_CHECKING

from .record import Event, Events, name_of, now

if TYPE_CHECKING:
    from .load import Load
    from .rules import Rules

LANES, DIGITS, DECIMALS = 6, 5, 12
EXACT = Context(prec=60)


def value(load: "Load", size: int) -> bytes:
    number, slot = 1 + int(now() * 50) % (10**DIGITS - 1), load.site.slot
    text = f'{{"kw": {number}e{slot % LANES * DIGITS - DECIMALS}, "pad": "%s"}}'
    written = (text % os.urandom(max(8, (size - len(text)) // 2)).hex()).encode()
    load.fleet.record.add("number", slot=slot, value=name_of(written), number=number)
    return written


def ask(load: "Load") -> None:
    owners = {site.slot for site in load.fleet.correct("voter", "follower", "light")} & set(load.owners())
    if load.keeps_to_main_slots():
        owners -= {site.slot for site in load.fleet.live("light")}
    lanes = {slot % LANES: slot for slot in load.rng.sample(sorted(owners), load.rng.randint(1, len(owners)))}
    event = load.begin(client="http", choice=sorted(lanes.values()))
    path = f"/v1/total?field=/kw&slots={load.slots(event)}&timeout_ms={event['ms']}"
    status, answer = load.http.request("GET", path, read=lambda it: json.loads(it, parse_float=str))
    event |= {"status": status, "end": now()}
    if status == 200:
        total = int(EXACT.create_decimal(answer["total"]).scaleb(DECIMALS, EXACT))
        parts = {slot: total // 10 ** (lane * DIGITS) % 10**DIGITS for lane, slot in lanes.items()}
        rest = total - sum(part * 10 ** (slot % LANES * DIGITS) for slot, part in parts.items())
        event |= {key: answer.get(key, 0) for key in ("round", "counted", "unwritten", "retired")}
        event |= {"parts": list(parts.items()), "rest": rest}
    else:
        event["error"] = answer[:330]
    if not load.site.lie:
        load.fleet.record.add("total", **event)


def violations(rules: "Rules") -> Iterator[tuple[str, object]]:
    """A total adds values that its sites were given, of one view, which is fresh."""
    events: Events = rules.events
    values: dict[tuple[int, int], list[str | None]] = defaultdict(list)
    for it in events["number"]:
        values[it["slot"], it["number"]].append(it["value"])
    seqs: dict[tuple[int, str | None], list[int]] = defaultdict(list)
    for slot, held in rules.held.items():
        for seq, (name, _) in held.items():
            seqs[slot, name].append(seq)
    for total in (it for it in events["total"] if it["status"] == 200):
        parts = [(slot, number) for slot, number in total["parts"] if number or not total["retired"]]
        counts = total["counted"], total["counted"] + total["unwritten"] + total["retired"]
        if total["rest"] or counts != (sum(it[1] > 0 for it in parts), len(total["choice"])):
            yield "total-sum", total
        if any(number and (slot, number) not in values for slot, number in parts):
            yield "total-sum", total
        # A value can stand at several seqs. One that no view has shown has no known place.
        spans = {slot: [0] for slot, number in parts if not number}
        for part in parts:
            if (shown := [seqs[part[0], it] for it in values.get(part, [])]) and all(shown):
                spans[part[0]] = [seq for it in shown for seq in it]
        yield from ((rule, total) for rule in place(rules, total, spans))


def place(rules: "Rules", total: Event, spans: dict[int, list[int]]) -> Iterator[str]:
    for slot, span in spans.items():
        at = bisect_left(rules.seqs_by[slot], (total["start"],))
        if at and rules.seqs_by[slot][at - 1][1] > max(span):
            yield "total-stale"
    first_newer = min((bisect_right(rules.columns[slot], max(it)) for slot, it in spans.items()), default=0)
    if any(first_newer < bisect_left(rules.columns[slot], min(it)) for slot, it in spans.items()):
        yield "total-mixed"
