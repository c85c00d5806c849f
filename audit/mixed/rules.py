"""Checks a record against the promises. ../promises.md says which rule tests which."""

import json
import math
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import groupby, pairwise
from operator import itemgetter

from ..market import LIMIT, RATING
from . import history, totals
from .bids import KINDS, Bids
from .claims import Claims
from .record import NO_ANSWER, NOT_SENT, Event, Events

Violations = Iterator[tuple[str, object]]  # The rule, and the evidence.
# No request of the load deserves one of these.
FALSE_ERRORS = "bad_request", "bad_answer", "no_such_slot", "unknown_pool", "id_reused"
START, END, ROUND = itemgetter("start"), itemgetter("end"), itemgetter("round")


def is_refused(update: Event) -> bool:
    return update["status"] in (NOT_SENT, 503) or update["status"] in range(400, 500)


def seqs_of(answer: Event) -> dict[int, int]:
    seqs = {slot: seq for slot, (seq, _) in answer.get("slots", {}).items()}
    return {answer["slot"]: answer["ack"]["seq"]} | seqs if "ack" in answer else seqs


def rows_of(answer: Event) -> list[tuple[int, int, str | None]]:
    """The values that an answer gives to seqs."""
    rows = [(slot, seq, value) for slot, (seq, value) in answer.get("slots", {}).items() if seq]
    if "ack" in answer and not answer["ack"]["superseded"]:
        rows.append((answer["slot"], answer["ack"]["seq"], answer["value"]))
    return rows


def placed_by(update: Event) -> float:
    """No update that begins after this time may be undone by this one."""
    return float(update["placed_by"] or (update["end"] if update["status"] != NO_ANSWER else math.inf))


class Rules:
    def __init__(self, events: Events) -> None:
        self.events, self.liars = events, set(events["cast"][0]["liars"])
        self.acks = [it for it in events["update"] if "ack" in it]
        self.fresh = self.acks + [it for it in events["scan"] if "slots" in it]
        self.past = events["watch"] + history.as_of_their_times(events)
        self.views = [it for it in self.fresh if "slots" in it] + self.past
        slots = sorted({slot for it in self.fresh + self.past for slot in seqs_of(it)})
        self.places = {slot: at for at, slot in enumerate(slots)}
        rows = ((seqs_of(view), view) for view in self.views if not view["choice"])
        whole = {tuple(seqs.get(slot, 0) for slot in slots): view for seqs, view in rows}
        self.chain = sorted(whole.items(), key=lambda it: sum(it[0]))
        self.columns = {slot: [seqs[at] for seqs, _ in self.chain] for slot, at in self.places.items()}
        self.held: dict[int, dict[int, tuple[str | None, Event]]] = defaultdict(dict)
        # By slot: when each higher seq was first shown with its value.
        self.seqs_by: dict[int, list[tuple[float, int]]] = defaultdict(lambda: [(0.0, 0)])
        for answer in sorted(self.fresh + self.past, key=END):
            for slot, seq, value in rows_of(answer):
                self.held[slot].setdefault(seq, (value, answer))
                if seq > self.seqs_by[slot][-1][1]:
                    self.seqs_by[slot].append((answer["end"], seq))

    def violations(self) -> Violations:
        for rule in self.answers, self.real_time, self.one_chain, self.values, self.market, self.progress:
            yield from rule()
        yield from self.marks()
        yield from self.ages()
        yield from self.ranks()
        yield from Claims(self.events).violations()
        yield from Bids(self.events).violations()
        yield from totals.violations(self)
        yield from history.questions(self.events)
        yield from history.gaps(self.events, self.seqs_by)
        yield from history.ledgers(self.events)

    def answers(self) -> Violations:
        """What can be judged from one answer alone."""
        yield from ((it["rule"], it) for it in self.events["complaint"])
        for view in self.views:
            if list(view["slots"]) != (
                view["choice"] or view.get("whole") or list(range(len(view["slots"])))
            ):
                yield "shape", view
            if set(view["marked"]) - self.liars:
                yield "slander", view
        for update in self.acks:
            if update["role"] == "observer" or update["ack"]["slot"] != update["slot"]:
                yield "other-slot", update
            if seqs_of(update)[update["slot"]] < update["ack"]["seq"]:
                yield "own-update", update
        # A client's floor turns a stale answer into an error, which must not hide it.
        for call in self.events["update"] + self.events["scan"]:
            if any(words in call.get("error", "") for words in ("has seen round", "has shown round")):
                yield "floor", call
        for kind in "update", "scan", "reserve", "give-back", "free", "total", *KINDS:
            for call in self.events[kind]:
                if call["status"] == 500 or any(it in call.get("error", "") for it in FALSE_ERRORS):
                    yield "false-error", call

    def ranks(self) -> Violations:
        """Stamps and fences take effect in their order, and a writer that has been replaced is refused."""
        highest: dict[tuple[int, str], Event] = {}
        fences: dict[tuple[int, int], Event] = {}
        openings: dict[int, list[Event]] = defaultdict(list)
        for update in sorted(self.acks, key=lambda it: it["ack"]["seq"]):
            slot, key = update["slot"], "fence" if "fence" in update else "stamp"
            if key == "fence" and fences.setdefault((slot, update[key][0]), update) is not update:
                yield key, (fences[slot, update[key][0]], update)
            if update.get("stamp", [0, 1])[1] == 0:
                openings[slot].append(update)
            elif key in update and not update["ack"]["superseded"]:
                last, highest[slot, key] = highest.get((slot, key)), update
                if last and update[key] <= last[key]:
                    yield key, (last, update)
        for update in (it for it in self.acks if it.get("stamp", [0, 0])[1]):
            for opening in openings[update["slot"]]:
                if opening["end"] < update["start"] and opening["ack"]["seq"] > update["stamp"][0]:
                    yield "replaced-writer", (opening, update)

    def real_time(self) -> Violations:
        """An answer covers all that had come before its call, and so does the first view with its update."""
        answers, at = sorted(self.fresh + self.past, key=END), 0
        known: dict[int, tuple[int, Event]] = {}
        highest: Event = {"round": 0}
        for call in sorted(self.fresh, key=START):
            while answers[at]["end"] < call["start"]:
                answer, at = answers[at], at + 1
                highest = answer if answer.get("round", 0) > highest["round"] else highest
                for slot, seq in seqs_of(answer).items():
                    if slot not in known or seq > known[slot][0]:
                        known[slot] = seq, answer
            if call.get("round", math.inf) < highest["round"]:
                yield "floor", (highest, call)
            for slot in call["choice"] or known if "slots" in call else ():
                if slot in known and call["slots"].get(slot, [0])[0] < known[slot][0]:
                    yield "stale", (slot, known[slot][1], call)
            if "ack" in call and call["slot"] in known:
                slot, seq = call["slot"], call["ack"]["seq"]
                if seq <= known[slot][0]:
                    yield "old-seq", (known[slot][1], call)
                first = bisect_left(self.columns[slot], seq)
                for seqs, view in self.chain[first : first + 1]:
                    yield from (
                        ("causality", (by, call, view))
                        for s, (q, by) in known.items()
                        if seqs[self.places[s]] < q
                    )

    def one_chain(self) -> Violations:
        for (lower, one), (higher, other) in pairwise(self.chain):
            if any(a > b for a, b in zip(lower, higher, strict=True)):
                yield "incomparable", (one, other)
        for view in filter(itemgetter("choice"), self.views):
            seqs = seqs_of(view).items()
            first_newer = min(bisect_right(self.columns[slot], seq) for slot, seq in seqs)
            if any(first_newer < bisect_left(self.columns[slot], seq) for slot, seq in seqs):
                yield "mixed-part", (view, self.chain[first_newer][1])
        below = Counter[int]()
        for _, group in groupby(sorted(self.views, key=ROUND), ROUND):
            rows = [(seqs_of(view), view) for view in group]
            yield from (("round", view) for row, view in rows if any(row[s] < below[s] for s in row))
            for row, _ in rows:
                below |= Counter(row)
        named: dict[tuple[str, int], object] = {}
        for view in self.views:
            if any(named.setdefault((view["id"], s), entry) != entry for s, entry in view["slots"].items()):
                yield "id", view
        streams: dict[tuple[str, float], Event] = {}
        for view in self.events["watch"]:
            last = streams.get((view["site"], view["start"]), view)
            streams[view["site"], view["start"]] = view
            if not Counter(seqs_of(last)) <= Counter(seqs_of(view)):
                yield "watch", (last, view)

    def values(self) -> Violations:
        held = self.held
        for answer in self.fresh + self.past:
            for slot, seq, value in rows_of(answer):
                if held[slot][seq][0] != value:
                    yield "two-values", (slot, held[slot][seq][1], answer)
        for slot in held.keys() - self.liars:
            updates = sorted((it for it in self.events["update"] if it["slot"] == slot), key=START)
            yield from self.one_slot(updates, held[slot])
            yield from self.superseded([it for it in updates if not is_refused(it)])

    def one_slot(self, updates: list[Event], held: dict[int, tuple[str | None, Event]]) -> Violations:
        """Each value that a correct site's slot held came from an update that could still take effect."""
        sent: dict[str | None, list[Event]] = defaultdict(list)
        for update in updates:
            sent[update["value"]].append(update)
        shut_at = {it["site"]: it["end"] for it in self.events["shut-out"]}
        acks = sorted((it for it in updates if "ack" in it), key=lambda it: -it["ack"]["seq"])
        latest: Event = {"start": 0}
        last, spells = None, Counter[str | None]()
        for seq, (value, answer) in sorted(held.items()):
            while acks and acks[-1]["ack"]["seq"] <= seq:
                latest = max(latest, acks.pop(), key=START)
            taken = [it for it in sent[value] if not is_refused(it)]
            spells[value] += value != last
            last = value
            if not taken:
                yield "refused" if sent[value] else "forged", (seq, sent[value][:1], answer)
            elif taken[0]["start"] > answer["end"]:
                yield "future", (taken[0], answer)
            elif all(it["start"] > shut_at.get(it["site"], math.inf) for it in taken):
                yield "shut-out", (taken[0], answer)
            elif all(placed_by(it) < latest["start"] for it in taken) or spells[value] > len(taken):
                yield "order", (seq, taken[-1], latest, answer)

    def superseded(self, updates: list[Event]) -> Violations:
        """Only another update supersedes one, and so a claim never does."""
        reach = 0.0
        for update, following in pairwise([*updates, {"start": math.inf}]):
            is_alone = reach < update["start"] and update["end"] < following["start"]
            if is_alone and update.get("ack", {}).get("superseded"):
                yield "superseded", update
            reach = max(reach, placed_by(update))

    def ages(self) -> Violations:
        """A value took effect after its update was sent, and before any fresh answer showed it."""
        sent = {(it["slot"], it["ack"]["seq"]): it for it in sorted(self.acks, key=START)}
        shown: dict[tuple[int, int], Event] = {}
        for answer in sorted(self.fresh, key=END) if self.events["ages"] else ():
            for version in seqs_of(answer).items():
                shown.setdefault(version, answer)
        for page in self.events["ages"]:
            for slot, (seq, least_ms, most_ms) in enumerate(page["ages"]):
                update, first = sent.get((slot, seq)), shown.get((slot, seq))
                if update and least_ms and update["start"] > page["end"] - least_ms / 1000:
                    yield "too-old", (slot, update, page)
                if first and most_ms is not None and first["end"] < page["start"] - (most_ms + 1) / 1000:
                    yield "too-young", (slot, first, page)

    def marks(self) -> Violations:
        """A guest takes no mark back. A voter may, if it loses its disk."""
        views = [it for it in self.views if it["role"] in ("follower", "light", "observer")]
        first: dict[tuple[str, int], Event] = {}
        for view in sorted(views, key=END):
            for slot in view.get("convicted", []):
                first.setdefault((view["site"], slot), view)
        for view in views:
            for slot in self.liars.intersection(view["slots"]).difference(view.get("convicted", [])):
                if (shown := first.get((view["site"], slot))) and shown["end"] < view["start"]:
                    yield "mark-lost", (slot, shown, view)

    def market(self) -> Violations:
        """A grant counts from its answer until its give-back is sent."""
        calls = [(it["end"], it) for it in self.events["reserve"] if it["status"] == 200]
        calls += [(it["start"], it) for it in self.events["give-back"]]
        steps: dict[int, list[tuple[float, int]]] = defaultdict(list)
        sold: dict[int, Counter[int]] = defaultdict(Counter)
        kept: dict[str, int] = defaultdict(lambda: RATING)
        granted: dict[str, int] = {}
        granted_at: dict[str, float] = {}
        first_sent = {it["id"]: it["start"] for it in sorted(self.events["reserve"], key=START, reverse=True)}
        for at, call in sorted(calls, key=itemgetter(0)):
            claim, sites = call["id"], sold[call["period"]]
            kept[claim] = min(kept[claim], call.get("keep", RATING))
            if (
                call.get("reason") in ("limit", "rating", "contested")
                and granted.get(claim) == call["amount"]
                and granted_at[claim] < call["start"]
            ):
                yield "repeat", call
            if call.get("granted") or claim in granted:
                before = granted.get(claim, 0)
                granted[claim] = min(kept[claim], granted[claim] if claim in granted else call["amount"])
                steps[call["period"]].append((at, granted[claim] - before))
                sites[call["slot"]] += granted[claim] - before
                if sites.total() > LIMIT or sites[call["slot"]] > RATING:
                    yield "oversold", (dict(sites), call)
                if granted_at.setdefault(claim, at) == at and granted[claim]:
                    yield from self.lower_terms(first_sent[claim], call, sites)
        for call in self.events["free"]:
            sure = sum(by for at, by in steps[call["period"]] if at < call["start" if by > 0 else "end"])
            if call["status"] == 200 and call["free"] > LIMIT - sure:
                yield "free", (sure, call)

    def lower_terms(self, first_sent: float, grant: Event, sites: Counter[int]) -> Violations:
        """They bind a claim if they were in force from its first call until its grant."""
        for terms in self.events["terms"]:
            is_bound = terms["start"] < first_sent and grant["end"] < terms["end"]
            if is_bound and (sites.total() > terms["limit"] or sites[grant["slot"]] > terms["rating"]):
                yield "lower-terms", (terms, dict(sites), grant)

    def progress(self) -> Violations:
        calls: dict[str, list[Event]] = defaultdict(list)
        for call in sorted(
            (it for kind in self.events.values() for it in kind if it.get("patient")), key=START
        ):
            calls[call["site"]].append(call)
        for calm in self.events["calm"]:
            for site in calm["sites"]:
                first, last = (bisect_left(calls[site], calm[key], key=START) for key in ("start", "end"))
                ended = [it for it in calls[site][first:last] if it["end"] < calm["end"]]
                allowed = {"give-back": (200, 404, 409)}
                failed = [it for it in ended if it["status"] not in allowed.get(it["kind"], [200])]
                if failed or not ended:
                    yield "stall", (f"{site} at {calm['start']}: {len(failed)} of {len(ended)}", failed[:1])


def verdict(events: Events) -> tuple[Counter[str], list[str]]:
    """How often each rule was broken, and the first evidence for each."""
    counts, lines = Counter[str](), []
    for rule, evidence in Rules(events).violations():
        counts[rule] += 1
        if counts[rule] <= 2:
            lines.append(f"VIOLATION {rule}: {json.dumps(evidence)[:2400]}")
    return counts, lines
