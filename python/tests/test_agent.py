"""What the example agent believes of the other sites."""

import asyncio
import time

import msgspec
import pytest
from agent import Agent
from fleet import SILENT_SECONDS, Fleet
from harness import PATIENCE, Cluster

from stillframe import AsyncClient, Slot, View

pytestmark = pytest.mark.anyio

PERIOD = 7


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


async def test_a_dead_sites_value_is_old_but_its_claim_counts(market: Cluster) -> None:
    async with (
        AsyncClient(market.urls[0], timeout=PATIENCE) as here,
        AsyncClient(market.urls[1], timeout=PATIENCE) as there,
    ):
        watcher, dying = (Agent(it, lambda: b"%d" % time.monotonic_ns()) for it in (here, there))

        async def state() -> str:
            await watcher.scan()
            return watcher.fleet.state(watcher.fleet.view.slots[1])

        assert await dying.reserve(PERIOD, 600)
        await dying.publish()
        # One view cannot tell how old a value is.
        assert await state() == "silent"
        async with asyncio.timeout(PATIENCE):
            while await state() != "live":
                await dying.publish()

        # Its last value is first seen after a gap between scans, and then again at a higher seq.
        await dying.publish()
        await asyncio.sleep(SILENT_SECONDS)
        assert await state() == "silent"
        await there.update(watcher.fleet.view.slots[1].value or b"")
        assert await state() == "silent"
        assert not await watcher.reserve(PERIOD, 401)
        assert await watcher.reserve(PERIOD, 400)


def test_a_lying_or_retired_site_is_not_live_though_its_value_changes() -> None:
    fleet, slot = Fleet(), Slot(0, 4, b"new")
    for shown in Slot(0, 2, b"old"), slot:
        fleet.observe(View(shown.seq, "", (shown,)), time.monotonic())
    assert fleet.state(slot) == "live"
    assert fleet.state(msgspec.structs.replace(slot, equivocated=True)) == "lying"
    assert fleet.state(msgspec.structs.replace(slot, void=True, value=None)) == "lying"
    fleet.equivocators = (0,)
    assert fleet.state(slot) == "lying"
    fleet.view = msgspec.structs.replace(fleet.view, retired=(0,))
    assert fleet.state(slot) == "retired"
