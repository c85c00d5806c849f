"""The rules on archives. A kept view also goes through every rule for a watched one, as of its own time."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from operator import itemgetter

from .bids import Bids
from .claims import NO_ROOM, Calls, Claims, give_backs, least, may_have_effect, most
from .record import Event, Events

Violations = Iterator[tuple[str, object]]
# A gap begins after 3 s with no news, and a view a second is kept. One more is for a busy machine.
OLDEST_SECONDS = 5
# An archive's times are whole milliseconds, and it steps them to keep them apart.
CLOCK_SECONDS = 0.01
SEEN_AT = itemgetter("seen_at")


def as_of_their_times(events: Events) -> list[Event]:
    return [it | {"end": min(it["end"], it["seen_at"] + CLOCK_SECONDS)} for it in events["kept"]]


def questions(events: Events) -> Violations:
    """Each answer is the right one among all the views that its archive has ever shown."""
    shown: dict[str, dict[float, Event]] = defaultdict(dict)
    for view in sorted(events["kept"], key=itemgetter("end")):
        if shown[view["site"]].setdefault(view["seen_at"], view)["id"] != view["id"]:
            yield "kept-other", (shown[view["site"]][view["seen_at"]], view)
    in_order = {site: sorted(views.values(), key=SEEN_AT) for site, views in shown.items()}
    for call in events["kept"] + events["not-kept"]:
        views = in_order.get(call["site"], [])
        if "asked_at" in call:
            right = views[: bisect_right(views, call["asked_at"], key=SEEN_AT)][-1:]
        else:
            right = views[bisect_left(views, call["asked_round"], key=itemgetter("round")) :][:1]
        if call["status"] == 200 and [call["seen_at"]] != [it["seen_at"] for it in right]:
            yield "kept-other", (call, right)
        is_denied = call["status"] == 404 and "not_kept" in call["error"]
        if call["status"] == 500 or (is_denied and right and right[0]["end"] < call["start"]):
            yield "kept-lost", (call, right)


def gaps(events: Events, seqs_by: dict[int, list[tuple[float, int]]]) -> Violations:
    """An answer that names no gap is at most seconds older than the time that was asked for."""
    for view in events["kept"]:
        if "asked_at" in view and not view["is_in_gap"]:
            for slot, (seq, _) in view["slots"].items():
                at = bisect_left(seqs_by[slot], (view["asked_at"] - OLDEST_SECONDS,))
                if at and seqs_by[slot][at - 1][1] > seq:
                    yield "kept-gap", (slot, seqs_by[slot][at - 1], view)


def ledgers(events: Events) -> Violations:
    """Each row agrees with the books of a correct site's own clients."""
    claims = Claims(events)
    places = Bids(events).places | {("line", period): it for period, it in claims.periods.items()}
    books: dict[tuple[str, int, int], list[Calls]] = defaultdict(list)
    for (pool, period), by_id in places.items():
        for calls in by_id.values():
            books[pool, period, calls[0]["slot"]].append(calls)
    faults = [it["end"] for it in events["fault"] if it["sites"]]
    for ledger in events["ledger"]:
        if any(total != sum(row[key] for row in ledger["rows"]) for key, total in ledger["sums"].items()):
            yield "ledger-sum", (ledger["site"], ledger["sums"])
        rows = {(ledger["pool"], it["period"], it["slot"]): it for it in ledger["rows"]}
        for key in rows.keys() | {it for it in books if it[0] == ledger["pool"]}:
            if key[2] not in claims.liars:
                row = defaultdict(int, rows.get(key, {}))
                evidence = ledger["site"], key, dict(row), books.get(key)
                yield from ((rule, evidence) for rule in one_row(row, books.get(key, []), ledger, faults))


def one_row(row: Event, books: list[Calls], ledger: Event, faults: list[float]) -> Iterator[str]:
    if row["claimed"] != row["given_back"] + row["kept"] or row["doubtful"]:
        yield "ledger-sum"
    times = [call[end] for calls in books for call in calls for end in ("start", "end")]
    start, end = min(times, default=0), max(times, default=0) + OLDEST_SECONDS
    is_in_gap = any(first < end and start < last for first, last in ledger["gaps"])
    # What an open gap has spoilt is not known yet. The ledger is then read again, until that gap has ended.
    if (is_in_gap and row["partial"]) or any(first < end for first in ledger["open_gaps"]):
        return
    if row["kept"] > sum(most(calls, ledger) for calls in books) or row["claimed"] > sum(map(asked, books)):
        yield "ledger-excess"
    granted = sum(max(it["amount"] if it.get("granted") else 0 for it in calls) for calls in books)
    if row["kept"] + row["undecided"] < sum(least(calls, ledger) for calls in books) or (
        row["claimed"] + row["undecided"] < granted and not row["partial"]
    ):
        yield "ledger-short"
    # A site marks a grant after it has answered, so a fault can come between.
    is_calm = not is_in_gap and not any(start < at < end for at in faults)
    if row["undecided"] and is_calm and all(call["status"] == 200 for calls in books for call in calls):
        yield "ledger-undecided"


def asked(calls: Calls) -> int:
    """The amount of a claim, unless it was surely refused."""
    tries = [it for it in calls if it["kind"] == "reserve" and may_have_effect(it)]
    is_refused = all(it.get("reason") in NO_ROOM for it in tries) and not give_backs(calls, math.inf)
    return 0 if is_refused or not tries else int(tries[0]["amount"])
