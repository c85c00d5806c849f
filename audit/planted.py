"""Tests the checker: plants one violation at a time in a real, clean history."""

import copy
from collections.abc import Callable
from dataclasses import replace
from itertools import pairwise

from .checker import Checker
from .market import LIMIT, RATING
from .record import ROSTER_SPAN, VOID, Grant, History, Part, Roster, Update, View, Window, digest

Plants = list[tuple[str, Callable[[Checker], None]]]
PLANTS: Plants = []
ROSTER_PLANTS: Plants = []  # For a history in which sites were added, retired and re-keyed.


def plant(rule: str, among: Plants = PLANTS) -> Callable[[Callable[[Checker], None]], None]:
    return lambda change: among.append((rule, change))


def shown_ack(c: Checker) -> tuple[Update, View]:
    """An update from the middle of the run, and the first view that held it."""
    acks = (u for u in c.acks[len(c.acks) // 2 :] if not u.superseded and u.value != digest(b""))
    return next((u, c.first_seen[key]) for u in acks if (key := (u.node, u.seq, u.value)) in c.first_seen)


def just_before(c: Checker, update: Update) -> View:
    return next(v for v in reversed(c.chain) if v.seqs[update.node] < update.seq)


def add_scan(c: Checker, like: View, start: int, clock: int = 0) -> None:
    c.history.views.append(replace(like, kind="scan", start=start, end=start + 1, own_seq=0, clock=clock))


def changed(items: tuple[int, ...], slot: int, by: int) -> tuple[int, ...]:
    return tuple(item + by * (i == slot) for i, item in enumerate(items))


@plant("lost")
def stale_scan_a_microsecond_after_an_ack(c: Checker) -> None:
    later = c.acks[len(c.acks) // 2 :]
    update = next(u for u in later if all(v.end > u.end + 1 or v.seqs[u.node] < u.seq for v in c.views))
    add_scan(c, just_before(c, update), update.end + 1)


@plant("backward")
def scan_older_than_an_earlier_scan(c: Checker) -> None:
    update, view = shown_ack(c)
    add_scan(c, just_before(c, update), view.end + 1)
    c.history.updates = [replace(u, status=0, seq=0) for u in c.updates]


@plant("incomparable")
def mixed_view(c: Checker) -> None:
    view = c.chain[len(c.chain) // 2]
    c.history.views.append(replace(view, seqs=changed(changed(view.seqs, 0, 1), 1, -1)))


def add_part(c: Checker, like: View, slots: list[int], start: int) -> Part:
    entries = {slot: (like.seqs[slot], like.values[slot]) for slot in slots}
    c.history.parts.append(Part(0, like.node, start, start + 1, entries))
    return c.history.parts[-1]


@plant("stale-part")
def part_lacks_an_acknowledged_update(c: Checker) -> None:
    update, _ = shown_ack(c)
    add_part(c, just_before(c, update), [update.node], update.end + 1)


@plant("stale-part")
def scan_older_than_an_earlier_part(c: Checker) -> None:
    add_part(c, c.chain[-1], [0], c.scans[0].start - 2)


@plant("mixed-part")
def part_of_two_views(c: Checker) -> None:
    add_part(c, c.chain[-1], [0], c.views[-1].end).entries[1] = (0, "")


@plant("two-values")
def rival_value_in_a_part(c: Checker) -> None:
    add_part(c, c.chain[-1], [0], c.views[-1].end).entries[0] = (c.chain[-1].seqs[0], "rival")


@plant("two-values")
def rival_value(c: Checker) -> None:
    view = c.chain[-1]
    c.history.views.append(replace(view, values=("rival", *view.values[1:])))


@plant("two-values")
def ack_for_another_value(c: Checker) -> None:
    shown_ack(c)[0].value = "another"


@plant("oversold")
def grants_just_over_the_limit(c: Checker) -> None:
    c.history.grants = [Grant(node, 0, LIMIT // 4 + (node == 0)) for node in range(4)]


@plant("oversold")
def grants_just_over_a_rating(c: Checker) -> None:
    c.history.grants = [Grant(0, 0, RATING), Grant(0, 0, 1)]


@plant("forged")
def value_that_nobody_sent(c: Checker) -> None:
    c.history.updates.remove(shown_ack(c)[0])


@plant("void")
def correct_slot_made_void(c: Checker) -> None:
    view = c.chain[-1]
    c.history.views.append(replace(view, seqs=changed(view.seqs, 0, 1), values=(VOID, *view.values[1:])))


@plant("refused")
def refused_update_takes_effect(c: Checker) -> None:
    shown_ack(c)[0].status = 503


@plant("future")
def value_seen_before_it_was_sent(c: Checker) -> None:
    update, view = shown_ack(c)
    update.start = view.end + 1


@plant("causality")
def later_update_without_an_earlier_one(c: Checker) -> None:
    update, view = shown_ack(c)
    other = next(u for u in c.acks if u.node != update.node and u.seq > view.seqs[u.node])
    other.start, other.end = update.start - 2, update.start - 1


@plant("old-seq")
def seq_used_again(c: Checker) -> None:
    update, _ = shown_ack(c)
    c.history.updates.append(replace(update, start=update.end + 1, end=update.end + 2))


@plant("order")
def old_value_comes_back(c: Checker) -> None:
    update, last = shown_ack(c)[0], c.chain[-1]
    values = tuple(update.value if slot == update.node else value for slot, value in enumerate(last.values))
    c.history.views.append(replace(last, seqs=changed(last.seqs, update.node, 1000), values=values, id="new"))


@plant("pipeline")
def pipelined_updates_swapped(c: Checker) -> None:
    piped = (u for u in c.acks if u.lane)
    a, b = next(
        (a, b) for a, b in pairwise(piped) if (a.node, a.lane) == (b.node, b.lane) and not b.superseded
    )
    a.number, b.number = b.number, a.number


@plant("superseded")
def superseded_by_itself(c: Checker) -> None:
    shown_ack(c)[0].superseded = True


@plant("round")
def old_view_in_a_higher_round(c: Checker) -> None:
    c.chain[len(c.chain) // 2].round = c.chain[-1].round + 1


@plant("id")
def one_id_for_two_views(c: Checker) -> None:
    c.chain[-1].id = c.chain[0].id


@plant("id")
def two_ids_for_one_view(c: Checker) -> None:
    c.history.views.append(replace(last := c.chain[-1], id="another", round=last.round + 1))


@plant("id")
def two_ids_long_after_a_claim(c: Checker) -> None:
    first = min(c.acks, key=lambda u: u.start)
    c.history.grants, c.history.claims = [Grant(first.node, 0, 1)], [(first.node, first.start - 1)]
    c.history.views.append(replace(last := c.chain[-1], id="another", round=last.round + 1))


@plant("shape")
def writer_forgotten_for_no_reason(c: Checker) -> None:
    c.history.forgotten = [(0, 0, c.views[-1].end)]


@plant("id")
def id_comes_back_among_claims(c: Checker) -> None:
    last = c.chain[-1]
    c.history.claims = [(0, last.end)]
    for later, name in enumerate(["another", last.id], 1):
        c.history.views.append(replace(last, id=name, round=last.round + later))


@plant("watch")
def watch_goes_back(c: Checker) -> None:
    view = next(v for v in reversed(c.views) if v.kind == "watch")
    c.history.views.append(replace(view, end=view.end + 1, seqs=changed(view.seqs, 0, -1)))


@plant("own-update")
def update_then_scan_without_the_update(c: Checker) -> None:
    view = next(v for v in c.views if v.own_seq)
    view.own_seq = view.seqs[view.node] + 1


@plant("no-quorum")
def answer_while_cut_off(c: Checker) -> None:
    scan = c.scans[0]
    c.history.windows.append(Window("cut", [scan.node], scan.start, scan.end, "a cut"))


@plant("stall")
def node_stops_serving(c: Checker) -> None:
    c.history.views = [v for v in c.views if v.node or v.end < c.history.windows[-1].start]


@plant("slander")
def correct_node_accused(c: Checker) -> None:
    c.history.accusations.append((0, 1, "equivocators"))


@plant("muted")
def correct_peer_muted(c: Checker) -> None:
    c.history.deeds = c.history.deeds | {(0, "mute")}


@plant("shape")
def undocumented_error(c: Checker) -> None:
    c.history.errors.append((0, 500, "internal"))


def retirement(c: Checker) -> Roster:
    return next(r for r in c.history.rosters.values() if r.retired)


def rekeying(c: Checker) -> Roster:
    return next(r for r in c.history.rosters.values() if set(r.shut_out) - set(r.retired))


def first_view(c: Checker, roster: Roster) -> View:
    return next(v for v in c.views if v.round >= roster.number * ROSTER_SPAN)


def last_old_write(c: Checker, roster: Roster) -> Update:
    """The last update that a view showed, of a key that the roster shut out."""
    old = [(u, seq) for u, seq in c.shown() if u.node in roster.shut_out and u.key < roster.number]
    return max(old, key=lambda pair: pair[1])[0]


@plant("lost", ROSTER_PLANTS)
def hand_over_drops_the_retired_slot(c: Checker) -> None:
    roster = retirement(c)
    c.history.views = [v for v in c.views if v.round >= roster.number * ROSTER_SPAN]
    for view in c.history.views:
        view.seqs = changed(view.seqs, roster.retired[0], -view.seqs[roster.retired[0]])


@plant("backward", ROSTER_PLANTS)
def scan_without_an_added_slot(c: Checker) -> None:
    add_scan(c, next(v for v in reversed(c.chain) if v.slots < len(v.seqs)), c.views[-1].end + 1)
    c.history.updates = [replace(u, status=0, seq=0) for u in c.updates]


@plant("roster", ROSTER_PLANTS)
def added_slot_not_listed(c: Checker) -> None:
    c.chain[-1].slots -= 1


@plant("roster", ROSTER_PLANTS)
def retired_slot_not_marked(c: Checker) -> None:
    first_view(c, retirement(c)).retired = []


@plant("roster", ROSTER_PLANTS)
def roster_that_nobody_signed(c: Checker) -> None:
    c.chain[-1].round += ROSTER_SPAN


@plant("roster", ROSTER_PLANTS)
def roster_before_it_was_signed(c: Checker) -> None:
    retirement(c).signed = first_view(c, retirement(c)).end + 1


@plant("old-roster", ROSTER_PLANTS)
def scan_under_the_last_roster(c: Checker) -> None:
    roster = retirement(c)
    old = next(v for v in reversed(c.chain) if v.round < roster.number * ROSTER_SPAN)
    add_scan(c, old, (roster.in_force or 0) + 1)


@plant("shut-out", ROSTER_PLANTS)
def retired_slot_changes(c: Checker) -> None:
    c.chain[-1].seqs = changed(c.chain[-1].seqs, retirement(c).retired[0], ROSTER_SPAN)


@plant("shut-out", ROSTER_PLANTS)
def retired_key_takes_a_late_update(c: Checker) -> None:
    last_old_write(c, retirement(c)).start = (retirement(c).in_force or 0) + 1


@plant("shut-out", ROSTER_PLANTS)
def replaced_key_takes_a_late_update(c: Checker) -> None:
    last_old_write(c, rekeying(c)).start = (rekeying(c).in_force or 0) + 1


@plant("shut-out", ROSTER_PLANTS)
def replaced_key_writes_under_the_new_roster(c: Checker) -> None:
    roster = rekeying(c)
    update = next(u for u in c.acks if u.node in roster.shut_out and u.key == roster.number)
    update.key, roster.in_force = 0, None


@plant("stall", ROSTER_PLANTS)
def new_site_never_serves(c: Checker) -> None:
    c.history.views = [v for v in c.views if v.node < c.chain[0].slots]


def broken_rules(history: History, skew: int = 0) -> set[str]:
    return {rule for rule, _ in Checker(history, set(), skew).violations()}


def respects_clock_error(history: History) -> bool:
    """Wrong clocks within the bound raise no alarm, and a stale scan beyond it still does."""
    history, skew = copy.deepcopy(history), 200_000
    history.windows.clear()
    ops: list[Update | View | Part] = [*history.updates, *history.views, *history.parts]
    for op in ops:
        op.clock = op.node % 2
        op.start, op.end = op.start + skew * op.clock, op.end + skew * op.clock
    # A node's starts and claims are dated by the same clock as its calls.
    for events in history.starts, history.claims:
        events[:] = [(node, at + skew * (node % 2)) for node, at in events]
    if broken_rules(history, skew) or not broken_rules(history):
        return False
    checker = Checker(history, set(), skew)
    update, _ = shown_ack(checker)
    add_scan(checker, just_before(checker, update), update.end + skew + 1, clock=2)
    return bool(broken_rules(history, skew) & {"lost", "backward"})


def verdict(history: History) -> tuple[bool, str]:
    plants = ROSTER_PLANTS if len(history.rosters) > 1 else PLANTS
    missed = [] if respects_clock_error(history) else ["clock error"]
    for rule, change in plants:
        changed_history = replace(
            history,
            updates=[replace(update) for update in history.updates],
            views=[replace(view) for view in history.views],
            parts=history.parts[:],
            windows=history.windows[:],
            rosters={number: replace(roster) for number, roster in history.rosters.items()},
            errors=history.errors[:],
            accusations=history.accusations[:],
        )
        change(Checker(changed_history, set(), 0))
        if rule not in broken_rules(changed_history):
            missed.append(change.__name__)
    return (
        not missed,
        f"the checker MISSED {missed}" if missed else f"caught {len(plants) + 1} planted violations",
    )
