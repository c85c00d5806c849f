"""What the example agent believes of the other sites, and when it stops."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest
from agent import Agent
from fleet import SILENT_SECONDS, Fleet
from harness import PATIENCE, Cluster, reply, scripted
from test_order import restart
from writer import Displaced, Replaced, Writer

from stillframe import AsyncClient, OutcomeUnknown, Refused, Reservation, Slot, View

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


async def test_an_agent_goes_on_with_its_bid_after_a_restart(market: Cluster) -> None:
    async def bid(site: int) -> list[int]:
        async with AsyncClient(market.urls[site], timeout=PATIENCE) as node:
            return list(await Agent(node, bytes).bid("day", PERIOD, [600] * 3))

    assert [await bid(0), await bid(1)] == [[600] * 3, []]
    async with AsyncClient(market.urls[0], timeout=PATIENCE) as node:
        await Agent(node, bytes).close("day", PERIOD, 250)
    with market.killed(0):
        pass
    market.wait_until_ready()
    assert await bid(0) == [250, 600, 600]


async def test_a_claim_is_never_repeated_once_its_give_back_was_sent() -> None:
    claim = {"slot": 0, "pool": "line", "period": PERIOD, "amount": 600, "id": "bid"}
    # The last answer would do for a claim and for a give-back.
    unsure, granted = (
        reply(200, msgspec.json.encode(claim | outcome))
        for outcome in ({"granted": False, "reason": "unsure"}, {"granted": True, "kept": 0})
    )
    late = reply(504, b'{"error": "timeout", "message": "it may still take effect"}')
    with scripted(unsure, late, granted) as (url, bodies):
        async with AsyncClient(url, timeout=PATIENCE) as node:
            assert not await Agent(node, bytes).reserve(PERIOD, 600)
    assert [b"amount" in body for body in bodies] == [True, False, False]


async def test_a_claim_is_repeated_after_a_light_sites_rate_limit() -> None:
    grant = {"granted": True, "slot": 0, "pool": "line", "period": PERIOD, "amount": 6, "id": "bid"}
    early = reply(429, b'{"error": "rate_limited", "message": "write again later"}')
    with scripted(early, reply(200, msgspec.json.encode(grant))) as (url, _):
        async with AsyncClient(url, timeout=PATIENCE) as node:
            assert await Agent(node, bytes).reserve(PERIOD, 6)


def test_a_lying_or_retired_site_is_not_live_though_its_value_changes() -> None:
    fleet, slot = Fleet(), Slot(0, 4, b"new")
    for shown in Slot(0, 2, b"old"), slot:
        fleet.observe(View(shown.seq, "", (shown,)), time.monotonic())
    fleet.view = msgspec.structs.replace(fleet.view, lost=(slot.slot,))
    assert fleet.state(slot) == "silent"
    fleet.view = msgspec.structs.replace(fleet.view, lost=())
    assert fleet.state(slot) == "live"
    assert fleet.state(msgspec.structs.replace(slot, equivocated=True)) == "lying"
    assert fleet.state(msgspec.structs.replace(slot, void=True, value=None)) == "lying"
    fleet.equivocators = (0,)
    assert fleet.state(slot) == "lying"
    fleet.view = msgspec.structs.replace(fleet.view, retired=(0,))
    assert fleet.state(slot) == "retired"


@pytest.mark.parametrize(
    ("topics", "state"),
    [
        ({"charge": {"at_ms": 1, "json": 80}}, "silent"),
        ({"charge": {"at_ms": None, "json": 70}}, "silent"),
        ({"charge": {"at_ms": None, "retained": {"json": 70}}}, "silent"),
        ({"charge": {"at_ms": 9900, "before": {"json": 70}}}, "silent"),
        ({}, "silent"),
        ({"charge": {"at_ms": 5000, "json": 80}}, "silent"),
        ({"charge": {"at_ms": 9900, "json": 80}}, "live"),
    ],
)
def test_a_bridges_site_is_live_only_after_a_new_message(topics: object, state: str) -> None:
    fleet = Fleet()
    for seq, shown in enumerate([{"charge": {"at_ms": 1, "json": 80}}, topics], 1):
        value = msgspec.json.encode({"at_ms": 5000 * seq, "connected": True, "topics": shown})
        fleet.observe(View(seq, "", (Slot(0, seq, value),)), time.monotonic())
    assert fleet.state(fleet.view.slots[0]) == state


async def writing(node: AsyncClient, value: bytes) -> Writer:
    writer = Writer(node)
    await writer.open(value)
    await writer.update(value)
    return writer


async def test_an_opening_outlasts_a_light_sites_gap(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", 1, "--light=1", guests=1).serving() as cluster:
        cluster.change(0, "limit", "1", "--gap-ms=4000")
        async with AsyncClient(cluster.urls[1], timeout=5) as node:
            for _ in range(4):
                await node.update("uses up the writes that were saved", timeout=PATIENCE)
            before = (await node.scan()).slots[1].seq
            await Writer(node).open(b"opens")
            assert (await node.scan()).slots[1].seq > before


async def open_again(writer: Writer) -> None:
    with pytest.raises(Displaced):
        await writer.update(b"refused")
    await writer.open(b"opens again")
    await writer.update(b"goes on")


@pytest.mark.parametrize("wipe", [False, True])
async def test_only_the_latest_agent_goes_on_after_a_restart(cluster: Cluster, wipe: bool) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        old, new = await writing(node, b"old"), await writing(node, b"new")
        await asyncio.to_thread(restart, cluster, wipe)
        with pytest.raises(Replaced):
            await open_again(old)
        assert (await node.scan()).slots[0].value == b"new"
        await open_again(new)


async def test_an_agent_stops_only_for_a_successor_that_writes(cluster: Cluster) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        old = await writing(node, b"old")
        await Writer(node).open(b"dies at once")
        await open_again(old)
        await writing(node, b"new")
        with pytest.raises(Replaced):
            await open_again(old)


@pytest.mark.parametrize("restarts", [False, True])
async def test_an_agent_stops_for_a_successor_with_equal_values(
    cluster: Cluster, restarts: bool
) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        old = await writing(node, b"at rest")
        await writing(node, b"at rest")
        if restarts:
            await asyncio.to_thread(restart, cluster, False)
        with pytest.raises(Replaced):
            await open_again(old)


async def test_an_agent_that_opens_again_gives_way_to_one_that_wrote_meanwhile(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        old, new = await writing(node, b"old"), Writer(node)
        await new.open(b"new")

        async def slow_scan() -> View:
            patch.undo()
            view = await node.scan()
            await new.update(b"new")
            return view

        with monkeypatch.context() as patch:
            patch.setattr(node, "scan", slow_scan)
            with pytest.raises(Replaced):
                await open_again(old)
        await open_again(new)


async def test_an_agent_goes_on_although_a_disaster_set_its_slot_back(cluster: Cluster) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        await writing(node, b"old")
        saved = await node.scan(proof=True)
        new = await writing(node, b"new")
        await asyncio.to_thread(cluster.restart, saved)
        assert (await node.scan()).slots[0].value == b"old"
        await open_again(new)


async def test_the_latest_agent_goes_on_although_a_disaster_set_its_seq_back(
    cluster: Cluster,
) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        await writing(node, b"first")
        saved = await node.scan(proof=True)
        old = await writing(node, b"old")
        await asyncio.to_thread(cluster.restart, saved)
        await node.scan()
        new = await writing(node, b"new")
        await asyncio.to_thread(restart, cluster, False)
        with pytest.raises(Replaced):
            await open_again(old)
        await open_again(new)


async def test_a_restored_value_that_is_signed_again_is_no_successors(cluster: Cluster) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        await writing(node, b"old")
        saved = await node.scan(proof=True)
        new = await writing(node, b"new")
        await asyncio.to_thread(cluster.restart, saved)
        await node.update((await node.scan()).slots[0].value or b"")
        await open_again(new)


APART = pytest.mark.xfail(raises=Replaced, strict=True, reason="docs/limits.md lists it")


@pytest.mark.parametrize("are_apart", [False, pytest.param(True, marks=APART)])
async def test_an_agent_that_slept_through_its_replacement_and_a_disaster_loses(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, are_apart: bool
) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        old = await writing(node, b"old")
        saved = await node.scan(proof=True)
        if are_apart:
            monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "another user's"))
        new = await writing(node, b"new")
        await asyncio.to_thread(cluster.restart, saved)
        await node.scan()
        with suppress(Replaced):
            await open_again(old)
        await open_again(new)


async def test_it_opens_though_the_limit_has_fallen_below_the_slots_value(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", 1, "--light=1", guests=1).serving() as cluster:
        async with (
            AsyncClient(cluster.urls[1], timeout=PATIENCE) as node,
            asyncio.timeout(PATIENCE),
        ):
            await node.update(bytes(200))
            cluster.change(0, "limit", "1", "--value-bytes=100")
            await writing(node, b"short")


async def test_an_opening_waits_longer_only_after_one_has_failed(
    monkeypatch: pytest.MonkeyPatch, cluster: Cluster
) -> None:
    waits = []

    async def hang(*_: object, timeout: float, **__: object) -> None:
        waits.append(timeout)
        raise OutcomeUnknown("no_answer", "its connection is dead")

    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        monkeypatch.setattr(node, "update", hang)
        agent = Agent(node, bytes)
        for _ in range(7):
            assert not await agent.attempt(agent.open)
    assert waits == [30, 60, 120, 240, 480, 600, 600]


@pytest.mark.parametrize(("status", "code"), [(404, "unknown_claim"), (409, "dropped")])
async def test_an_unsure_claim_that_cannot_be_given_back_is_no_sale(status: int, code: str) -> None:
    claim = {"slot": 0, "pool": "line", "period": PERIOD, "amount": 600, "id": "bid"}
    unsure = reply(200, msgspec.json.encode(claim | {"granted": False, "reason": "unsure"}))
    gone = reply(status, msgspec.json.encode({"error": code, "message": "too late"}))
    with scripted(unsure, gone) as (url, _):
        async with AsyncClient(url, timeout=PATIENCE) as node:
            assert not await Agent(node, bytes).reserve(PERIOD, 600)


async def test_a_claim_that_the_site_has_no_room_to_list_is_no_sale() -> None:
    full = reply(409, msgspec.json.encode({"error": "too_many_claims", "message": "no room"}))
    with scripted(full) as (url, _):
        async with AsyncClient(url, timeout=PATIENCE) as node:
            assert not await Agent(node, bytes).reserve(PERIOD, 600)


async def test_of_two_agents_that_start_at_once_one_stops(cluster: Cluster) -> None:
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        agents = [Agent(node, lambda: b"%d" % time.monotonic_ns()) for _ in range(2)]
        pair = {asyncio.create_task(agent.run()): agent for agent in agents}
        async with asyncio.timeout(PATIENCE):
            [ended], [running] = await asyncio.wait(pair, return_when=asyncio.FIRST_COMPLETED)
            assert "another program" in repr(ended.exception())
            (tally := pair[running].tally).clear()
            while tally["publish"] < 20:
                await node.scan()
        assert running.cancel()
        await asyncio.wait([running])


async def test_an_agent_sells_at_a_light_site_whose_gap_is_longer_than_its_timeout(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    timeouts = []

    async def reserve(*_: object, timeout: float, **__: object) -> Reservation:
        timeouts.append(timeout)
        if len(timeouts) > 3:
            return Reservation(granted=True, slot=0, pool="line", period=PERIOD, amount=6, id="bid")
        raise early.value if len(timeouts) > 1 else OutcomeUnknown("connection_lost", "at once")

    with scripted(reply(429, b'{"error": "rate_limited", "message": "later"}')) as (url, _):
        async with AsyncClient(url, timeout=PATIENCE) as node:
            with pytest.raises(Refused) as early:
                await node.reserve("line", PERIOD, 6)
            monkeypatch.setattr(node, "reserve", reserve)
            node.timeout = 100
            assert await Agent(node, bytes).reserve(PERIOD, 6)
    assert timeouts == [100, 100, 200, 400]
