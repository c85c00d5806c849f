"""What a site publishes, and what one site can believe of the others."""

import math
import time
from collections import Counter
from typing import Annotated, Literal

import msgspec

import stillframe

LINE_KW = 1000
"""The most that all sites together may sell for one delivery period."""

SITE_KW = 600
"""The most that one site can deliver, and so the most that a lying site can keep from the rest."""

PERIODS_AHEAD_MAX = 2
"""The grid takes bids for this period and the next, and a clock may be a period slow."""

SHELVED_MAX = 4
"""The most earlier claims that a site lists one by one, in case a later one is misdated."""

SILENT_SECONDS = 2.0
"""A value that has not changed for this long no longer describes its site."""

State = Literal["live", "silent", "invalid", "lying", "retired"]

SlotNumber = Annotated[int, msgspec.Meta(ge=0, le=65535)]
"""Larger numbers can be chosen to hash alike, which makes a set of them slow."""


def are_sales_over(made_by: float, period_seconds: float) -> bool:
    """Whether all that was sold by that `time.monotonic()` is delivered. This needs no date."""
    return time.monotonic() - made_by > (PERIODS_AHEAD_MAX + 1) * period_seconds


class Claim(msgspec.Struct, frozen=True):
    """This site has sold at most `kw` for `period`, and nothing for later ones."""

    period: int
    kw: Annotated[int, msgspec.Meta(ge=0, le=SITE_KW)]

    def kw_in(self, period: int) -> int:
        # A site that has moved on no longer says what it sold earlier, so assume the worst.
        return SITE_KW if self.period > period else self.kw if self.period == period else 0

    def kw_if_dated_right(self, period: int) -> int:
        """Periods long before its own were over when the claim was made. This needs no clock."""
        return self.kw_in(period) if self.period - period <= PERIODS_AHEAD_MAX else 0

    def plus(self, period: int, kw: int) -> "Claim":
        return Claim(period, self.kw_in(period) + kw)


class Span(Claim, frozen=True):
    """A claim that also stands for the site's full rating in each earlier period from `first`."""

    first: int

    def kw_if_dated_right(self, period: int) -> int:
        return self.kw_in(period) if self.first <= period else 0

    def join(self, other: "Span") -> "Span":
        period, kw = max((self.period, self.kw), (other.period, other.kw))
        return Span(period, kw, min(self.first, other.first))


class Report(Claim, frozen=True):
    """A slot's value: the claim, the site's clock, and telemetry as JSON that is not yet parsed."""

    time: float = 0.0
    telemetry: msgspec.Raw = msgspec.Raw(b"null")
    shelved: Annotated[tuple[Claim, ...], msgspec.Meta(max_length=SHELVED_MAX)] = ()
    """Earlier claims, oldest first. Any of its clocks may have been wrong."""
    opened_at: int = 0
    """The round in which its agent opened. Unlike a slot's seq, that never goes back."""
    retired_waited_out: int = 0
    """How many retired slots there are whose sales the site knows to be over."""
    waited_out: int | None = None
    """The last restart after a disaster whose lost sales the site knows to be over."""
    caught: frozenset[SlotNumber] = frozenset()
    """The slots that it has seen lying or lose their key, while a hidden sale can still be open."""
    overflow: Span | None = None
    """Covers the claims that `shelved` had no room for, until their sales are over."""
    key_from_seq: int | None = None
    """The `from_seq` of the slot's newest key that the agent knew of, or 0 for the first key."""

    def kw_in(self, period: int) -> int:
        earlier = filter(None, (*self.shelved, self.overflow))
        return max([self.claim.kw_in(period), *(c.kw_if_dated_right(period) for c in earlier)])

    @property
    def claim(self) -> Claim:
        return Claim(self.period, self.kw)


class Fleet:
    """The newest view, and how long ago each of its values last changed."""

    def __init__(self) -> None:
        self.view = stillframe.View(round=0, id="0" * 64, slots=())
        self.equivocators: tuple[int, ...] = ()
        """From the node's status."""
        self._began = -math.inf
        self._changed: dict[int, float] = {}
        self._first_seen: dict[int, float] = {}
        self._outlived: dict[int, bytes | None] = {}
        """The values that have stood for so long that all sales before them are over."""
        self._retired_at: dict[int, float] = {}
        """When this process first saw each slot retired."""
        self.retired_waited_out: set[int] = set()
        self._restart: tuple[int | None, float] = None, 0.0
        """The last restart after a disaster, and when this process first saw it."""
        self.waited_out: int | None = None
        self.caught: dict[int, float] = {}
        """For each slot that was seen lying, when its mark was first seen gone."""
        self._new_keys: set[stillframe.NewKey] = set()

    def observe(self, view: stillframe.View, began: float) -> None:
        """Takes the scan that followed the last one, and began at that `time.monotonic()`."""
        # Seqs would not do: a dead agent's value may be signed again. A change is dated as early
        # as it can have been, so that no value passes for new after a gap between scans.
        for old, new in zip(self.view.slots, view.slots, strict=False):
            if old.value != new.value:
                self._changed[new.slot] = self._began
                self._first_seen.pop(new.slot, None)
        self.view, self._began = view, began

    def note_retired(self, period_seconds: float) -> None:
        """A retired slot may hold a thief's claim. It counts in full until its sales are over."""
        for slot in self.view.retired:
            if are_sales_over(self._retired_at.setdefault(slot, time.monotonic()), period_seconds):
                self.retired_waited_out.add(slot)

    def note_restart(self, period_seconds: float) -> None:
        """A restart may have lost any site's sales, so none sells until their periods are over.

        That takes no date: after a disaster, any clock may be wrong, and the view's times are old.
        """
        if self._restart[0] != self.view.restarted:
            self._restart = self.view.restarted, time.monotonic()
        if are_sales_over(self._restart[1], period_seconds):
            self.waited_out = self.view.restarted

    def note_lies(self, period_seconds: float) -> None:
        """A new key or a retirement clears a slot's mark, but leaves the thief's claim in it."""
        self.caught = {
            slot: min(gone, time.monotonic())
            for slot, gone in self.caught.items()
            if not are_sales_over(gone, period_seconds)
        }
        self._outlived = {}
        for slot in self.view.slots:
            if self._is_lying(slot) and slot.slot not in self.view.retired:
                self.caught[slot.slot] = math.inf
            first_seen = self._first_seen.setdefault(slot.slot, time.monotonic())
            if are_sales_over(first_seen, period_seconds):
                self._outlived[slot.slot] = slot.value

    def note_keys(self, keys: tuple[stillframe.NewKey, ...], view: stillframe.View) -> None:
        """A key is replaced because it may be stolen, so its claim is doubted with no witness."""
        for key in set(keys) - self._new_keys:
            if key.slot < len(view.slots) and self._predates(view.slots[key.slot], key):
                self._new_keys.add(key)
                self.caught[key.slot] = time.monotonic()

    def doubted(self, view: stillframe.View) -> set[int]:
        """The slots whose claim may be a thief's, as this site, their own or f+1 sites say."""
        reports = self._member_reports(view)
        lists = {slot: report.caught for slot, report in reports.items() if report}
        named = Counter(slot for caught in lists.values() for slot in caught)
        faults = (len(reports) - 1) // 3
        said = {slot for slot, sites in named.items() if sites > faults}
        # A site that dies while it doubts itself never takes that back.
        own = (slot for slot, caught in lists.items() if slot in caught)
        said.update(slot for slot in own if view.slots[slot].value != self._outlived.get(slot))
        return said | self.caught.keys()

    def report(self, slot: stillframe.Slot) -> Report | None:
        """`None` if the slot cannot be believed. A compromised site can write anything."""
        if self._is_lying(slot):
            return None
        if slot.value is None:
            return Report(period=0, kw=0) if slot.seq == 0 else None
        try:
            return msgspec.json.decode(slot.value, type=Report)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            return None

    def state(self, slot: stillframe.Slot) -> State:
        """Only a live site's telemetry should be acted on."""
        if slot.slot in self.view.retired:
            return "retired"
        if self._is_lying(slot):
            return "lying"
        if self.report(slot) is None:
            return "invalid"
        age = time.monotonic() - self._changed.get(slot.slot, -math.inf)
        return "live" if age < SILENT_SECONDS else "silent"

    def fits(self, site: int, claim: Claim, view: stillframe.View) -> bool:
        """Whether the line has room for `claim`. A silent site may have sold all that it claims."""
        doubted = self.doubted(view)
        if view.restarted not in (None, self.waited_out) or site in doubted:
            return False
        doubted.update(view.retired)
        # A retired site's last value stays for good, so it must not count for good.
        gone = self.retired_waited_out.intersection(view.retired)
        others = (slot for slot in view.slots if slot.slot != site and slot.slot not in gone)
        taken = sum(self._taken(slot, claim.period, slot.slot in doubted) for slot in others)
        return claim.kw <= SITE_KW and taken + claim.kw <= LINE_KW

    def time(self) -> float:
        """The latest time that f+1 sites give.

        Liars cannot move it past every honest clock, and f silent sites and a slow clock cannot
        hold it back.
        """
        reports = self._member_reports(self.view).values()
        times = [report.time if report else 0.0 for report in reports]
        return sorted(times, reverse=True)[(len(times) - 1) // 3]

    def _member_reports(self, view: stillframe.View) -> dict[int, Report | None]:
        members = (slot for slot in view.slots if slot.slot not in view.retired)
        return {slot.slot: self.report(slot) for slot in members}

    def _predates(self, slot: stillframe.Slot, key: stillframe.NewKey) -> bool:
        """Whether an earlier key signed the claim, or an agent that knew no better passed it on."""
        if slot.seq < key.from_seq:
            return slot.seq > 0
        known = report.key_from_seq if (report := self.report(slot)) else None
        return known is not None and known < key.from_seq

    def _taken(self, slot: stillframe.Slot, period: int, is_doubted: bool) -> int:
        report = self.report(slot)
        return report.kw_in(period) if report and not is_doubted else SITE_KW

    def _is_lying(self, slot: stillframe.Slot) -> bool:
        return slot.void or slot.equivocated or slot.slot in self.equivocators
