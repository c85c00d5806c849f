"""A site's agent: it publishes telemetry, follows the fleet, and sells without overselling.

The node keeps the claims, so the agent needs no disk, and may stop at any moment.
"""

import asyncio
import functools
import logging
import time
import uuid
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence

import stillframe
from fleet import Fleet
from writer import Displaced, Writer

POOL = "line"
UPDATES_A_SECOND = 20
SCANS_A_SECOND = 5
TIMEOUT_SECONDS_MAX = 600

log = logging.getLogger("agent")


class Agent:
    """Call `bid` or `reserve` before each sale, while `run` runs."""

    def __init__(self, node: stillframe.AsyncClient, telemetry: Callable[[], bytes]) -> None:
        self.node, self.telemetry = node, telemetry
        self.fleet, self.writer = Fleet(), Writer(node)
        self.tally: Counter[str] = Counter()
        """Calls that have ended, by kind and outcome."""

    async def run(self) -> None:
        """Ends only if the node refuses a request, or with `Replaced` once a later agent writes."""

        async def repeat(call: Callable[[], Awaitable[object]], rate: float) -> None:
            async for _ in ticks(rate):
                await self.attempt(call)

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(repeat(self.scan, SCANS_A_SECOND))
            tasks.create_task(repeat(self.note_liars, 1))
            async for _ in ticks(SCANS_A_SECOND):
                try:
                    if await self.attempt(self.open):
                        await self.keep_publishing()
                except* Displaced:
                    pass

    async def open(self) -> None:
        await self.writer.open(self.telemetry())

    async def keep_publishing(self) -> None:
        # An acknowledgment can take many ticks, so updates overlap.
        async with asyncio.TaskGroup() as updates:
            async for _ in ticks(UPDATES_A_SECOND):
                updates.create_task(self.attempt(self.publish))

    async def publish(self) -> None:
        await self.writer.update(self.telemetry())

    async def scan(self) -> None:
        began = time.monotonic()
        self.fleet.observe(await self.node.scan(since=self.fleet.view), began)

    async def note_liars(self) -> None:
        self.fleet.equivocators = (await self.node.status()).equivocators

    async def bid(self, name: str, first: int, kws: Sequence[int]) -> Sequence[int]:
        """What the site holds from period `first` on: `kws`, less what was freed, or nothing.

        Take `name` from the market, so that an agent which restarts asks for the same bid again.
        """
        legs, answers = [stillframe.Leg(POOL, first, kws)], list[stillframe.Decision]()

        async def bid(timeout: float) -> None:
            answers.append(await self.node.bid(legs, id=name, receipt=False, timeout=timeout))

        try:
            await self.insist(bid)
        except stillframe.Refused as refusal:
            if refusal.code != "too_many_claims":
                raise
            return []
        if answers[-1]:
            return kws
        # A part may be left to sell. An unsure bid stays, since an earlier agent may have sold it.
        if answers[-1].reason not in ("given_back", "over", "dropped", "in_doubt"):
            return []
        holdings = list[stillframe.Holding]()

        async def bids(timeout: float) -> None:
            holdings.extend(await self.node.bids(timeout=timeout))

        await self.insist(bids)
        kept = {
            period: kw
            for holding in holdings
            if (holding.id, holding.state) == (name, "kept")
            for leg in holding.legs
            if leg.pool == POOL
            for period, kw in enumerate(leg.amounts, leg.first)
        }
        # Only what is kept in the periods of this bid counts, and for no more than it asked.
        held = [min(kw, kept.get(period, 0)) for period, kw in enumerate(kws, first)]
        return held if any(held) else []

    async def close(self, name: str, period: int, sold: int) -> None:
        """Frees what was not `sold` of a bid's period. Stop selling that period first."""

        async def give_back_bid(timeout: float) -> None:
            keep = [stillframe.Leg(POOL, period, [sold])]
            await self.node.give_back_bid(name, keep=keep, timeout=timeout)

        await self.insist(give_back_bid)

    async def reserve(self, period: int, kw: int) -> bool:
        """Whether the site may sell `kw` more for `period`. It asks until it has an answer."""
        bid, answers = uuid.uuid4().hex, list[stillframe.Reservation]()

        async def reserve(timeout: float) -> None:
            answers.append(await self.node.reserve(POOL, period, kw, id=bid, timeout=timeout))

        async def give_back(timeout: float) -> None:
            try:
                await self.node.give_back(POOL, period, bid, timeout=timeout)
            except stillframe.Refused as refusal:
                # The site no longer lists the claim, so nothing can be given back.
                if refusal.code not in ("unknown_claim", "dropped", "lying"):
                    raise

        try:
            await self.insist(reserve)
        except stillframe.Refused as refusal:
            if refusal.code != "too_many_claims":
                raise
            return False
        # A give-back that got no answer may still land, so the claim is never repeated after one.
        if answers[-1].reason == "unsure":
            await self.insist(give_back)
        return answers[-1].granted

    async def insist(self, call: Callable[[float], Awaitable[object]]) -> None:
        """Repeats `call` until it gets its answer.

        A light site needs several of its gaps, so a timeout that was too short doubles.
        """
        timeout = self.node.timeout

        @functools.wraps(call)
        async def timed() -> None:
            nonlocal timeout
            began = time.monotonic()
            try:
                await call(timeout)
            except stillframe.StillframeError as error:
                if error.code == "rate_limited" or time.monotonic() - began > timeout / 2:
                    timeout = min(2 * timeout, TIMEOUT_SECONDS_MAX)
                raise

        async for _ in ticks(SCANS_A_SECOND):
            if await self.attempt(timed):
                return

    async def attempt(self, call: Callable[[], Awaitable[object]]) -> bool:
        """Whether `call` got its answer. An outage is logged once for each kind in `tally`."""
        try:
            await call()
        except stillframe.StillframeError as error:
            # Of all refusals, only that of a light site which must wait passes by itself.
            if isinstance(error, stillframe.Refused) and error.code != "rate_limited":
                raise
            outcome = f"{call.__name__} {type(error).__name__} {error.code}"
            if not self.tally[outcome]:
                log.warning("%s: %s", outcome, error)
            self.tally[outcome] += 1
            return False
        self.tally[call.__name__] += 1
        return True


async def ticks(rate: float) -> AsyncIterator[None]:
    """`rate` times a second, with no drift. Ticks that a slow caller has missed are dropped."""
    due = time.monotonic()
    while True:
        yield
        due = max(due + 1 / rate, time.monotonic())
        await asyncio.sleep(due - time.monotonic())
