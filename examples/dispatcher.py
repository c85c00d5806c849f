"""Sites that sell power over one shared line, and never sell more than it carries.

    stillframe up --nodes 4 --pool line=1000 --rating 600 &
    python examples/dispatcher.py http://127.0.0.1:740{0,1,2,3}

This runs the agent of agent.py at each node, with a made-up battery and made-up bids. Add --naive
to see what goes wrong when sites only look.
"""

import argparse
import asyncio
import logging
import random
import sys
import time
from collections import Counter
from contextlib import suppress

import msgspec

import stillframe
from agent import POOL, SCANS_A_SECOND, Agent, log, ticks
from fleet import State
from writer import Replaced

TALLY_SECONDS = 5


class NaiveAgent(Agent):
    """Sells if it sees room, whatever its claim then gets. Two that look at once both sell."""

    async def reserve(self, period: int, kw: int) -> bool:
        if (await self.node.free(POOL, period)).available < kw:
            return False
        await super().reserve(period, kw)
        return True


class Battery:
    """About 2 KB of readings, a tenth of which change each time."""

    def __init__(self) -> None:
        self.volts = {f"cell_{cell:03}_v": 3.3001 for cell in range(100)}

    def read(self) -> bytes:
        for cell in random.sample(list(self.volts), 10):
            self.volts[cell] = round(random.uniform(3.2, 3.4), 4)
        return msgspec.json.encode(self.volts)


async def take_bids(
    agent: Agent, status: stillframe.Status, seconds: float, sold: Counter[int]
) -> None:
    """Prints each sale, and adds its kW to `sold`. A period lasts that many `seconds`."""

    async def bid() -> None:
        period, kw = int(time.time() / seconds), random.randrange(50, 301)
        if await agent.reserve(period, kw):
            # A real site commits the power to the grid here.
            sold[period] += kw
            sale = {"site": status.slot, "period": period, "kw": kw}
            sys.stdout.write(msgspec.json.encode(sale).decode() + "\n")
            sys.stdout.flush()

    while True:
        # The fleet gets 20 bids a period.
        await asyncio.sleep(random.uniform(0, seconds * status.members / 10))
        await agent.attempt(bid)


async def log_states(agent: Agent, site: int) -> None:
    states: dict[int, State] = {}
    async for _ in ticks(SCANS_A_SECOND):
        for slot in agent.fleet.view.slots:
            state = agent.fleet.state(slot)
            if states.get(slot.slot, "silent") != state:
                log.info("site %d: site %d is %s", site, slot.slot, state)
                states[slot.slot] = state


async def log_tallies(agent: Agent, site: int) -> None:
    while True:
        agent.tally.clear()
        await asyncio.sleep(TALLY_SECONDS)
        tally = msgspec.json.encode(agent.tally, order="sorted").decode()
        log.info("site %d: in %d s: %s", site, TALLY_SECONDS, tally)


async def trade(
    url: str, options: argparse.Namespace, sold: Counter[int], limits: list[int]
) -> None:
    async with stillframe.AsyncClient(url, timeout=options.timeout) as node:
        agent = options.kind(node, Battery().read)
        async for _ in ticks(5):
            with suppress(stillframe.Unavailable):
                status = await node.status()
                limits.append((await node.free(POOL, int(time.time() / options.period))).limit)
                break
        async with asyncio.TaskGroup() as tasks:
            if not options.only_sell:
                tasks.create_task(agent.run())
            tasks.create_task(take_bids(agent, status, options.period, sold))
            tasks.create_task(log_states(agent, status.slot))
            tasks.create_task(log_tallies(agent, status.slot))


async def trade_at_all(options: argparse.Namespace) -> tuple[Counter[int], int]:
    """The kW sold in each period, and the line's limit."""
    sold, limits = Counter[int](), [0]
    try:
        async with asyncio.timeout(options.seconds), asyncio.TaskGroup() as sites:
            for url in options.nodes:
                sites.create_task(trade(url, options, sold, limits))
    except* TimeoutError:
        pass
    except* (stillframe.Refused, Replaced) as refusals:
        cause: Exception = refusals
        while isinstance(cause, ExceptionGroup):
            cause = cause.exceptions[0]
        sys.exit(f"Refused: {cause}")
    return sold, max(limits)


def main() -> int:
    parser = argparse.ArgumentParser(description="Run a site's agent at each of the given nodes.")
    parser.add_argument("nodes", nargs="+", metavar="URL")
    parser.add_argument("--seconds", type=float, default=10, help="how long to trade")
    parser.add_argument("--period", type=float, default=1, help="seconds in a delivery period")
    parser.add_argument("--timeout", type=float, default=2, help="seconds to wait for a node")
    parser.add_argument("--only-sell", action="store_true", help="leave telemetry to another agent")
    parser.add_argument(
        "--naive", dest="kind", action="store_const", const=NaiveAgent, default=Agent,
        help="sell on a scan alone",
    )  # fmt: skip
    logging.basicConfig(level=logging.INFO, format="%(message)s")

    sold, limit = asyncio.run(trade_at_all(parser.parse_args()))
    oversold = sum(kw > limit for kw in sold.values())
    peak = max(sold.values(), default=0)
    summary = f"{oversold} of {len(sold)} periods oversold. The most sold was {peak} of {limit} kW."
    print(summary, file=sys.stderr)
    return 1 if oversold or not sold else 0


if __name__ == "__main__":
    sys.exit(main())
