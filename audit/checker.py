"""Checks a history against the promises. promises.md says which rule tests which."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator, Set
from itertools import pairwise
from operator import attrgetter, ge

from .market import oversold
from .parts import off_the_chain, stale
from .record import ROSTER_SPAN, VOID, History, Part, Roster, Update, View

Violation = tuple[str, str]  # The rule, and the evidence.

DOCUMENTED_ERRORS = {
    400: {"bad_request"},
    403: {"forbidden"},
    408: {"request_timeout"},
    409: {"fenced", "stale_ticket", "writer_forgotten"},
    413: {"value_too_large"},
    503: {"overloaded", "stopped", "no_quorum", "empty_disk", "catching_up", "disk_hangs"},
    504: {"stopped", "no_quorum", "empty_disk", "catching_up", "disk_hangs", "timeout"},
}
FINAL_WINDOW = 15_000_000  # Every node must be served this near the end of its record.


def show(op: Update | View | Part) -> str:
    span = f"at node {op.node} from {op.start / 1e6:.6f} to {op.end / 1e6:.6f}"
    if isinstance(op, Part):
        return f"scan of chosen slots {span} ({op.entries})"
    if isinstance(op, View):
        return f"{op.kind} {span} (round {op.round})"
    return f"update {op.value} {span} (status {op.status}, seq {op.seq}{', superseded' * op.superseded})"


def behind(view: View, other: View) -> str:
    """Names a slot in which a view is older than another, if there is one."""
    if all(map(ge, view.seqs, other.seqs)):
        return ""
    slot = next(s for s, (a, b) in enumerate(zip(view.seqs, other.seqs, strict=True)) if a < b)
    return f"{show(view)} has {slot}@{view.seqs[slot]}, but {show(other)} has {slot}@{other.seqs[slot]}"


class Checker:
    """Judges the answers of all nodes but the liars. Two clocks differ by at most `skew` microseconds."""

    def __init__(self, history: History, liars: Set[int], skew: int) -> None:
        self.history, self.liars, self.skew = history, liars, skew
        self.updates = [u for u in history.updates if u.node not in liars]
        self.acks = [u for u in self.updates if u.status == 200]
        self.views = sorted((v for v in history.views if v.node not in liars), key=attrgetter("end"))
        self.scans = [v for v in self.views if v.kind != "watch"]
        self.chain = sorted(self.views, key=lambda v: sum(v.seqs))
        self.parts = [p for p in history.parts if p.node not in liars]
        self.grants = [g for g in history.grants if g.node not in liars]
        # Only these slots' writers are on record.
        self.driven = set(history.last_seen) - liars
        self.sent: dict[tuple[int, str], list[Update]] = defaultdict(list)
        for update in self.updates:
            self.sent[update.node, update.value].append(update)
        # For each (slot, seq, value), the first view to be received with it.
        self.first_seen: dict[tuple[int, int, str], View] = {}
        for view in self.views:
            for entry in zip(range(len(view.seqs)), view.seqs, view.values, strict=True):
                self.first_seen.setdefault(entry, view)

    def violations(self) -> Iterator[Violation]:
        if not self.views:
            yield "shape", "there are no views"
            return
        for rule in (
            self.answers,
            self.values,
            self.one_chain,
            self.real_time,
            self.chosen_slots,
            self.order,
            self.rosters,
            self.old_keys,
            self.progress,
        ):
            yield from rule()
        yield from (("oversold", evidence) for evidence in oversold(self.grants))

    def answers(self) -> Iterator[Violation]:
        """What can be judged from one answer alone."""
        for node, rule, text in self.history.complaints:
            if node not in self.liars:
                yield rule, f"node {node}: {text}"
        for node, status, code in set(self.history.errors):
            if node not in self.liars and code not in DOCUMENTED_ERRORS.get(status, ()):
                yield "shape", f"node {node} gave the undocumented error {status} {code}"
        for node, roster, at in self.history.forgotten:
            changes = (r for r in self.history.rosters.values() if r.signed < at + self.skew)
            if node not in self.liars and not any(r.number > roster for r in changes):
                yield "shape", f"node {node} forgot a writer, with no restart and no change of the roster"
        for node, accused, what in self.history.accusations:
            if node not in self.liars and accused not in self.liars:
                yield "slander", f"node {node} lists correct node {accused} under {what}"
        for node in self.doers("mute") if not self.liars else ():
            yield "muted", f"node {node} left a connection unread, though no peer lied"
        for view in self.scans:
            if view.seqs[view.node] < view.own_seq:
                yield "own-update", f"{show(view)} lacks its own update, at seq {view.own_seq}"

    def doers(self, deed: str) -> list[int]:
        return sorted(node for node, what in self.history.deeds if what == deed and node not in self.liars)

    def values(self) -> Iterator[Violation]:
        held = {(u.node, u.seq): (u.value, show(u)) for u in self.acks if not u.superseded}
        for update in self.acks:
            value, where = held.get((update.node, update.seq), (update.value, ""))
            if not update.superseded and value != update.value:
                yield "two-values", f"{show(update)} against {where}"
        shown: list[tuple[tuple[int, int, str], View | Part]] = [*self.first_seen.items()]
        shown += [((slot, *entry), part) for part in self.parts for slot, entry in part.entries.items()]
        for (slot, seq, value), view in shown:
            where = f"{slot}@{seq} is {value} in {show(view)}"
            if held.setdefault((slot, seq), (value, where))[0] != value:
                yield "two-values", f"{where}, against {held[slot, seq][1]}"
            if seq == 0 or slot not in self.driven:
                continue
            sent = self.sent.get((slot, value), [])
            taken = [u for u in sent if not (400 <= u.status < 500 or u.status == 503)]
            if value == VOID:
                yield "void", f"{where}, though its owner is correct"
            elif not sent:
                yield "forged", f"{where}, which nobody sent there"
            elif not taken:
                yield "refused", f"{where}, from the refused {show(sent[0])}"
            elif all(u.start > view.end + self.skew * (u.clock != view.clock) for u in taken):
                yield "future", f"{where}, before {show(taken[0])}"

    def one_chain(self) -> Iterator[Violation]:
        for lower, higher in pairwise(self.chain):
            if why := behind(higher, lower):
                yield "incomparable", f"{why}, and the first is no lighter"
        for lower, higher in pairwise(sorted(self.chain, key=attrgetter("round"))):
            if lower.round < higher.round and (why := behind(higher, lower)):
                yield "round", why
        streams: dict[tuple[int, int], View] = {}
        for view in self.views:
            if view.kind == "watch":
                if why := behind(view, streams.get((view.node, view.start), view)):
                    yield "watch", why
                streams[view.node, view.start] = view
        yield from self.ids()

    def ids(self) -> Iterator[Violation]:
        """An id names one view, and a view has one id.

        A claim, or a process's take of its slot, changes a view and none of its slots. Only then may equal
        slots have several ids, one after another: an id never comes back in a later round than the next's.
        """
        by_id: dict[str, list[View]] = defaultdict(list)
        for view in sorted(self.views, key=attrgetter("round")):
            by_id[view.id].append(view)
            if (first := by_id[view.id][0]).seqs != view.seqs:
                yield "id", f"{show(view)} and {show(first)} have one id and different slots"
        latest: dict[tuple[int, ...], View] = {}  # For each number of slots.
        for views in sorted(by_id.values(), key=lambda views: (views[0].round, views[-1].round)):
            view, seqs = views[0], views[0].seqs[: views[0].slots]
            other = latest.get(seqs)
            if other and (
                view.round < other.round or not (self.may_be_claims(view) or self.may_be_take(view, other))
            ):
                yield "id", f"{show(view)} and {show(other)} have equal slots and different ids"
            latest[seqs] = views[-1]

    def may_be_claims(self, view: View) -> bool:
        """Whether a reservation had begun, and the view is not past the two updates after it.

        Its last write may follow its answer, and then takes turns with values."""
        claims = (it for it in self.history.claims if it[1] <= view.end + self.skew)
        return any(self.values_since(node, at, view) < 2 for node, at in claims)

    def may_be_take(self, view: View, earlier: View) -> bool:
        """Whether the roster has changed, or a process had yet to write under it, and may have had a call."""
        roster, end = view.round // ROSTER_SPAN, view.end + self.skew
        if earlier.round // ROSTER_SPAN != roster or self.liars:
            return True
        for node in {u.node for u in self.updates if u.start <= end and not 0 < u.seq <= view.seqs[u.node]}:
            starts = [at for slot, at in self.history.starts if slot == node]
            # Only a run that starts the nodes itself knows when they start.
            is_new = not starts or any(at <= end and not self.values_since(node, at, view) for at in starts)
            if is_new or view.seqs[node] <= roster * ROSTER_SPAN:
                return True
        return False

    def values_since(self, node: int, at: int, view: View) -> int:
        """How many of the node's values the view is past, of those whose updates began after `at`."""
        return len({u.seq for u in self.acks if u.node == node and u.start > at and u.seq < view.seqs[node]})

    def real_time(self) -> Iterator[Violation]:
        """Whatever began after an answer was received must come after it in the chain.

        So a scan covers every earlier answer, and so does the first view that includes an update.
        """
        duties: list[tuple[Update | View, View | None]] = [(scan, scan) for scan in self.scans]
        for update, seq in self.placed():
            at = bisect_left(self.chain, seq, key=lambda v: v.seqs[update.node])
            duties.append((update, self.chain[at] if at < len(self.chain) else None))
        duties.sort(key=lambda duty: duty[0].start)
        answers: list[Update | View] = [*self.acks, *self.views]
        answers.sort(key=attrgetter("end"))
        yield from self.sweep(answers, duties, self.skew)
        for clock in {answer.clock for answer in answers} if self.skew else ():
            own = [duty for duty in duties if duty[0].clock == clock]
            yield from self.sweep([a for a in answers if a.clock == clock], own, 0)

    def chosen_slots(self) -> Iterator[Violation]:
        for part, view in off_the_chain(self.parts, self.chain):
            yield "mixed-part", f"{show(part)} is not comparable with {show(view)}"
        missed = [*stale(self.parts, [*self.acks, *self.views, *self.parts], self.skew)]
        for scan, answer in [*missed, *stale(self.scans, [*self.parts], self.skew)]:
            yield "stale-part", f"{show(scan)} does not cover {show(answer)}"

    def placed(self) -> Iterator[tuple[Update, int]]:
        """Pairs of an update and a seq that holds it or a newer one."""
        yield from ((update, update.seq) for update in self.acks)
        yield from ((update, seq) for update, seq in self.shown() if seq != update.seq)

    def shown(self) -> Iterator[tuple[Update, int]]:
        """Pairs of an update and a seq at which a view held its very value."""
        for slot, seq, value in self.first_seen:
            if len(sent := self.sent.get((slot, value), [])) == 1:
                yield sent[0], seq

    def sweep(
        self, answers: list[Update | View], duties: list[tuple[Update | View, View | None]], margin: int
    ) -> Iterator[Violation]:
        known = [0] * len(self.views[0].seqs)
        source: dict[int, Update | View] = {}
        acked: dict[int, Update] = {}
        heaviest, at = -1, 0
        for op, view in duties:
            while at < len(answers) and answers[at].end + margin < op.start:
                answer, at = answers[at], at + 1
                news: list[tuple[int, int]] = []
                if isinstance(answer, Update):
                    news = [(answer.node, answer.seq)]
                    acked[answer.node] = max(acked.get(answer.node, answer), answer, key=attrgetter("seq"))
                elif (weight := sum(answer.seqs)) > heaviest:
                    heaviest, news = weight, list(enumerate(answer.seqs))
                for slot, seq in news:
                    if seq > known[slot]:
                        known[slot], source[slot] = seq, answer
            if isinstance(op, Update) and 0 < op.seq <= known[op.node]:
                yield "old-seq", f"{show(op)} began after {show(source[op.node])} had seq {known[op.node]}"
            if not view or all(map(ge, view.seqs, known)):
                continue
            # An acknowledged update is lost even if a view has shown a later one.
            seen = [(slot, seq, source[slot]) for slot, seq in enumerate(known) if seq]
            seen += [(slot, ack.seq, ack) for slot, ack in acked.items()]
            missed = {type(by): (slot, seq, by) for slot, seq, by in seen if view.seqs[slot] < seq}
            for kind, (slot, seq, by) in missed.items():
                why = f"{show(view)} has {slot}@{view.seqs[slot]}, but {show(by)} had {seq}"
                if isinstance(op, Update):
                    yield "causality", f"{why} before {show(op)}, which it includes"
                else:
                    yield "lost" if kind is Update else "backward", why

    def order(self) -> Iterator[Violation]:
        """A slot never goes back to an update that arrived before one that it has reached."""
        holders = {(u.node, seq): u for u, seq in self.shown()}
        holders.update(((u.node, u.seq), u) for u in self.acks if not u.superseded)
        # At one seq, the updates that it stands for come before the one that it holds.
        points = [(u.node, seq, False, u) for u, seq in self.placed()]
        points += [(node, seq, True, u) for (node, seq), u in holders.items()]
        latest: dict[tuple[int, int], Update] = {}
        in_lane: dict[tuple[int, int, tuple[int, int] | None], Update] = {}
        for node, seq, is_holder, update in sorted(points, key=lambda point: point[:3]):
            owner = (node, update.key)
            last = latest[owner] = max(latest.get(owner, update), update, key=attrgetter("start"))
            key = (*owner, update.lane)
            piped = in_lane[key] = max(in_lane.get(key, update), update, key=attrgetter("number"))
            if not is_holder:
                continue
            margin = self.skew * (update.clock != last.clock)
            if update.status in (200, 504) and update.end + margin < last.start:
                yield "order", f"{node}@{seq} holds {show(update)}, though it had reached {show(last)}"
            if update.lane and update is not piped:
                yield "pipeline", f"{node}@{seq} holds {show(update)}, though it had reached {show(piped)}"
            if update.superseded and update.seq == seq:
                yield "superseded", f"{node}@{seq} holds the very value of {show(update)}"

    def rosters(self) -> Iterator[Violation]:
        """A view lists the slots of the roster that its round belongs to, and that was in force."""
        rosters = self.history.rosters
        for view in self.views:
            number = view.round // ROSTER_SPAN
            roster = rosters.get(number)
            if number and (not roster or view.end + self.skew < roster.signed):
                yield "roster", f"{show(view)} is of roster {number}, which had not been signed"
            elif (view.slots, view.retired) != (
                (roster.slots, roster.retired) if roster else (self.chain[0].slots, [])
            ):
                yield "roster", f"{show(view)} has {view.slots} slots, with {view.retired} retired"
        for roster in rosters.values():
            for scan in self.scans if roster.in_force else ():
                if scan.round < roster.number * ROSTER_SPAN and self.after(roster, scan):
                    yield "old-roster", f"{show(scan)} began after roster {roster.number} was in force"

    def after(self, roster: Roster, op: Update | View) -> bool:
        return roster.in_force is not None and op.start > roster.in_force + self.skew

    def old_keys(self) -> Iterator[Violation]:
        """A key that was retired or replaced writes nothing more, though its process may run on."""
        placed, last = list(self.placed()), self.chain[-1]
        for roster in self.history.rosters.values():
            first_seq = roster.number * ROSTER_SPAN
            for slot in set(roster.shut_out) & set(roster.retired):
                if last.seqs[slot] >= first_seq:
                    yield "shut-out", f"{show(last)} has {slot}@{last.seqs[slot]}, after its retirement"
            for update, seq in placed:
                is_old = update.node in roster.shut_out and update.key < roster.number
                if is_old and (seq >= first_seq or self.after(roster, update)):
                    yield "shut-out", f"{show(update)} reached seq {seq}, despite roster {roster.number}"

    def progress(self) -> Iterator[Violation]:
        acks: dict[int, list[Update | View]] = defaultdict(list)
        scans: dict[int, list[Update | View]] = defaultdict(list)
        for update in self.acks:
            acks[update.node].append(update)
        for scan in self.scans:
            scans[scan.node].append(scan)
        for window in self.history.windows:
            for node in set(window.nodes) - self.liars:
                for name, done in ("update", acks[node]), ("scan", scans[node]):
                    inside = next(
                        (op for op in done if window.start <= op.start <= op.end <= window.end), None
                    )
                    if window.kind == "cut" and inside:
                        yield "no-quorum", f"{show(inside)} succeeded during {window.why}"
                    if window.kind == "served" and not inside:
                        seconds = (window.end - window.start) / 1e6
                        yield "stall", f"node {node} finished no {name} in {seconds:.0f} s, in {window.why}"
        for node in self.driven.difference(*(roster.retired for roster in self.history.rosters.values())):
            since = self.history.last_seen[node] - FINAL_WINDOW
            if not all(any(op.end > since for op in done) for done in (acks[node], scans[node])):
                yield "stall", f"node {node} was not serving when its record ended"

    def summary(self) -> str:
        updates = Counter(
            "superseded" if u.superseded else str(u.status or "unanswered") for u in self.updates
        )
        updates["pipelined"] = sum(1 for u in self.acks if u.lane)
        views = Counter(view.kind for view in self.views)
        views["chosen"] = len(self.parts)
        gap = max((b.end - a.end for a, b in pairwise(self.scans)), default=0)
        named = sorted({accused for node, accused, _ in self.history.accusations if node not in self.liars})
        collectors, muters = self.doers("collect"), self.doers("mute")
        return (
            f"{len(self.updates)} updates {dict(updates)}, {views.total()} views {dict(views)}, "
            f"longest time with no scan {gap / 1e6:.1f} s"
            + f", {len(self.history.rosters)} rosters" * (len(self.history.rosters) > 1)
            + f", {len(self.grants)} grants" * bool(self.grants)
            + f", caught lying {named}" * bool(named)
            + f", {len(collectors)} sent seals" * bool(collectors)
            + ", some slots void" * any(value == VOID for _, _, value in self.first_seen)
            + f", {len(muters)} muted a peer" * bool(muters)
        )


def verdict(history: History, liars: Set[int], skew: int) -> tuple[bool, str]:
    """Whether every promise was kept, and a report with a few examples of each broken rule."""
    checker = Checker(history, liars, skew)
    counts: Counter[str] = Counter()
    lines = [checker.summary()]
    for rule, evidence in checker.violations():
        counts[rule] += 1
        if counts[rule] <= 3:
            lines.append(f"VIOLATION {rule}: {evidence}")
    lines.append(f"FAILED {dict(counts)}" if counts else "no violation")
    return not counts, "\n".join(lines)
