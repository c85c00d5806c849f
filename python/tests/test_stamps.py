"""A program that keeps its sales in its slot's value, under stamps, never loses one."""

import asyncio
import itertools
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress

import pytest
from harness import PATIENCE, Cluster
from test_order import restart, torment
from unruly import Unruly

from stillframe import Ack, AsyncClient, OutcomeUnknown, Refused, Unavailable

pytestmark = pytest.mark.anyio

NAMES = itertools.count(1)


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


async def shown(node: AsyncClient) -> tuple[int, int, int]:
    """Slot 0's seq, the name of the seller that wrote it, and its total."""
    own = (await node.scan()).slots[0]
    _, name, total = (own.value or b"seller 0 0").split()
    return own.seq, int(name), int(total)


class Seller:
    """Writes slot 0 as "One writer at a time" in docs/api.md says."""

    def __init__(self, node: AsyncClient) -> None:
        self.node, self.name, self.steps = node, next(NAMES), itertools.count(1)
        self.writer = self.sold = self.asked = 0
        self._reopening = asyncio.Lock()

    def value(self) -> str:
        return f"seller {self.name} {self.sold + self.asked}"

    async def open(self) -> None:
        seq, _, self.sold = await shown(self.node)
        ack = await self.node.update(self.value(), stamp=(seq, 0), keep=True)
        if ack.superseded:
            _, _, self.sold = await shown(self.node)
            await self.node.update(self.value(), stamp=(ack.seq, next(self.steps)))
        self.writer = ack.seq

    async def publish(self) -> None:
        """Is refused once the slot holds another seller's value."""
        while True:
            writer = self.writer
            try:
                await self.node.update(self.value(), stamp=(writer, next(self.steps)))
                return
            except Refused:
                async with self._reopening:
                    if self.writer == writer and not await self._reopen():
                        raise

    async def _reopen(self) -> bool:
        seq, name, _ = await shown(self.node)
        if name == self.name:
            self.writer = (await self.node.update(self.value(), stamp=(seq, 0), keep=True)).seq
        return name == self.name

    async def sell(self, kw: int) -> None:
        self.asked = kw
        try:
            await self.publish()
            self.sold += kw
        finally:
            self.asked = 0


async def opened(node: AsyncClient) -> Seller:
    seller = Seller(node)
    async with asyncio.timeout(PATIENCE):
        while not seller.writer:
            # An opening that was given up on can still beat this one.
            with suppress(Unavailable, OutcomeUnknown, Refused):
                await seller.open()
    return seller


async def test_a_total_never_falls_below_its_sales(cluster: Cluster) -> None:
    # Each sale is the largest yet, so no earlier value has as high a total.
    choices, sold, amounts = random.Random(4), 400, itertools.count(1)
    async with (
        Unruly(cluster.port, b"seller", 4) as path,
        AsyncClient(path.url, timeout=PATIENCE) as client,
        AsyncClient(cluster.urls[1], timeout=PATIENCE) as other,
    ):
        path.is_calm = True
        seller = await opened(client)
        await seller.sell(sold)
        path.is_calm = False

        async def sell() -> None:
            nonlocal sold
            await seller.sell(kw := next(amounts))
            sold = max(sold + kw, seller.sold)

        async def attempt(call: Callable[[], Awaitable[None]]) -> None:
            with suppress(Unavailable, OutcomeUnknown):
                await call()

        async def act() -> None:
            nonlocal seller
            if choices.random() < 0.15:
                seller = await opened(client)
            await asyncio.gather(*map(attempt, [seller.publish, sell, seller.publish]))

        async def check() -> None:
            assert (await shown(other))[2] >= sold

        await torment(cluster, path, act, check)
        await sell()
        await check()


@pytest.mark.parametrize("wipe", [False, True])
async def test_only_the_latest_writer_goes_on_after_a_restart(cluster: Cluster, wipe: bool) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        old = await opened(node)
        scanned, _, _ = await shown(node)
        new = await opened(node)
        await new.sell(500)
        await asyncio.to_thread(restart, cluster, wipe)

        # Neither a step nor an opening from before its successor lets the old one back in.
        with pytest.raises(Refused) as refusal:
            await old.publish()
        assert refusal.value.code == "writer_forgotten"
        for seq, keep in itertools.product([0, old.writer, scanned, new.writer], [False, True]):
            with pytest.raises(Refused) as refusal:
                await node.update(old.value(), stamp=(seq, 0), keep=keep)
            assert refusal.value.code == "writer_forgotten"
        assert (await shown(node))[1:] == (new.name, 500)

        await new.sell(100)
        with pytest.raises(Refused):
            await old.publish()
        assert (await shown(node))[1:] == (new.name, 600)


async def test_a_late_request_undoes_a_sale_only_without_its_stamp(cluster: Cluster) -> None:
    """The request takes its ticket late too, so only the stamp can tell its age."""
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        for scans, is_replaced, has_stamp in itertools.product([False, True], repeat=3):
            first = await opened(node)
            # Its step is then above any that its successor has reached.
            for _ in range(3):
                await first.publish()
            before, value, stamp = first.sold, first.value(), (first.writer, next(first.steps))
            await (await opened(node) if is_replaced else first).sell(600)
            late = node.update_then_scan if scans else node.update
            with suppress(*[Refused] * is_replaced):
                await late(value, stamp=stamp if has_stamp else None)
            assert (await shown(node))[2] == before + 600 * has_stamp


async def test_a_running_writer_that_has_been_replaced_stops(cluster: Cluster) -> None:
    async with (
        AsyncClient(cluster.urls[0], timeout=PATIENCE) as one,
        AsyncClient(cluster.urls[0], timeout=PATIENCE) as other,
    ):
        old = await opened(one)

        async def trade() -> None:
            while True:
                await one.update(old.value(), stamp=(old.writer, next(old.steps)))
                old.sold += 1

        trading = asyncio.create_task(trade())
        new = await opened(other)
        with pytest.raises(Refused, match="another program writes this slot"):
            await asyncio.wait_for(trading, PATIENCE)
        assert (await shown(other))[1:] == (new.name, old.sold - 1)


async def test_a_takeover_keeps_a_sale_that_came_after_its_scan(cluster: Cluster) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        old = await opened(node)
        scanned, _, _ = await shown(node)
        await old.sell(600)
        assert (await node.update(Seller(node).value(), stamp=(scanned, 0), keep=True)).superseded
        assert (await shown(node))[2] == 600


async def test_of_two_writers_that_open_at_once_one_is_refused(cluster: Cluster) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        openings = [node.update("opening", stamp=(0, 0), keep=True) for _ in range(2)]
        pair = await asyncio.gather(*openings, return_exceptions=True)
        assert {type(outcome) for outcome in pair} == {Ack, Refused}
        assert [outcome.code for outcome in pair if isinstance(outcome, Refused)] == ["fenced"]
