"""Spoils a clean record in one way for each rule. The checker must name that rule."""

import pickle
from collections import Counter
from collections.abc import Callable
from operator import itemgetter

from ..market import LIMIT, RATING
from .bids import held
from .record import OPEN_PERIODS, Event, Events
from .rules import verdict


def acks(events: Events) -> list[Event]:
    saved = [it for it in events["update"] if it["slot"] == 0 and "ack" in it and not it.get("late")]
    return [it for it in saved if not it["ack"]["superseded"]]


def views(events: Events, kind: str = "scan") -> list[Event]:
    whole = [it for it in events[kind] if "slots" in it and not it["choice"]]
    return sorted((it for it in whole if it["slots"][0][0]), key=itemgetter("start"))


def set_back(events: Events, view: Event) -> None:
    view["slots"][0] = views(events)[0]["slots"][0]


def mix_a_part(events: Events, view: Event) -> None:
    set_back(events, view)
    view.update(choice=[0, 1], slots={slot: view["slots"][slot] for slot in (0, 1)})


def repeat(events: Events, times: int, **changes: object) -> None:
    given = {it["id"] for it in events["give-back"]}
    grant = next(it for it in events["reserve"] if it.get("granted") and it["id"] not in given)
    grant = grant | {"start": grant["end"] + 1e-6, "end": grant["end"] + 2e-6}
    events["reserve"] += [grant | changes | {"id": grant["id"] + "+" * n} for n in range(times)]


def supersede_all(events: Events) -> None:
    for update in events["update"]:
        update.get("ack", {})["superseded"] = True


def set_ages(events: Events, ms: int) -> None:
    for page in events["ages"]:
        page["ages"] = [(seq, ms, ms) for seq, _, _ in page["ages"]]


def rank_last_two(events: Events, key: str, earlier: list[int], later: list[int]) -> None:
    acks(events)[-2][key], acks(events)[-1][key] = earlier, later


def give_back(events: Events, **answer: object) -> Event:
    """Adds a give-back just after a grant, and returns the grant."""
    given = {it["id"] for it in events["give-back"]}
    grant = next(it for it in events["reserve"] if it.get("granted") and it["id"] not in given)
    times = {"start": grant["end"] + 1e-6, "end": grant["end"] + 2e-6}
    events["give-back"].append(grant | times | {"kind": "give-back", "granted": False, "keep": 0} | answer)
    return grant


def grant_again(events: Events) -> None:
    grant = give_back(events, kept=0)
    events["reserve"].append(grant | {"start": grant["end"] + 1, "end": grant["end"] + 2})


def at_followers(calls: list[Event]) -> list[Event]:
    return [it for it in calls if it["role"] == "follower"]


def lose_a_followers_update(events: Events) -> None:
    """Every view keeps that slot as it was before its last acknowledgment."""
    last = at_followers([it for it in events["update"] if "ack" in it and "slots" not in it])
    update = max((it for it in last if it["end"] < views(events)[-1]["start"]), key=itemgetter("end"))
    slot, seq = update["slot"], update["ack"]["seq"]
    shown = [it["slots"] for kind in ("scan", "update", "watch") for it in events[kind] if "slots" in it]
    before = max(it[slot] for it in shown if slot in it and it[slot][0] < seq)
    for slots in shown:
        if slots.get(slot, before)[0] >= seq:
            slots[slot] = before


def stall_a_follower(events: Events) -> None:
    for scan in at_followers(events["scan"]):
        scan["status"] = 504


def alter_a_fed_value(events: Events) -> None:
    saved = {it["ack"]["seq"] for it in acks(events)}
    slots = next(it["slots"] for it in at_followers(views(events)) if it["slots"][0][0] in saved)
    slots[0] = slots[0][0], "other"


def after_a_grant(events: Events, kind: str, **answer: object) -> Event:
    """Adds a call just after a bid of several places was granted for good."""
    given = {it["id"] for it in events["bid-back"]}
    grants = (it for it in events["bid"] if it.get("granted") and it["id"] not in given)
    grant = next(it for it in grants if len(held(it["legs"])) > 1)
    times = {"start": grant["end"] + 1e-6, "end": grant["end"] + 2e-6}
    events[kind].append(grant | times | {"kind": kind, "granted": kind == "bid"} | answer)
    return events[kind][-1]


def oversell_one_period(events: Events) -> None:
    """Three other sites take all of the limit in a period of a grant, each within its rating."""
    for slot, amount in enumerate([RATING, RATING, LIMIT - 2 * RATING], 100):
        bid = after_a_grant(events, "bid", id=f"other-{slot}", slot=slot)
        pool, period = max(held(bid["legs"]))
        bid["legs"] = [{"pool": pool, "from": period, "amounts": [amount]}]


def grant_a_bid_again(events: Events) -> None:
    back = after_a_grant(events, "bid-back", keeps={}, left=[], total=0)
    times = {"start": back["end"] + 1e-6, "end": back["end"] + 2e-6}
    events["bid"].append(back | times | {"kind": "bid", "granted": True})


def list_half_a_bid(events: Events) -> None:
    call = after_a_grant(events, "bid-list", open_from=0)
    (pool, period), amount = min(held(call["legs"]).items())
    legs = [{"pool": pool, "from": period, "amounts": [amount]}]
    call["bids"] = [{"id": call["id"], "legs": legs, "reservation": False}]


def list_a_refused_bid(events: Events) -> None:
    ids = Counter(it["id"] for it in events["bid"])
    bid = next(it for it in events["bid"] if it.get("reason") == "limit" and ids[it["id"]] == 1)
    times = {"start": bid["end"] + 1e-6, "end": bid["end"] + 2e-6}
    listed = bid | {"reservation": False, "state": "granted"}
    events["bid-list"].append(bid | times | {"open_from": 0, "bids": [listed]})


def keep_too_much(events: Events) -> None:
    call = after_a_grant(events, "bid-back", keeps={})
    call.update(left=call["legs"], total=sum(held(call["legs"]).values()))


def set_free(events: Events, free: int) -> None:
    for call in events["bid-range"]:
        call["free"] = [free] * OPEN_PERIODS


def refuse_an_empty_period(events: Events) -> None:
    legs = [{"pool": "east", "from": 10**6, "amounts": [1]}]
    short = [{"pool": "east", "period": 10**6, "asked": 1, "free": 0}]
    after_a_grant(events, "bid", id="other", legs=legs, granted=False, reason="limit", short=short)


def kept(events: Events) -> list[Event]:
    """Answers by time, with slot 0, that name no gap."""
    answers = (it for it in events["kept"] if "asked_at" in it and not it["is_in_gap"])
    return sorted((it for it in answers if it["slots"].get(0, [0])[0]), key=itemgetter("asked_at"))


def forget_a_kept_view(events: Events) -> None:
    view = kept(events)[-1]
    events["not-kept"].append(view | {"start": view["end"] + 1, "status": 404, "error": "not_kept"})


def set_rows(events: Events, **amounts: int) -> None:
    for ledger in events["ledger"]:
        ledger["rows"] = [row | amounts for row in ledger["rows"]]


def spoil_rows_before_an_open_gap(events: Events) -> None:
    set_rows(events, claimed=0, given_back=0, kept=0)
    for ledger in events["ledger"]:
        ledger["open_gaps"] = [ledger["start"] - 1]


def totals(events: Events) -> list[Event]:
    """Those of slots 0 and 1 whose values some view has shown."""
    shown = {value for view in views(events) for _, value in view["slots"].values()}
    numbers = {(it["slot"], it["number"]) for it in events["number"] if it["value"] in shown}
    numbers -= {(it["slot"], it["number"]) for it in events["number"] if it["value"] not in shown}
    found = (it for it in events["total"] if it["status"] == 200 and it["choice"][:2] == [0, 1])
    return [it for it in found if all(tuple(part) in numbers for part in it["parts"] if part[0] < 2)]


def add_an_old_value(events: Events) -> None:
    first, *_, last = totals(events)
    last["parts"] = [it for it in first["parts"] if it[0] == 0] + [it for it in last["parts"] if it[0]]


Plants = dict[str, Callable[[Events], object]]
BID_PLANTS: Plants = {
    "bid-oversold": oversell_one_period,
    "bid-granted-again": grant_a_bid_again,
    "bid-whole bid-unlisted": list_half_a_bid,
    "bid-listed bid-ungranted": list_a_refused_bid,
    "bid-kept": keep_too_much,
    "bid-repeat": lambda it: after_a_grant(it, "bid", granted=False, reason="contested"),
    "bid-false-reason": lambda it: after_a_grant(it, "bid", granted=False, reason="given_back"),
    "bid-short": refuse_an_empty_period,
    "bid-free": lambda it: set_free(it, LIMIT),
    "bid-stranded": lambda it: set_free(it, 0),
}
HISTORY_PLANTS: Plants = {
    "kept-other kept-gap": lambda it: kept(it)[0].update(asked_at=kept(it)[-1]["asked_at"]),
    "kept-lost": forget_a_kept_view,
    "forged": lambda it: kept(it)[-1]["slots"].update({0: (2**60, "other")}),
    "round id": lambda it: kept(it)[-1]["slots"].update({0: kept(it)[0]["slots"][0]}),
    "stale": lambda it: kept(it)[-1].update(seen_at=0),
    "ledger-sum ledger-excess": lambda it: set_rows(it, kept=RATING),
    "ledger-short": lambda it: set_rows(it, claimed=0, given_back=0, kept=0),
    "ledger-short ledger-sum": spoil_rows_before_an_open_gap,
    "ledger-undecided": lambda it: set_rows(it, undecided=1),
    "total-sum": lambda it: totals(it)[-1].update(counted=0),
    "total-stale total-mixed": add_an_old_value,
}
FOLLOWER_PLANTS: Plants = {
    "stale incomparable": lambda it: set_back(it, at_followers(views(it))[-1]),
    "stale": lose_a_followers_update,
    "two-values": alter_a_fed_value,
    "forged": lambda it: at_followers(views(it))[-1]["slots"].update({0: (2**60, "other")}),
    "mixed-part": lambda it: mix_a_part(it, at_followers(views(it))[-1]),
    "round": lambda it: at_followers(views(it, "watch"))[0].update(round=2**60),
    "slander": lambda it: at_followers(views(it))[-1].update(marked=[0]),
    "stall": stall_a_follower,
}
MARK_PLANTS: Plants = {
    "mark-lost": lambda it: [view for view in at_followers(views(it)) if "convicted" in view][-1].pop(
        "convicted"
    )
}
PLANTS: Plants = {
    "shape": lambda it: views(it)[-1]["slots"].pop(0),
    "slander": lambda it: views(it)[-1].update(marked=[0]),
    "other-slot": lambda it: acks(it)[-1].update(role="observer"),
    "own-update": lambda it: views(it, "update")[-1]["ack"].update(seq=2**60),
    "floor": lambda it: views(it)[-1].update(round=0),
    "stale incomparable round": lambda it: set_back(it, views(it)[-1]),
    "id": lambda it: views(it)[-1].update(id=views(it)[0]["id"]),
    "old-seq causality": lambda it: acks(it)[-1]["ack"].update(seq=2),
    "mixed-part": lambda it: mix_a_part(it, views(it)[-1]),
    "watch": lambda it: it["watch"].append(views(it, "watch")[-1] | {"slots": views(it)[0]["slots"]}),
    "two-values": lambda it: it["update"].append(acks(it)[-1] | {"value": "other"}),
    "forged": lambda it: views(it)[-1]["slots"].update({0: (2**60, "other")}),
    "refused": lambda it: acks(it)[-1].update(status=503),
    "future": lambda it: acks(it)[0].update(start=acks(it)[-1]["start"]),
    "shut-out": lambda it: it["shut-out"].append({"site": "node-0", "end": 0}),
    "order": lambda it: acks(it)[0]["ack"].update(seq=2**60),
    "superseded": supersede_all,
    "oversold": lambda it: repeat(it, 3, amount=300),
    "lower-terms": lambda it: it["terms"].append({"start": 0, "end": 10**6, "limit": 500, "rating": 400}),
    "too-old": lambda it: set_ages(it, 10**6),
    "too-young": lambda it: set_ages(it, 0),
    "repeat": lambda it: repeat(it, 1, granted=False, reason="limit"),
    "free": lambda it: [call.update(free=1000) for call in it["free"]],
    "free-sum holder": lambda it: [call.update(sites=[]) for call in it["free"]],
    "forgotten": lambda it: give_back(it, status=404, error="unknown_claim"),
    "kept": lambda it: give_back(it, kept=1),
    "granted-again": grant_again,
    "false-reason": lambda it: repeat(it, 1, granted=False, reason="given_back"),
    "would-fit": lambda it: repeat(it, 1, granted=False, reason="limit", period=10**6),
    "doubt": lambda it: it["shut-out"].append({"site": "node-0", "end": 0}),
    "false-error": lambda it: it["scan"][0].update(error="no_such_slot"),
    "fence": lambda it: rank_last_two(it, "fence", [2], [1]),
    "stamp": lambda it: rank_last_two(it, "stamp", [1, 2], [1, 1]),
    "replaced-writer": lambda it: rank_last_two(it, "stamp", [1, 0], [1, 1]),
    "stall": lambda it: it["calm"].append({"start": -2, "end": -1, "sites": ["node-0"]}),
}


BY_RUN = {"crashes": PLANTS, "followers": FOLLOWER_PLANTS, "bids": BID_PLANTS, "history": HISTORY_PLANTS}
BY_RUN["marks"] = MARK_PLANTS


def missed(run: str, events: Events) -> list[str]:
    rules = []
    for names, plant in BY_RUN.get(run, {}).items():
        plant(spoilt := pickle.loads(pickle.dumps(events)))
        broken, _ = verdict(spoilt)
        rules += [name for name in names.split() if name not in broken]
    return rules
