"""Sites that sell power over one shared line, and never sell more than it carries.

    stillframe up --nodes 4 &
    python examples/dispatcher.py http://127.0.0.1:740{0,1,2,3}

This runs the agent of agent.py at each node, with a made-up battery and made-up bids. Add --naive
to see what goes wrong without claims.
"""

import argparse
import asyncio
import logging
import random
import sys
import time
from collections import Counter

import msgspec

import stillframe
from agent import Agent, log, ticks
from fleet import LINE_KW

TALLY_SECONDS = 5


class NaiveAgent(Agent):
    """Looks, sells and then tells the others. Two that look at once sell the same power."""

    async def reserve(self, period: int, kw: int) -> bool:
        claim = self.sold.plus(period, kw)
        if not self.fleet.fits(self.slot, claim, await self.node.scan()):
            return False
        self.sold = claim
        return True


class Battery:
    """About 2 KB of readings, a tenth of which change each time."""

    def __init__(self) -> None:
        self.volts = {f"cell_{cell:03}_v": 3.3001 for cell in range(100)}

    def read(self) -> dict[str, float]:
        for cell in random.sample(list(self.volts), 10):
            self.volts[cell] = round(random.uniform(3.2, 3.4), 4)
        return self.volts


async def take_bids(agent: Agent, sold: Counter[int]) -> None:
    """Prints each sale, and adds its kW to `sold`."""

    async def bid() -> None:
        period, kw = int(time.time() / agent.period_seconds), random.randrange(50, 301)
        if await agent.reserve(period, kw):
            # A real site commits the power to the grid here.
            sold[period] += kw
            sale = {"site": agent.slot, "period": period, "kw": kw}
            sys.stdout.write(msgspec.json.encode(sale).decode() + "\n")
            sys.stdout.flush()

    while True:
        # The fleet gets 20 bids a period. The random pause also parts sites whose claims collided.
        sites = len(agent.fleet.view.slots)
        await asyncio.sleep(random.uniform(0, agent.period_seconds * sites / 10))
        await agent.attempt(bid)


async def log_tallies(agent: Agent) -> None:
    while True:
        agent.tally.clear()
        await asyncio.sleep(TALLY_SECONDS)
        tally = msgspec.json.encode(agent.tally, order="sorted").decode()
        log.info("site %d: in %d s: %s", agent.slot, TALLY_SECONDS, tally)


async def trade(url: str, options: argparse.Namespace, sold: Counter[int]) -> None:
    async with stillframe.AsyncClient(url, timeout=options.timeout) as node:
        agent = options.kind(node, Battery().read, options.period)
        async for _ in ticks(5):
            if await agent.attempt(agent.open):
                break
        async with asyncio.TaskGroup() as tasks:
            for job in (agent.run(), take_bids(agent, sold), log_tallies(agent)):
                tasks.create_task(job)


async def trade_at_all(options: argparse.Namespace) -> Counter[int]:
    sold: Counter[int] = Counter()
    try:
        async with asyncio.timeout(options.seconds), asyncio.TaskGroup() as sites:
            for url in options.nodes:
                sites.create_task(trade(url, options, sold))
    except* TimeoutError:
        pass
    except* stillframe.Refused as refusals:
        cause: Exception = refusals
        while isinstance(cause, ExceptionGroup):
            cause = cause.exceptions[0]
        sys.exit(f"Refused: {cause}")
    return sold


def main() -> int:
    parser = argparse.ArgumentParser(description="Run a site's agent at each of the given nodes.")
    parser.add_argument("nodes", nargs="+", metavar="URL")
    parser.add_argument("--seconds", type=float, default=10, help="how long to trade")
    parser.add_argument("--period", type=float, default=1, help="seconds in a delivery period")
    parser.add_argument("--timeout", type=float, default=2, help="seconds to wait for a node")
    parser.add_argument(
        "--naive", dest="kind", action="store_const", const=NaiveAgent, default=Agent,
        help="sell on a scan alone",
    )  # fmt: skip
    logging.basicConfig(level=logging.INFO, format="%(message)s")

    sold = asyncio.run(trade_at_all(parser.parse_args()))
    oversold = sum(kw > LINE_KW for kw in sold.values())
    peak = max(sold.values(), default=0)
    summary = (
        f"{oversold} of {len(sold)} periods oversold. The most sold was {peak} of {LINE_KW} kW."
    )
    print(summary, file=sys.stderr)
    return 1 if oversold or not sold else 0


if __name__ == "__main__":
    sys.exit(main())
