"""The rules on each claim's life: its repeats, give-backs and refusals, and what `free` says of it."""

import math
from collections import defaultdict
from collections.abc import Iterator

from ..market import LIMIT, RATING
from .record import NO_ANSWER, Event, Events

NO_ROOM = "limit", "rating", "contested"
DOUBTS = {f"roster {it}" for it in ("rekey", "retire", "restart", "apply")}
Calls = list[Event]  # All that name one claim.


def may_have_effect(call: Event) -> bool:
    return call["status"] in (NO_ANSWER, 200, 504)


def give_backs(calls: Calls, before: float) -> Calls:
    return [it for it in calls if it["kind"] == "give-back" and it["start"] <= before and may_have_effect(it)]


def least(calls: Calls, during: Event) -> int:
    """What the site could surely sell of the claim, throughout that other call."""
    granted = [it["amount"] for it in calls if it.get("granted") and it["end"] <= during["start"]]
    return min(granted + [it["keep"] for it in give_backs(calls, during["end"])]) if granted else 0


def most(calls: Calls, during: Event) -> int:
    """The most that the claim can have counted for, at any time in that other call."""
    start, end = during["start"], during["end"]
    asked = [it for it in calls if it["kind"] == "reserve" and it["start"] < end and may_have_effect(it)]
    if all(it["end"] < start and it.get("reason") in NO_ROOM for it in asked):
        return 0
    return int(min([asked[0]["amount"]] + [it["kept"] for it in calls if "kept" in it and it["end"] < start]))


class Claims:
    def __init__(self, events: Events) -> None:
        self.events, self.liars = events, set(events["cast"][0]["liars"])
        self.periods: dict[int, dict[str, Calls]] = defaultdict(lambda: defaultdict(list))
        for call in events["reserve"] + events["give-back"]:
            self.periods[call["period"]][call["id"]].append(call)
        self.doubts_from = self.first_fault(DOUBTS)
        self.other_terms_from = self.first_fault(DOUBTS | {"roster pool"}) * events["cast"][0]["is_rated"]

    def first_fault(self, kinds: set[str], after: float = 0) -> float:
        times = (it["end"] for it in self.events["fault"] if it["what"] in kinds and it["end"] > after)
        return float(min(times, default=math.inf))

    def violations(self) -> Iterator[tuple[str, object]]:
        for claims in list(self.periods.values()):
            for calls in claims.values():
                for call in calls:
                    yield from ((rule, (call, calls)) for rule in self.answer(call, calls))
        for call in self.events["free"]:
            if call["status"] == 200:
                yield from ((rule, call) for rule in self.holders(call))
        yield from self.doubts()

    def answer(self, call: Event, calls: Calls) -> Iterator[str]:
        reason, is_doubtless = call.get("reason"), call["end"] < self.doubts_from
        if is_doubtless and "unknown_claim" in call.get("error", "") and least(calls, call):
            yield "forgotten"
        if "kept" in call and not least(calls, call) <= call["kept"] <= min(call["keep"], most(calls, call)):
            yield "kept"
        if is_doubtless and call.get("granted") and most(calls, call) < call["amount"]:
            yield "granted-again"
        if (
            reason == "lying"
            or (reason == "in_doubt" and is_doubtless)
            or (reason == "given_back" and not give_backs(calls, call["end"]))
        ):
            yield "false-reason"
        if reason in ("limit", "rating") and not self.liars and call["end"] < self.other_terms_from:
            others = [it for it in self.periods[call["period"]].values() if it is not calls]
            rivals = [it for it in others if reason == "limit" or it[0]["slot"] == call["slot"]]
            room = (LIMIT if reason == "limit" else RATING) - sum(most(it, call) for it in rivals)
            if call["amount"] <= room:
                yield "would-fit"

    def holders(self, free: Event) -> Iterator[str]:
        if free["lost"]:
            yield from ["free-sum"] * bool(free["free"])
            return
        holders = {it["slot"]: it for it in free["sites"]}
        if free["free"] != max(0, free["limit"] - sum(it["amount"] for it in free["sites"])):
            yield "free-sum"
        claims = self.periods[free["period"]].values()
        for slot in ({it[0]["slot"] for it in claims} | holders.keys()) - self.liars:
            holder = holders.get(slot, {"amount": 0, "basis": "claimed"})
            own = [it for it in claims if it[0]["slot"] == slot]
            ceiling = sum(most(it, free) for it in own) if holder["basis"] == "claimed" else math.inf
            if (
                holder["basis"] == "lying"
                or not sum(least(it, free) for it in own) <= holder["amount"] <= ceiling
            ):
                yield "holder"

    def doubts(self) -> Iterator[tuple[str, object]]:
        """A slot whose key has been replaced is granted nothing until the operator settles the doubt."""
        slots = {it["site"]: it["slot"] for it in self.events["scan"]}
        for old in self.events["shut-out"]:
            settled_at = self.first_fault({"roster settle", "roster apply"}, after=old["end"])
            for call in self.events["reserve"]:
                is_in_doubt = old["end"] < call["start"] and call["end"] < settled_at
                if is_in_doubt and call.get("granted") and call["slot"] == slots.get(old["site"]):
                    yield "doubt", (old, call)
