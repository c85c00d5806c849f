#!/usr/bin/env python3
"""Trades for three days at 100 sites on four lines, by the calls of docs/reservations.md alone.

    pip install ./python && market.py PROGRAM [PERIOD_SECONDS [PORT]]

Each site bids for tomorrow, revises that, and closes today's periods. Together they ask for more than the
lines have. Every two hours of the market, no open period may be blocked, and what is taken must be what
the sites' own books hold. In the end an archive's ledger must agree with those too.
"""

import asyncio
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import AsyncExitStack, suppress

from stillframe import AsyncArchive, AsyncClient, Gap, Leg, StillframeError

VOTERS, SITES, LINES, LIMIT = 7, 100, "ABCD", 26_000
DAY, STEP, DAYS = 96, 8, 3
TIMEOUT = 120

Place = tuple[str, int]


class Dispatcher:
    def __init__(self, node: AsyncClient) -> None:
        self.node = node
        # What each bid still holds, and all that was ever granted.
        self.held: dict[str, dict[Place, int]] = {}
        self.claimed = Counter[Place]()
        self.refusals = 0

    async def bid(self, name: str, periods: range, most: int) -> None:
        """Halves the amounts until they fit."""
        while most:
            amounts = {
                (line, it): random.randint(most // 2, most)
                for line in LINES
                for it in periods
            }
            legs = [
                Leg(line, periods.start, [amounts[line, it] for it in periods])
                for line in LINES
            ]
            if answer := await self.node.bid(legs, id=name, receipt=False):
                self.held[name] = amounts
                self.claimed.update(amounts)
                return
            assert answer.reason in ("limit", "rating", "contested"), answer
            self.refusals, most = self.refusals + 1, most // 2

    async def lower(self, name: str, periods: range) -> None:
        """Keeps a part of those periods."""
        held = self.held.get(name, {})
        keep = {
            it: random.randint(0, kw) for it, kw in held.items() if it[1] in periods
        }
        if keep:
            held |= keep
            first = min(period for _, period in keep)
            amounts = {
                line: [kw for it, kw in keep.items() if it[0] == line] for line in LINES
            }
            await self.node.give_back_bid(
                name, keep=[Leg(it, first, amounts[it]) for it in LINES]
            )

    async def step(self, first: int, now: int) -> None:
        day, hour = divmod(now - first, DAY)
        tomorrow = range(first + (day + 1) * DAY, first + (day + 2) * DAY)
        for name in [it for it in self.held if it.startswith(f"day-{day}")]:
            await self.lower(name, range(now, now + STEP))
        if hour == 0 and day + 1 < DAYS:
            await self.bid(f"day-{day + 1}", tomorrow, 360)
        elif hour % (4 * STEP) == STEP and day + 1 < DAYS:
            start = random.choice(tomorrow[:-24])
            await self.lower(f"day-{day + 1}", range(start, start + 24))
            start = random.choice(tomorrow[:-24])
            await self.bid(f"day-{day + 1}-extra-{hour}", range(start, start + 24), 100)

    def holds(self, place: Place) -> int:
        return sum(it.get(place, 0) for it in self.held.values())


async def check_pools(sites: list[Dispatcher], periods: range) -> None:
    for line in LINES:
        pool = await random.choice(sites).node.pool(line, periods.start, len(periods))
        for period, state, taken in zip(periods, pool.state, pool.taken, strict=True):
            own = sum(it.holds((line, period)) for it in sites)
            assert own <= LIMIT, f"{line}@{period} is oversold"
            assert state in ("over", "not_open") or (state, taken) == ("exact", own), (
                line,
                period,
                state,
                taken,
                own,
            )


async def check_ledger(
    archive: AsyncArchive, sites: list[Dispatcher], periods: range
) -> None:
    for line in LINES:
        rows = {
            (it.slot, it.period): it
            async for it in archive.ledger_rows(line, periods.start, len(periods))
            if not isinstance(it, Gap)
        }
        for (slot, period), row in rows.items():
            own = (
                sites[slot].claimed[line, period],
                sites[slot].holds((line, period)),
                0,
                False,
            )
            assert (row.claimed, row.kept, row.undecided, row.partial) == own, (
                line,
                row,
                own,
            )
        assert sum(it.claimed for it in rows.values()) == sum(
            it.claimed[line, period] for it in sites for period in periods
        )


async def await_ready(node: AsyncClient) -> None:
    for _ in range(TIMEOUT):
        with suppress(StillframeError):
            if (await node.status()).ready:
                return
        await asyncio.sleep(1)
    raise TimeoutError("a node is not ready")


async def trade(port: int, seconds: int) -> None:
    async with AsyncExitStack() as stack:
        urls = [f"http://127.0.0.1:{port + it}" for it in range(SITES)]
        sites = [
            Dispatcher(
                await stack.enter_async_context(AsyncClient(it, timeout=TIMEOUT))
            )
            for it in urls
        ]
        archive = await stack.enter_async_context(
            AsyncArchive(f"http://127.0.0.1:{port - 1}", timeout=TIMEOUT)
        )
        await asyncio.gather(*(await_ready(it.node) for it in sites))
        first = int(time.time()) // seconds + 3 * STEP
        await asyncio.gather(
            *(it.bid("day-0", range(first, first + DAY), 360) for it in sites)
        )
        for now in range(first, first + DAYS * DAY, STEP):
            await asyncio.sleep((now - 1) * seconds - time.time())
            await asyncio.gather(*(it.step(first, now) for it in sites))
            await check_pools(sites, range(now, now + 2 * DAY))
        await asyncio.sleep(5)
        await check_ledger(archive, sites, range(first, first + DAYS * DAY))
        grants, refusals = (
            sum(len(it.held) for it in sites),
            sum(it.refusals for it in sites),
        )
        print(
            f"{grants} grants and {refusals} refusals blocked no period and stranded no power."
        )
        print(
            f"The ledger has all of them, with {len((await archive.status()).gaps)} gap(s)."
        )


def main(program: str, seconds: int, port: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        horizon = int(time.time()) // seconds + 14 * DAY
        flags = [
            f"--nodes={VOTERS}",
            f"--followers={SITES - VOTERS}",
            "--archive",
            f"--dir={folder}/fleet",
        ]
        flags += [
            f"--api-port={port}",
            f"--peer-port={port + SITES + 1}",
            "--rating=600",
        ]
        flags += [
            f"--calendar={seconds}s",
            f"--ahead={200 * seconds}s",
            f"--open-until={horizon}",
        ]
        pools = [f"--pool={it}={LIMIT}" for it in LINES]
        with subprocess.Popen(
            [program, "up", *flags, *pools], stdout=subprocess.DEVNULL
        ) as fleet:
            try:
                asyncio.run(trade(port, seconds))
            finally:
                fleet.terminate()


if __name__ == "__main__":
    if not 2 <= len(sys.argv) <= 4:
        sys.exit(__doc__)
    given = [int(it) for it in sys.argv[2:]]
    main(sys.argv[1], *given, *[2, 7400][len(given) :])
