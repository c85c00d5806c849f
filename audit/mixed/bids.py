"""The rules on bids. Each is judged as a claim in each of its places, and then as a whole."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from ..market import LIMIT, RATING
from .claims import DOUBTS, NO_ROOM, Calls, Claims, give_backs, least, may_have_effect, most
from .record import PERIOD_SECONDS, Event, Events

KINDS = "bid", "bid-back", "bid-list", "bid-range"
Place = tuple[str, int]  # A pool and a period.
Violations = Iterator[tuple[str, object]]


def amounts(legs: list[Event]) -> dict[Place, int]:
    return {(it["pool"], it["from"] + at): amount for it in legs for at, amount in enumerate(it["amounts"])}


def held(legs: list[Event]) -> dict[Place, int]:
    return {place: amount for place, amount in amounts(legs).items() if amount}


def as_claim(call: Event, place: Place, amount: int) -> Event:
    """What a call says of one place, in the form of a reservation or of its give-back."""
    if call["kind"] == "bid":
        return call | {"kind": "reserve", "amount": amount}
    keeps = call["keeps"]
    elsewhere = keeps.get("keep", amount if "legs" in keeps else 0)
    claim = call | {"kind": "give-back", "keep": amounts(keeps.get("legs", [])).get(place, elsewhere)}
    # An answer that is partial says nothing of the periods that it leaves out.
    kept = amounts(call["left"]).get(place, None if call.get("partial") else 0) if "left" in call else None
    return claim | ({} if kept is None else {"kept": kept})


class Bids:
    def __init__(self, events: Events) -> None:
        claims = Claims(events)
        self.events, self.doubts_from = events, claims.first_fault(DOUBTS)
        # Until then, nothing but the recorded bids can hold any of a pool.
        self.exact_until = 0 if claims.liars else claims.other_terms_from
        self.asked = {it["id"]: held(it["legs"]) for it in events["bid"]}
        self.of_slot: dict[int, set[str]] = defaultdict(set)
        self.places: dict[Place, dict[str, Calls]] = defaultdict(lambda: defaultdict(list))
        for call in events["bid"] + events["bid-back"]:
            self.of_slot[call["slot"]].add(call["id"])
            for place, amount in self.asked.get(call["id"], {}).items():
                self.places[place][call["id"]].append(as_claim(call, place, amount))

    def violations(self) -> Violations:
        rules = self.decision, self.remainder, self.holdings, self.free
        for kind, rule in zip(KINDS, rules, strict=True):
            for call in self.events[kind]:
                yield from (
                    (name, (why, call)) for name, why in (rule(call) if call["status"] == 200 else ())
                )

    def calls(self, bid: str) -> Iterator[tuple[Place, int, Calls]]:
        return ((place, amount, self.places[place][bid]) for place, amount in self.asked.get(bid, {}).items())

    def decision(self, call: Event) -> Violations:
        reason, is_doubtless = call.get("reason"), call["end"] < self.doubts_from
        for place, amount, calls in self.calls(call["id"]):
            if call["granted"]:
                yield from self.oversold(place, call["end"])
                if is_doubtless and most(calls, call) < amount:
                    yield "bid-granted-again", calls
            if reason == "given_back" and not give_backs(calls, call["end"]):
                yield "bid-false-reason", calls
        if reason == "lying" or (reason == "in_doubt" and is_doubtless):
            yield "bid-false-reason", reason
        is_held = all(least(calls, call) == amount for _, amount, calls in self.calls(call["id"]))
        if reason in NO_ROOM and is_held:
            yield "bid-repeat", "it had been granted"
        if reason in ("limit", "rating") and call["end"] < self.exact_until:
            yield from self.shortfalls(call)

    def oversold(self, place: Place, at: float) -> Violations:
        sold = Counter[int]()
        for calls in self.places[place].values():
            sold[calls[0]["slot"]] += least(calls, {"start": at, "end": at})
        if sold.total() > LIMIT or max(sold.values()) > RATING:
            yield "bid-oversold", (place, sold)

    def shortfalls(self, call: Event) -> Violations:
        """A refusal names places that are short, and each of them can be."""
        if not call.get("short"):
            yield "bid-short", "it names no period"
        for short in call.get("short", []):
            place = short["pool"], short["period"]
            others = [calls for bid, calls in self.places[place].items() if bid != call["id"]]
            own = [calls for calls in others if calls[0]["slot"] == call["slot"]]
            taken, by_site = (sum(most(calls, call) for calls in it) for it in (others, own))
            room = min(LIMIT - taken, RATING - by_site)
            if (
                short["asked"] != self.asked[call["id"]].get(place)
                or not room <= short["free"] < short["asked"]
            ):
                yield "bid-short", (short, room)

    def remainder(self, call: Event) -> Violations:
        left = held(call["left"])
        if call["total"] != sum(left.values()) or left.keys() - self.asked.get(call["id"], {}).keys():
            yield "bid-kept", left
        for place, amount, calls in self.calls(call["id"]):
            ceiling = min(as_claim(call, place, amount)["keep"], most(calls, call))
            is_left_out = call.get("partial") and place not in amounts(call["left"])
            is_past = is_left_out and place[1] < call["end"] // PERIOD_SECONDS
            floor = least(calls, call) if call["end"] < self.doubts_from and not is_past else 0
            if not floor <= left.get(place, 0) <= ceiling:
                yield "bid-kept", (place, calls)

    def holdings(self, call: Event) -> Violations:
        """A site lists all that it may sell and nothing that it has let go, and a bid whole or not at all."""
        listed = {it["id"]: it for it in call["bids"] if not it["reservation"]}
        for bid in listed.keys() - self.of_slot[call["slot"]]:
            # A call that was under way when the run ended has left no record.
            if any(it["end"] > call["end"] + 10 for it in self.events["scan"][-1:]):
                yield "bid-listed", f"{bid} was never asked for"
        for bid in self.of_slot[call["slot"]]:
            row = listed.get(bid, {"legs": [], "state": ""})
            legs = held(row["legs"])
            if row.get("state") in ("granted", "kept") and not self.may_be_granted(bid, call, row["state"]):
                yield "bid-ungranted", row
            for place, amount, calls in self.calls(bid):
                if place[1] < call["open_from"]:
                    continue
                holds = legs.get(place, 0)
                if holds < least(calls, call) and call["end"] < self.doubts_from:
                    yield "bid-unlisted", (place, calls)
                if holds > most(calls, call):
                    yield "bid-listed", (place, calls)
                if legs and holds != amount and not give_backs(calls, call["end"]):
                    yield "bid-whole", (place, calls)

    def may_be_granted(self, bid: str, by: Event, state: str) -> bool:
        """A give-back can come between a grant and its answer. It then leaves what the list calls `kept`."""
        calls = next((calls for _, _, calls in self.calls(bid)), [])
        asks = [it for it in calls if it["kind"] == "reserve" and it["start"] < by["end"]]
        keeps = state == "kept" and any(it.get("keep") for _, _, calls in self.calls(bid) for it in calls)
        return not asks or any(
            it.get("granted", may_have_effect(it)) or (keeps and it["reason"] == "given_back") for it in asks
        )

    def free(self, call: Event) -> Violations:
        for at, free in enumerate(call["free"]):
            bids = self.places[call["pool"], call["first"] + at].values()
            if (free or 0) > LIMIT - sum(least(calls, call) for calls in bids):
                yield "bid-free", at
            floor = LIMIT - sum(most(calls, call) for calls in bids)
            if call["end"] < self.exact_until and (-math.inf if free is None else free) < floor:
                yield "bid-stranded", (at, floor)
