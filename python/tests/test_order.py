"""An older update never undoes a newer one, while requests go astray and the node restarts.

The commands are the Rust client: `update --lines` overlaps its calls, and remakes its connection.
"""

import asyncio
import itertools
import random
import re
import shutil
from collections.abc import Awaitable, Callable
from functools import partial

import pytest
from agent import Agent
from harness import LINE_KW, PATIENCE, SITE_KW, Cluster, wait_until_ready
from unruly import Unruly

from stillframe import AsyncClient, OutcomeUnknown, Unavailable
from stillframe._order import Order
from stillframe._types import Issued

pytestmark = pytest.mark.anyio

PERIOD = 7


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


def restart(cluster: Cluster, wipe: bool) -> None:
    with cluster.killed(0):
        if wipe:
            shutil.rmtree(cluster.home(0) / "data")
    with cluster.client(0) as node:
        wait_until_ready(node)


async def torment(
    cluster: Cluster,
    path: Unruly,
    act: Callable[[], Awaitable[object]],
    check: Callable[[], Awaitable[None]],
) -> None:
    """Held requests arrive after a later acknowledgment: at once, after a restart, after a wipe."""
    for wipe in (None, False, True):
        while len(path.held) < 5:
            await act()
            await check()
        path.is_calm = True
        await act()
        if wipe is not None:
            await asyncio.to_thread(restart, cluster, wipe)
        while path.held:
            await path.deliver()
            await check()
        path.is_calm = False
    path.is_calm = True


class Writer:
    """Writes rising numbers in many ways, and knows which the slot may show."""

    def __init__(self, cluster: Cluster, url: str, client: AsyncClient, seed: int) -> None:
        self.client, self.random, self.numbers = client, random.Random(seed), itertools.count(1)
        self.command = cluster.program, "update", f"--node={url}", "--timeout-ms=120000"
        self.lowest, self.without_effect = 0, set[int]()

    def value(self, number: int) -> str:
        return f"number {number} " + "." * self.random.choice([0, 0, 20_000])

    async def call(self) -> None:
        number = next(self.numbers)
        update = self.client.update if self.random.random() < 0.5 else self.client.update_then_scan
        try:
            await update(self.value(number))
            self.lowest = max(self.lowest, number)
        except Unavailable:
            self.without_effect.add(number)
        except OutcomeUnknown:
            pass

    async def calls(self) -> None:
        await asyncio.gather(*(self.call() for _ in range(self.random.randrange(1, 6))))

    async def run(self, *words: str, text: str) -> tuple[int | None, str]:
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            *self.command, *words, stdin=pipe, stdout=pipe, stderr=pipe
        )
        _, complaints = await process.communicate(text.encode())
        assert process.returncode in (0, 1, 3), complaints
        return process.returncode, complaints.decode()

    async def one_command(self) -> None:
        number = next(self.numbers)
        status, _ = await self.run(*self.random.choice([[], ["--scan"]]), text=self.value(number))
        if status == 0:
            self.lowest = number
        elif status == 1:
            self.without_effect.add(number)

    async def lines(self) -> None:
        numbers = list(itertools.islice(self.numbers, 6))
        _, complaints = await self.run("--lines", text="\n".join(map(self.value, numbers)))
        failed = dict(re.findall(r"^line (\d+): (.*)", complaints, re.MULTILINE))
        for line, number in enumerate(numbers, 1):
            if str(line) not in failed:
                self.lowest = number
            elif "may or may not" not in failed[str(line)]:
                self.without_effect.add(number)


@pytest.mark.parametrize(
    ("seed", "ways"),
    [
        (1, [Writer.calls]),
        (2, [Writer.one_command, Writer.lines]),
        (3, [Writer.calls, Writer.lines]),
    ],
)
async def test_nothing_begun_before_an_acknowledged_update_takes_effect(
    cluster: Cluster, seed: int, ways: list[Callable[[Writer], Awaitable[None]]]
) -> None:
    async with (
        Unruly(cluster.port, b"number", seed) as path,
        AsyncClient(path.url, timeout=PATIENCE) as client,
        AsyncClient(cluster.urls[1], timeout=PATIENCE) as other,
    ):
        writer = Writer(cluster, path.url, client, seed)

        async def check() -> None:
            shown = int(((await other.scan()).slots[0].value or b"number 0").split()[1])
            assert shown >= writer.lowest
            assert shown not in writer.without_effect
            writer.lowest = shown

        await torment(cluster, path, lambda: writer.random.choice(ways)(writer), check)
        for way in ways:
            await way(writer)
            assert writer.lowest == next(writer.numbers) - 1
            await check()


async def test_a_slot_never_falls_below_its_sales(market: Cluster) -> None:
    """A claim whose outcome is unknown may count too, and must not make up for one that is lost.

    So each claim of a period is smaller than those before it, and an unknown one is its last.
    """
    choices, bids, period = random.Random(4), map(str, itertools.count()), PERIOD
    sales = {PERIOD: [400]}
    async with (
        Unruly(market.port, b"line", 4) as path,
        AsyncClient(path.url, timeout=PATIENCE) as client,
        AsyncClient(market.urls[1], timeout=PATIENCE) as other,
    ):

        async def sell() -> None:
            nonlocal period
            bid, sold = next(bids), sales.setdefault(period, [])
            kw = 60 - 2 * len(sold)
            try:
                if not await client.reserve("line", period, kw, id=bid):
                    return
            except OutcomeUnknown:
                period += 1
                raise
            sold.append(kw)
            if choices.random() < 0.5:
                sold[-1] -= 1
                await client.give_back("line", period, bid, keep=sold[-1])

        async def act() -> None:
            agent = Agent(client, lambda: b"the line's telemetry")
            await asyncio.gather(*map(agent.attempt, [agent.publish, sell, agent.publish]))

        async def check() -> None:
            rooms = await asyncio.gather(*(other.free("line", it) for it in sales))
            for room, sold in zip(rooms, sales.values(), strict=True):
                assert room.free <= LINE_KW - sum(sold)

        path.is_calm = True
        assert await client.reserve("line", PERIOD, 400)
        path.is_calm = False
        await torment(market, path, act, check)
        assert await client.reserve("line", PERIOD, 1)
        assert not await other.reserve("line", PERIOD, min(SITE_KW, LINE_KW - sum(sales[PERIOD])))


async def test_independent_clients_of_one_node_all_finish(cluster: Cluster) -> None:
    async def write(name: int) -> None:
        async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
            for number in range(20):
                value = f"{name} {number}".encode()
                ack, view = await node.update_then_scan(value)
                assert (view.slots[0].value != value) == ack.superseded

    await asyncio.gather(*map(write, range(10)))


async def test_tickets_rise_with_the_calls_however_the_answers_come() -> None:
    order, answers = Order(), [asyncio.Future[Issued]() for _ in range(4)]

    async def ticket(answer: asyncio.Future[Issued]) -> str:
        with order.begin() as own:
            return await order.ticket(own, partial(asyncio.shield, answer))

    calls = [asyncio.create_task(ticket(answer)) for answer in answers]
    await asyncio.sleep(0)
    for step, issued, used in [
        (1, "b.7", "b.7.1"),
        (0, "b.9", "b.7.0"),
        (2, "a.500", "a.500.2"),
        (3, "b.6", "b.9.3"),
    ]:
        answers[step].set_result(Issued(issued))
        assert await calls[step] == used
