"""A site's agent: it publishes telemetry, follows the fleet, and sells without overselling.

docs/dispatcher.md explains the rules.
"""

import asyncio
import itertools
import logging
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import TypeVar

import msgspec

import stillframe
from fleet import PERIODS_AHEAD_MAX, SITE_KW, Claim, Fleet, Report, State
from shelf import Shelf

UPDATES_A_SECOND = 20
SCANS_A_SECOND = 5

RIVAL_SECONDS = 0.5
"""Another agent that runs at this node writes within this time."""

TAKEOVER_SECONDS = 5.0
"""One that has opened writes its own report within this time, or this one takes the slot back."""

TIMEOUT_SECONDS_MAX = 600

STAMP_REFUSALS = ("fenced", "writer_forgotten")

T = TypeVar("T")

log = logging.getLogger("agent")


class Agent:
    """The only writer of its node's slot. Call `open`, then `reserve` while `run` runs."""

    def __init__(
        self,
        node: stillframe.AsyncClient,
        telemetry: Callable[[], object],
        period_seconds: float,
        clock: Callable[[], float] = time.time,
    ) -> None:
        self.node, self.telemetry = node, telemetry
        self.period_seconds, self.clock = period_seconds, clock
        self.fleet = Fleet()
        self.tally: Counter[str] = Counter()
        """Calls that have ended, by kind and outcome."""
        self.sold = Claim(period=0, kw=0)
        self._shelf = Shelf()
        self._asked: Claim | None = None
        self._selling = asyncio.Lock()
        self._writer: int | None = None
        self._is_doubted = False
        self._key_from_seq = 0
        self._is_fenced = False
        """The node has given the slot to another writer, who may or may not go on to use it."""
        self._reopening = asyncio.Lock()
        self._steps = itertools.count(1)
        self._states: dict[int, State] = {}

    async def open(self) -> None:
        """Takes over the slot, and shuts out every request that an earlier agent left behind."""
        status = await self.node.status()
        self.slot, self.fleet.equivocators = status.slot, status.equivocators
        while True:
            seq = await self._inherit()
            self._opened_at, self._restarted = self.fleet.view.round, self.fleet.view.restarted
            try:
                ack = await self._send_opening(seq)
                # The earlier agent may have sold since that scan, and only now can sell no more.
                if ack.superseded:
                    await self._inherit()
                    await self.node.update(self._value(), stamp=(ack.seq, next(self._steps)))
                self._writer = ack.seq
                return
            except stillframe.Refused as refusal:
                # Something opened since the scan: a rival, or a request that was given up on.
                if refusal.code not in STAMP_REFUSALS or await self._has_rival():
                    raise
            except stillframe.Unavailable as error:
                # The earlier agent wrote while the opening was on its way, or the node restarted.
                if error.code != "stale_ticket":
                    raise

    async def run(self) -> None:
        """Ends only if the node refuses a request, as it does once another agent has opened."""

        async def repeat(call: Callable[[], Awaitable[object]], rate: float) -> None:
            async for _ in ticks(rate):
                await self.attempt(call)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(repeat(self.scan, SCANS_A_SECOND))
            tasks.create_task(repeat(self.note_liars, 1))
            # An acknowledgment can take many ticks, so updates overlap.
            async for _ in ticks(UPDATES_A_SECOND):
                tasks.create_task(self.attempt(self.publish))

    async def reserve(self, period: int, kw: int) -> bool:
        """Whether the site may sell `kw` more for `period`. An error means no, too."""
        if kw <= 0:
            raise ValueError(f"a sale is above 0 kW, not {kw}")
        async with self._selling:
            so_far = self._report(self.sold).kw_in(period)
            claim, held = Claim(period, so_far + kw), self.fleet.view
            # This first look only spares the others a hopeless claim. The second one decides.
            if period > self._horizon() or not self.fleet.fits(self.slot, claim, held):
                return False
            # If the new date turns out to be wrong, the old claim must not go with it.
            if period > self.sold.period and self.sold.kw:
                self._shelf.add(self.sold, self.period_seconds)
            # Telemetry carries the claim from now on, so it may supersede this update.
            self._asked = claim
            try:
                _, view = await self._write(self.node.update_then_scan, since=held)
                await self._note_keys(view)
                if self._asked is None:
                    return False  # `_claim_all` has withdrawn it.
            finally:
                # Nothing is awaited from here to the sale, or telemetry would withdraw the claim.
                self._asked = None
            shown = self.fleet.report(view.slots[self.slot])
            if not (shown and shown.claim == claim and self.fleet.fits(self.slot, claim, view)):
                return False
            self.sold = claim
            return True

    async def publish(self) -> None:
        """Sends telemetry, and with it withdraws any claim that led to no sale."""
        await self._write(self.node.update)

    async def scan(self) -> None:
        began = time.monotonic()
        self.fleet.observe(await self.node.scan(since=self.fleet.view), began)
        self._shelf.expire(self.period_seconds)
        self.fleet.note_retired(self.period_seconds)
        self.fleet.note_restart(self.period_seconds)
        self.fleet.note_lies(self.period_seconds)
        # A thief or a wrong clock dated this claim, which would stop the site until that date. Or
        # the clocks are wrong now, so it goes on counting around that date.
        if self.sold.period > self._horizon():
            self._claim_all()
        self._doubt_own_claim()
        for slot in self.fleet.view.slots:
            state = self.fleet.state(slot)
            if self._states.get(slot.slot, "silent") != state:
                log.info("site %d: site %d is %s", self.slot, slot.slot, state)
                self._states[slot.slot] = state

    async def note_liars(self) -> stillframe.Status:
        status = await self._note_keys(self.fleet.view)
        self.fleet.equivocators = status.equivocators
        return status

    async def _note_keys(self, view: stillframe.View) -> stillframe.Status:
        """A status from after `view` has every key that was replaced before it."""
        status = await self.node.status()
        self.fleet.note_keys(status.rekeyed, view)
        # The key can change just before any write, so each report says which one it allows for.
        self._doubt_own_claim()
        own = (key.from_seq for key in status.rekeyed if key.slot == self.slot)
        self._key_from_seq = max([self._key_from_seq, *own])
        return status

    def _doubt_own_claim(self) -> None:
        """The claim that this agent inherited may have been a thief's."""
        was_doubted, self._is_doubted = self._is_doubted, self.slot in self.fleet.caught
        if self._is_doubted and not was_doubted:
            self._claim_all()

    def _claim_all(self) -> None:
        self._shelf.add(self.sold, self.period_seconds)
        # A bid that is under way would hide this claim behind its own.
        self.sold, self._asked = Claim(self._horizon(), SITE_KW), None

    async def attempt(self, call: Callable[[], Awaitable[object]]) -> bool:
        """Whether `call` got its answer. An outage is logged once for each kind in `tally`."""
        try:
            await call()
        except (stillframe.Unavailable, stillframe.OutcomeUnknown) as error:
            outcome = f"{call.__name__} {type(error).__name__} {error.code}"
            if not self.tally[outcome]:
                log.warning("%s: %s", outcome, error)
            self.tally[outcome] += 1
            return False
        self.tally[call.__name__] += 1
        return True

    async def _inherit(self) -> int:
        """Takes on what the slot says of this site. Returns its seq."""
        await self.scan()
        await self._note_keys(self.fleet.view)
        own = self.fleet.view.slots[self.slot]
        # The earlier agent may have sold all that it claimed, or anything if that is lost.
        report = self.fleet.report(own)
        self.sold = report.claim if report else Claim(self._horizon(), SITE_KW)
        self._shelf = Shelf(report)
        if self.slot in self.fleet.doubted(self.fleet.view):
            self._claim_all()
        if report:
            caught = report.caught.intersection(range(len(self.fleet.view.slots)))
            self.fleet.caught |= dict.fromkeys(caught, math.inf)
        if report and report.retired_waited_out == len(self.fleet.view.retired):
            self.fleet.retired_waited_out.update(self.fleet.view.retired)
        if report and report.waited_out == self.fleet.view.restarted:
            self.fleet.waited_out = report.waited_out
        return own.seq

    async def _write(self, update: Callable[..., Awaitable[T]], **options: object) -> T:
        """Sends the present value, as this agent's next step."""
        while True:
            writer = self._writer or await self._reopen()
            try:
                return await update(self._value(), stamp=(writer, next(self._steps)), **options)
            except stillframe.Refused as refusal:
                if refusal.code not in STAMP_REFUSALS:
                    raise
                if self._writer == writer:
                    self._writer, self._is_fenced = None, refusal.code == "fenced"

    async def _reopen(self) -> int:
        """A new writer. The node forgot or replaced the last, but the slot's value decides."""
        is_first = not self._reopening.locked()
        async with self._reopening:
            # The others share the first one's fate, so no queue grows while there is no quorum.
            if self._writer is None and not is_first:
                raise stillframe.Unavailable("reopening", "the agent has not got its slot back yet")
            deadline = time.monotonic() + TAKEOVER_SECONDS
            while self._writer is None:
                seq = await self._check_not_replaced()
                # An opening leaves this agent's report in place, so its successor has yet to write.
                if self._is_fenced and time.monotonic() < deadline:
                    await asyncio.sleep(1 / UPDATES_A_SECOND)
                    continue
                try:
                    ack = await self._send_opening(seq)
                except stillframe.Refused as refusal:
                    if refusal.code not in STAMP_REFUSALS:
                        raise
                    continue
                if ack.superseded:
                    await self._check_not_replaced()
                self._writer, self._is_fenced = ack.seq, False
            return self._writer

    async def _send_opening(self, seq: int) -> stillframe.Ack:
        # It is saved twice.
        timeout = min(2 * self.node.timeout, TIMEOUT_SECONDS_MAX)
        return await self.node.update(self._value(), stamp=(seq, 0), keep=True, timeout=timeout)

    async def _check_not_replaced(self) -> int:
        """Refuses if the slot holds a successor's value. Returns its seq."""
        view = await self.node.scan(since=self.fleet.view)
        await self._note_keys(view)
        # A restart of the fleet can set the slot back, below this agent's writer.
        if view.restarted != self._restarted:
            self._restarted, self._is_fenced = view.restarted, False
        own = view.slots[self.slot]
        opened_at = report.opened_at if (report := self.fleet.report(own)) else -1
        is_later = self._opened_at < opened_at < own.seq
        # A restart can also bring back an earlier agent, which may have sold since.
        has_sold = report and view.restarted and report.waited_out == view.restarted
        if is_later or ((self._is_fenced or has_sold) and opened_at != self._opened_at):
            raise stillframe.Refused("fenced", "another program writes this slot")
        return own.seq

    async def _has_rival(self) -> bool:
        before = await self._own_slot()
        await asyncio.sleep(RIVAL_SECONDS)
        return (await self._own_slot()).value != before.value

    async def _own_slot(self) -> stillframe.Slot:
        return (await self.node.scan(since=self.fleet.view)).slots[self.slot]

    def _report(self, claim: Claim) -> Report:
        return Report(
            claim.period,
            claim.kw,
            time=self.clock(),
            shelved=self._shelf.claims,
            opened_at=self._opened_at,
            retired_waited_out=len(self.fleet.retired_waited_out),
            waited_out=self.fleet.waited_out,
            caught=frozenset(self.fleet.caught),
            overflow=self._shelf.overflow,
            key_from_seq=self._key_from_seq,
        )

    def _value(self) -> bytes:
        report = self._report(self._asked or self.sold)
        telemetry = msgspec.Raw(msgspec.json.encode(self.telemetry()))
        return msgspec.json.encode(msgspec.structs.replace(report, telemetry=telemetry))

    def _horizon(self) -> int:
        """The last period that can have been sold. A site may boot with its clock years behind."""
        now = max(self.clock(), self.fleet.time())
        return int(now // self.period_seconds) + PERIODS_AHEAD_MAX


async def ticks(rate: float) -> AsyncIterator[None]:
    """`rate` times a second, with no drift. Ticks that a slow caller has missed are dropped."""
    due = time.monotonic()
    while True:
        yield
        due = max(due + 1 / rate, time.monotonic())
        await asyncio.sleep(due - time.monotonic())
