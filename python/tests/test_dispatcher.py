"""The example agent's rules, one schedule at a time, on real nodes."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, nullcontext, suppress
from types import SimpleNamespace
from typing import Any

import msgspec
import pytest
from agent import Agent
from dispatcher import NaiveAgent
from fleet import (
    LINE_KW,
    PERIODS_AHEAD_MAX,
    SHELVED_MAX,
    SILENT_SECONDS,
    SITE_KW,
    Claim,
    Report,
    Span,
)
from harness import PATIENCE, Cluster
from test_order import restart

import stillframe
from stillframe import AsyncClient

pytestmark = pytest.mark.anyio

PERIOD = 7
NOW = 2_000_000_000
LONG = 900
"""Seconds of a period that no test outlasts."""

Sites = list[AsyncClient]
Request = Callable[..., Awaitable[Any]]


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


@pytest.fixture
async def sites(cluster: Cluster) -> AsyncIterator[Sites]:
    async with AsyncExitStack() as stack:
        clients = (AsyncClient(url, timeout=PATIENCE) for url in cluster.urls)
        yield [await stack.enter_async_context(client) for client in clients]


@pytest.fixture
def stopwatch(monkeypatch: pytest.MonkeyPatch) -> SimpleNamespace:
    """The agents' elapsed time, which stands still until the test adds to its `seconds`."""
    watch = SimpleNamespace(seconds=0.0)
    watch.monotonic = lambda: watch.seconds
    for module in "fleet", "shelf":
        monkeypatch.setattr(f"{module}.time", watch)
    return watch


async def opened(
    node: AsyncClient, kind: type[Agent] = Agent, now: float = PERIOD, period_seconds: float = 1
) -> Agent:
    """An agent whose clock stands still, and that publishes and scans only when told to."""
    agent = kind(
        node, lambda: {"sample": time.monotonic_ns()}, period_seconds, lambda: now * period_seconds
    )
    await agent.open()
    return agent


async def sells(agent: Agent, period: int, kw: int) -> bool:
    """One bid, with the scan before it and the telemetry after it."""
    await agent.scan()
    sold = await agent.reserve(period, kw)
    await agent.publish()
    return sold


async def assert_room(agent: Agent, period: int, kw: int) -> None:
    assert not await sells(agent, period, kw + 1)
    assert await sells(agent, period, kw)


def state(agent: Agent, slot: int) -> str:
    return agent.fleet.state(agent.fleet.view.slots[slot])


def intercept(node: AsyncClient, method: str, wrap: Callable[[Request], Awaitable[Any]]) -> None:
    """Hands the next call of `method` to `wrap`, which may make it now, later or never."""

    async def once(*args: Any, **kwargs: Any) -> Any:
        if not vars(node).pop(method, None):
            return await getattr(node, method)(*args, **kwargs)
        return await wrap(lambda **changes: getattr(node, method)(*args, **kwargs | changes))

    setattr(node, method, once)


async def stuck(node: AsyncClient, method: str, call: Awaitable[object]) -> Request:
    """`call` gets no answer from `method`. Returns that request, for the test to deliver."""
    held = []

    async def hold(request: Request) -> None:
        held.append(request)
        raise stillframe.OutcomeUnknown("no_answer", "the request is stuck on the way")

    intercept(node, method, hold)
    with pytest.raises(stillframe.OutcomeUnknown):
        await call
    return held[0]


@pytest.mark.parametrize(("kind", "sales"), [(Agent, 1), (NaiveAgent, 2)])
async def test_two_sites_see_the_same_room(sites: Sites, kind: type[Agent], sales: int) -> None:
    first, second = [await opened(site, kind) for site in sites[:2]]
    answers = [await agent.reserve(PERIOD, SITE_KW) for agent in (second, first)]
    assert 2 * SITE_KW > LINE_KW
    assert answers.count(True) == sales


async def test_the_loser_of_a_race_frees_its_claim(sites: Sites) -> None:
    first, second, third = [await opened(site) for site in sites[:3]]
    assert await second.reserve(PERIOD, 600)
    assert not await first.reserve(PERIOD, 600)
    assert not await sells(third, PERIOD, 1)
    await first.publish()
    await assert_room(third, PERIOD, 400)


async def test_an_unknown_claim_is_no_sale_and_is_freed(sites: Sites) -> None:
    first, second = [await opened(site) for site in sites[:2]]
    claim = await stuck(sites[0], "update_then_scan", first.reserve(PERIOD, 600))
    await claim()
    assert not await sells(second, PERIOD, 600)
    await first.publish()
    assert await sells(second, PERIOD, 600)


@pytest.mark.parametrize("late", ["update", "update_then_scan"])
@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize(("changes", "oversold"), [({}, False), ({"stamp": None}, True)])
async def test_a_late_request_undoes_a_sale_only_without_its_stamp(
    sites: Sites, late: str, restart: bool, changes: dict[str, None], oversold: bool
) -> None:
    first = await opened(sites[0])
    # Its step is then above any that a restarted agent has reached.
    for _ in range(3):
        await first.publish()
    call = first.publish() if late == "update" else first.reserve(PERIOD, 50)
    request = await stuck(sites[0], late, call)
    assert await (await opened(sites[0]) if restart else first).reserve(PERIOD, 600)
    with suppress(*[stillframe.Refused] * restart):
        await request(**changes)
    assert await sells(await opened(sites[1]), PERIOD, 600) == oversold


async def test_telemetry_that_overtakes_a_claim_carries_it(sites: Sites) -> None:
    first = await opened(sites[0])

    async def overtaken(request: Request) -> Any:
        await first.publish()
        ack, view = await request()
        assert ack.superseded
        return ack, view

    intercept(sites[0], "update_then_scan", overtaken)
    assert await first.reserve(PERIOD, 600)
    await assert_room(await opened(sites[1]), PERIOD, 400)


async def test_a_claim_that_the_view_does_not_show_is_no_sale(sites: Sites) -> None:
    async def replaced(request: Request) -> tuple[stillframe.Ack, stillframe.View]:
        await request()
        ack, view = await sites[0].update_then_scan(b'{"period": 0, "kw": 0}')
        return stillframe.Ack(ack.slot, ack.seq, superseded=True), view

    first = await opened(sites[0])
    intercept(sites[0], "update_then_scan", replaced)
    assert not await first.reserve(PERIOD, 100)


@pytest.mark.parametrize("clock", [0, 2_000_000_000])
async def test_a_restarted_agent_keeps_its_sales(sites: Sites, clock: int) -> None:
    now = 2_000_000_000
    first, second, _, _ = [await opened(site, now=now) for site in sites]
    assert await first.reserve(now, 500)
    assert await sells(await opened(sites[0], now=clock), now, 100)
    await assert_room(second, now, 400)


@pytest.mark.parametrize("third", [None, Report(0, 0, time=NOW - 3600), "nonsense"])
@pytest.mark.parametrize("lost", [False, True])
async def test_a_boot_in_1970_beside_a_faulty_site_keeps_the_claim(
    sites: Sites, third: object, lost: bool
) -> None:
    first, _, _ = [await opened(site, now=NOW) for site in sites[:3]]
    assert await first.reserve(NOW, 500)
    if third:
        await sites[3].update(msgspec.json.encode(third))
    if lost:
        await sites[0].update("nonsense")
    again = await opened(sites[0], now=0)
    await again.scan()
    await again.publish()
    report = again.fleet.report((await sites[1].scan()).slots[0])
    assert report
    assert report.claim == (Claim(NOW + PERIODS_AHEAD_MAX, SITE_KW) if lost else Claim(NOW, 500))


async def test_a_claim_counts_although_every_site_boots_in_1970(sites: Sites) -> None:
    first = await opened(sites[0], now=NOW)
    assert await sells(first, NOW, 600)
    assert await sells(first, NOW + 1, 500)
    # The second boot finds claims that the first one dated.
    for now in 100, 0:
        agents = [await opened(site, now=now) for site in sites]
        await agents[0].scan()
        await agents[0].publish()
        assert agents[0].sold == Claim(now + PERIODS_AHEAD_MAX, SITE_KW)
    for agent in agents:
        agent.clock = lambda: NOW
    assert not await sells(agents[0], NOW, 1)
    await assert_room(agents[1], NOW, 400)
    await assert_room(agents[0], NOW + 1, 100)


async def test_a_slow_clock_cannot_resell_a_period(sites: Sites) -> None:
    ahead, behind = [await opened(site) for site in sites[:2]]
    assert await sells(ahead, PERIOD, 600)
    assert await sells(ahead, PERIOD + 1, 1)
    assert not await sells(behind, PERIOD, 401)
    assert not await sells(ahead, PERIOD, 1)


@pytest.mark.parametrize("left", [Report(10**15, 1, time=1e15), "nonsense"])
async def test_a_site_outlives_what_a_thief_left_in_its_slot(sites: Sites, left: object) -> None:
    await sites[0].update(msgspec.json.encode(left))
    robbed, other = [await opened(site) for site in sites[:2]]
    # What it had sold is lost, so it may have sold everything.
    last = PERIOD + PERIODS_AHEAD_MAX
    assert not await sells(robbed, last, 1)
    await assert_room(other, last, LINE_KW - SITE_KW)
    assert not await sells(robbed, last + 1, 1)
    robbed.clock = other.clock = lambda: PERIOD + 1
    assert await sells(robbed, last + 1, 400)
    assert await sells(other, last + 1, 600)


async def test_a_site_outlives_a_clock_that_jumped_ahead(sites: Sites) -> None:
    agent = await opened(sites[0], now=10**9)
    assert await sells(agent, 10**9, 1)
    agent.clock = lambda: PERIOD
    await agent.scan()
    agent.clock = lambda: PERIOD + 1
    assert await sells(agent, PERIOD + PERIODS_AHEAD_MAX + 1, SITE_KW)


async def test_a_liar_takes_one_sites_share_and_no_more(sites: Sites) -> None:
    lies = [b'{"period": %d, "kw": %d}' % (PERIOD + 2, kw) for kw in (-900, 10**30)]
    lies += [b"\xff", b'{"\xff": 1}', b'{"x":' + b"[" * 60_000, b""]
    lies += [b'{"period": 0, "kw": 0, "time": 1e999}', b'{"telemetry":' + b"[" * 60_000]
    lies += [b'{"period": %d, "kw": 0, "time": 1e308}' % 10**18]
    for period, lie in enumerate(lies, PERIOD):
        await sites[3].update(lie)
        await assert_room(await opened(sites[0], now=period), period, LINE_KW - SITE_KW)


@pytest.mark.parametrize("marks", [{"equivocated": True}, {"void": True, "value": None}])
async def test_a_marked_slot_counts_in_full(sites: Sites, marks: dict[str, Any]) -> None:
    await opened(sites[3])
    honest = await opened(sites[0])
    view = honest.fleet.view
    assert honest.fleet.fits(0, Claim(PERIOD, SITE_KW), view)
    marked = msgspec.structs.replace(view.slots[3], **marks)
    view = msgspec.structs.replace(view, slots=(*view.slots[:3], marked))
    assert honest.fleet.state(marked) == "lying"
    assert honest.fleet.fits(0, Claim(PERIOD, LINE_KW - SITE_KW), view)
    assert not honest.fleet.fits(0, Claim(PERIOD, LINE_KW - SITE_KW + 1), view)


async def test_a_liar_that_the_status_names_counts_in_full(sites: Sites) -> None:
    async def accusing(request: Request) -> Any:
        return msgspec.structs.replace(await request(), equivocators=(3,))

    await opened(sites[3])
    intercept(sites[0], "status", accusing)
    honest = await opened(sites[0])
    assert state(honest, 3) == "lying"
    await assert_room(honest, PERIOD, LINE_KW - SITE_KW)


async def see_it_lie(agent: Agent, slot: int) -> None:
    """The mark comes, and goes as with a new key."""
    for agent.fleet.equivocators in (slot,), ():
        await agent.scan()
    await agent.publish()


@pytest.mark.parametrize("is_retired", [False, True])
async def test_a_thiefs_claim_is_not_believed_once_its_mark_is_gone(
    sites: Sites, is_retired: bool
) -> None:
    await sites[3].update(msgspec.json.encode(Claim(0, 0)))
    await see_it_lie(await opened(sites[0], period_seconds=LONG), 3)
    if is_retired:
        retire(sites[0], 3)
    restarted = await opened(sites[0], period_seconds=LONG)
    await assert_room(restarted, PERIOD, LINE_KW - SITE_KW)
    restarted.period_seconds = 1e-9
    await assert_room(restarted, PERIOD + (PERIODS_AHEAD_MAX if is_retired else 0) + 1, SITE_KW)


async def test_a_thiefs_list_of_liars_does_not_stop_the_sites_next_agent(sites: Sites) -> None:
    report = {"period": 10**9, "kw": 600, "caught": list(range(12_760))}
    await sites[3].update(msgspec.json.encode(report))
    await (await opened(sites[3])).publish()
    assert len((await sites[3].scan()).slots[3].value or b"") < 1000


async def test_sites_that_never_saw_a_mark_take_it_from_more_than_f_others(sites: Sites) -> None:
    for witness, room in (0, SITE_KW), (1, LINE_KW - SITE_KW):
        await sites[3].update(msgspec.json.encode(Claim(0, 0)))
        await see_it_lie(await opened(sites[witness], period_seconds=LONG), 3)
        fleet = (await opened(sites[2])).fleet
        assert fleet.fits(2, Claim(PERIOD, room), fleet.view)
        assert not fleet.fits(2, Claim(PERIOD, room + 1), fleet.view)
    assert not await sells(await opened(sites[3]), PERIOD, 1)


@pytest.mark.parametrize("is_running", [False, True])
async def test_a_replaced_keys_claim_is_doubted_with_no_witness(
    cluster: Cluster, sites: Sites, is_running: bool
) -> None:
    await sites[3].update(msgspec.json.encode(Claim(0, 0)))
    paused = await opened(sites[0], period_seconds=LONG) if is_running else None
    await asyncio.to_thread(cluster.rekey, 3)
    other = paused or await opened(sites[0], period_seconds=LONG)
    await assert_room(other, PERIOD, LINE_KW - SITE_KW)
    other.period_seconds = 1e-9
    await assert_room(other, PERIOD + 1, SITE_KW)
    assert not await sells(await opened(sites[3], period_seconds=LONG), PERIOD + 2, 1)


@pytest.mark.parametrize("bids", [False, True])
async def test_an_agent_that_runs_through_a_new_key_claims_all_before_it_writes(
    cluster: Cluster, sites: Sites, bids: bool
) -> None:
    await sites[3].update(msgspec.json.encode(Claim(0, 0)))
    robbed = await opened(sites[3], period_seconds=LONG)
    await asyncio.to_thread(cluster.rekey, 3)

    async def bid() -> None:
        assert not await robbed.reserve(PERIOD, 1)

    while not await robbed.attempt(bid if bids else robbed.publish):
        pass
    other = await opened(sites[0], period_seconds=LONG)
    report = other.fleet.report(other.fleet.view.slots[3])
    assert report
    assert report.kw_in(PERIOD) == SITE_KW
    await assert_room(other, PERIOD, LINE_KW - SITE_KW)


async def test_a_thiefs_claim_is_doubted_although_a_paused_agent_signed_it_with_the_new_key(
    cluster: Cluster, sites: Sites
) -> None:
    await sites[3].update(msgspec.json.encode({"period": 0, "kw": 0, "key_from_seq": 2**63}))

    async def paused(request: Request) -> Any:
        await asyncio.to_thread(cluster.rekey, 3)
        return await request()

    async with AsyncClient(cluster.urls[3], timeout=PATIENCE) as node:
        intercept(node, "update", paused)
        robbed = await opened(node, period_seconds=LONG)
        await assert_room(await opened(sites[0], period_seconds=LONG), PERIOD, LINE_KW - SITE_KW)
        assert not await sells(robbed, PERIOD, 1)
        # Once the doubt is over, the report gives no new agent a reason for it.
        robbed.period_seconds = 1e-9
        await robbed.scan()
        await robbed.publish()
        assert await sells(robbed, PERIOD + 3, 1)
    await assert_room(await opened(sites[1], now=PERIOD + 3), PERIOD + 3, SITE_KW)


async def test_a_site_that_died_in_doubt_of_itself_holds_nothing_back_for_good(
    sites: Sites, stopwatch: SimpleNamespace
) -> None:
    await sites[3].update(msgspec.json.encode(Claim(0, 0)))
    other = await opened(sites[0])
    stopwatch.seconds += LONG
    await other.scan()
    await sites[3].update(msgspec.json.encode(Report(0, 0, caught=frozenset([3]))))
    for period, room in enumerate([400, 400, 400, 600], PERIOD):
        other.clock = lambda now=period: now  # type: ignore[misc]
        await assert_room(other, period, room)
        stopwatch.seconds += 1.001


@pytest.mark.usefixtures("stopwatch")
async def test_a_new_key_in_1970_frees_nothing(cluster: Cluster, sites: Sites) -> None:
    await sites[3].update(msgspec.json.encode(Claim(0, 0)))
    await asyncio.to_thread(cluster.rekey, 3)
    await opened(sites[3], now=0, period_seconds=LONG)
    await assert_room(await opened(sites[0], now=NOW), NOW, LINE_KW - SITE_KW)


async def test_an_agent_that_inherited_a_thiefs_claim_sells_nothing_once_that_is_caught(
    sites: Sites,
) -> None:
    await sites[3].update(msgspec.json.encode(Claim(0, 0)))
    robbed = await opened(sites[3], period_seconds=LONG)
    await see_it_lie(robbed, 3)
    assert not await sells(robbed, PERIOD, 1)
    await assert_room(await opened(sites[0]), PERIOD, LINE_KW - SITE_KW)
    robbed.period_seconds = 1e-9
    await assert_room(robbed, PERIOD + 3, SITE_KW)


async def test_telemetry_keeps_a_claim_until_its_sale_is_decided(sites: Sites) -> None:
    seller, rival = await opened(sites[0]), await opened(sites[1])
    sales = []

    async def after_telemetry(request: Request) -> Any:
        await seller.publish()
        sales.append(await sells(rival, PERIOD, SITE_KW))
        return await request()

    intercept(sites[0], "status", after_telemetry)
    sales.append(await sells(seller, PERIOD, SITE_KW))
    assert sales == [False, True]


async def test_a_report_that_names_no_slots_as_liars_is_invalid(sites: Sites) -> None:
    # Python hashes these alike, so a set of thousands is slow to build.
    alike = [step * (2**61 - 1) for step in range(1, 100)]
    await sites[3].update(msgspec.json.encode({"period": 0, "kw": 0, "caught": alike}))
    assert state(await opened(sites[0]), 3) == "invalid"


async def test_a_dead_sites_value_is_old_but_its_claim_counts(sites: Sites) -> None:
    dying = await opened(sites[1])
    assert await sells(dying, PERIOD, 600)
    watcher = await opened(sites[0])
    # One view cannot tell how old a value is.
    assert state(watcher, 1) == "silent"
    async with asyncio.timeout(PATIENCE):
        while state(watcher, 1) != "live":
            await dying.publish()
            await watcher.scan()

    # Its last value is first seen after a gap between scans, and then comes again at a higher seq.
    await dying.publish()
    await asyncio.sleep(SILENT_SECONDS)
    await watcher.scan()
    assert state(watcher, 1) == "silent"
    await sites[1].update(watcher.fleet.view.slots[1].value or b"")
    await watcher.scan()
    assert state(watcher, 1) == "silent"
    await assert_room(watcher, PERIOD, 400)


def retire(node: AsyncClient, slot: int) -> None:
    """From now on, every view that `node` returns lists `slot` as retired."""
    scan, update_then_scan = node.scan, node.update_then_scan

    async def scanned(**kwargs: Any) -> stillframe.View:
        return msgspec.structs.replace(await scan(**kwargs), retired=(slot,))

    async def updated(*args: Any, **kwargs: Any) -> tuple[stillframe.Ack, stillframe.View]:
        ack, view = await update_then_scan(*args, **kwargs)
        return ack, msgspec.structs.replace(view, retired=(slot,))

    vars(node).update(scan=scanned, update_then_scan=updated)


@pytest.mark.parametrize(
    "left",
    [Claim(0, 0), Claim(PERIOD, 500), Claim(PERIOD + 1, 100), Claim(10**15, 1), "nonsense"],
)
async def test_a_retired_site_counts_in_every_period_that_it_can_have_sold(
    sites: Sites, stopwatch: SimpleNamespace, left: object
) -> None:
    """Whatever it left may be a thief's."""
    await sites[3].update(msgspec.json.encode(left))
    retire(sites[0], 3)
    agent = await opened(sites[0])
    for period, kw in enumerate([600, 600, 600, 0], PERIOD):
        agent.clock = lambda now=period: now  # type: ignore[misc]
        await agent.scan()
        fleet, room = agent.fleet, min(SITE_KW, LINE_KW - kw)
        assert fleet.state(fleet.view.slots[3]) == "retired"
        assert not fleet.fits(0, Claim(period, room + 1), fleet.view)
        await assert_room(agent, period, room)
        stopwatch.seconds += 1.001


@pytest.mark.usefixtures("stopwatch")
async def test_a_retired_site_counts_although_every_clock_was_wrong(sites: Sites) -> None:
    await sites[3].update(msgspec.json.encode(Claim(NOW + 1, 1)))
    retire(sites[0], 3)
    agent = await opened(sites[0], now=0)
    agent.clock = lambda: NOW
    await assert_room(agent, NOW, LINE_KW - SITE_KW)


@pytest.mark.parametrize("dates", [(NOW, 0), (0,)])
async def test_no_date_frees_what_a_retired_liar_may_have_sold(
    sites: Sites, dates: tuple[int, ...]
) -> None:
    await sites[3].update(msgspec.json.encode(Claim(0, 0)))
    retire(sites[0], 3)
    for now in dates:
        agent = await opened(sites[0], now=now, period_seconds=LONG)
        await agent.scan()
    agent.clock = lambda: NOW * LONG
    await assert_room(agent, NOW, LINE_KW - SITE_KW)


async def test_a_restarted_agent_knows_how_long_ago_a_liar_was_retired(
    sites: Sites, stopwatch: SimpleNamespace
) -> None:
    await sites[3].update("nonsense")
    retire(sites[0], 3)
    agent = await opened(sites[0])
    # The first agent stops just before its wait is over, and the second just after.
    for periods, room in (PERIODS_AHEAD_MAX + 0.999, 400), (PERIODS_AHEAD_MAX + 1.001, 600):
        stopwatch.seconds += periods
        await agent.scan()
        await agent.publish()
        period = PERIOD + int(stopwatch.seconds)
        agent = await opened(sites[0], now=period)
        await assert_room(agent, period, room)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("left", [None, Claim(10**15, 0), "nonsense"])
async def test_a_sale_outlasts_a_fleets_time_that_falls_again_and_again(
    sites: Sites, stopwatch: SimpleNamespace, restarts: bool, left: object
) -> None:
    assert await sells(await opened(sites[0], now=NOW), NOW, 600)
    if left:
        # Only the claim that stands in for a thief's now covers the sale.
        await sites[0].update(msgspec.json.encode(left))
        assert not await sells(await opened(sites[0], now=NOW), NOW, 1)
    other = await opened(sites[2], now=NOW)
    for fall in range(3 * SHELVED_MAX):
        await sites[3].update(msgspec.json.encode(Report(0, 0, time=NOW - 9 * fall)))
        if restarts or not fall:
            agent = await opened(sites[0], now=0)
        await agent.scan()
        await agent.publish()
    agent.clock = lambda: NOW
    assert not await sells(agent, NOW, 1)
    await assert_room(other, NOW, 400)
    stopwatch.seconds, agent.clock = PERIODS_AHEAD_MAX + 1.001, lambda: NOW + stopwatch.seconds
    await assert_room(agent, NOW + PERIODS_AHEAD_MAX + 1, SITE_KW)


@pytest.mark.usefixtures("stopwatch")
async def test_a_sale_outlasts_any_number_of_misdated_ones(sites: Sites) -> None:
    assert await sells(await opened(sites[0], now=NOW), NOW, 600)
    for wrong in range(NOW + 9, NOW + 99, 9):
        assert await sells(await opened(sites[0], now=wrong), wrong, 1)
    assert not await sells(await opened(sites[0], now=0), 0, 1)
    await assert_room(await opened(sites[1], now=NOW), NOW, 400)


async def test_a_thiefs_shelf_stops_a_site_for_three_periods_only(
    sites: Sites, stopwatch: SimpleNamespace
) -> None:
    shelved = tuple(Claim(10**9 * step, 1) for step in range(SHELVED_MAX))
    left = Report(0, 0, shelved=shelved, overflow=Span(10**15, 1, first=0))
    await sites[0].update(msgspec.json.encode(left))
    agent = await opened(sites[0])
    agent.clock = lambda: PERIOD + stopwatch.seconds
    for passed in range(3 * SHELVED_MAX):
        assert await sells(agent, PERIOD + passed, SITE_KW) == (passed > PERIODS_AHEAD_MAX)
        stopwatch.seconds += 1.001


async def test_a_bid_that_a_falling_clock_withdrew_is_no_sale(sites: Sites) -> None:
    seller = await opened(sites[0], now=NOW)
    assert await sells(seller, NOW, 100)

    async def after_a_fall(request: Request) -> Any:
        seller.clock = lambda: 0
        await seller.scan()
        await seller.publish()
        assert await sells(await opened(sites[1], now=NOW), NOW, SITE_KW)
        return await request()

    intercept(sites[0], "status", after_a_fall)
    assert not await seller.reserve(NOW, 500)


@pytest.mark.parametrize("sold_first", [False, True])
async def test_a_sale_outlasts_clocks_that_were_fast_and_then_slow(
    sites: Sites, sold_first: bool
) -> None:
    agent = await opened(sites[0], now=NOW)
    assert not sold_first or await sells(agent, NOW, 600)
    for wrong in range(1, 2 if sold_first else SHELVED_MAX + 1):
        assert await sells(await opened(sites[0], now=NOW * 2 + wrong * 9), NOW * 2 + wrong * 9, 1)
        if not sold_first:
            agent = await opened(sites[0], now=NOW - 9)
            await agent.scan()
            await agent.publish()
    assert sold_first or await sells(await opened(sites[0], now=NOW), NOW, 600)
    agent = await opened(sites[0], now=0)
    await agent.scan()
    await agent.publish()
    await assert_room(await opened(sites[1], now=NOW), NOW, 400)


async def test_a_sale_outlasts_a_clock_that_ran_ahead_in_small_steps(sites: Sites) -> None:
    for period, kw in (NOW, 600), (NOW + 1, 1), (NOW + 3, 1):
        assert await sells(await opened(sites[0], now=period), period, kw)
    agent = await opened(sites[0], now=0)
    await agent.scan()
    await agent.publish()
    await assert_room(await opened(sites[1], now=NOW), NOW, 400)


async def test_a_takeover_keeps_a_sale_that_came_after_its_scan(
    sites: Sites, cluster: Cluster
) -> None:
    old = await opened(sites[0])

    async def slow(request: Request) -> Any:
        assert await old.reserve(PERIOD, 600)
        return await request()

    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:
        intercept(node, "update", slow)
        await (await opened(node)).publish()
    await assert_room(await opened(sites[1]), PERIOD, 400)


@pytest.mark.parametrize("writes", [False, True])
async def test_an_agent_stops_only_for_a_successor_that_writes(
    sites: Sites, monkeypatch: pytest.MonkeyPatch, writes: bool
) -> None:
    monkeypatch.setattr("agent.TAKEOVER_SECONDS", 0.2)
    agent = await opened(sites[0])
    seq = (await sites[0].scan()).slots[0].seq
    await sites[0].update(b'{"period": 0, "kw": 0}', stamp=(seq, 0), keep=not writes)
    with pytest.raises(stillframe.Refused) if writes else nullcontext():
        assert await agent.reserve(PERIOD, 600)


async def test_an_agent_goes_on_although_its_slot_was_written_again_after_a_disaster(
    sites: Sites, cluster: Cluster
) -> None:
    await opened(sites[0])
    saved = await sites[0].scan(proof=True)
    agent = await opened(sites[0])
    await asyncio.to_thread(cluster.restart, saved)

    async def lifted(request: Request) -> None:
        try:
            await request()
        finally:
            await sites[0].update(saved.slots[0].value or b"")

    intercept(sites[0], "update", lifted)
    await agent.publish()


async def test_an_agent_that_opens_again_keeps_a_later_agents_sale(
    sites: Sites, cluster: Cluster
) -> None:
    old = await opened(sites[0])
    async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as node:

        async def slow(request: Request) -> Any:
            assert await (await opened(node)).reserve(PERIOD, 600)
            # Its seq is as high as a scan between the later agent's opening and first step gives.
            return await request(stamp=((await node.scan()).slots[0].seq, 0))

        old._writer = None
        intercept(sites[0], "update", slow)
        with pytest.raises(stillframe.Refused, match="another program"):
            await old.publish()
    await assert_room(await opened(sites[1]), PERIOD, 400)


async def test_nothing_that_a_disaster_may_have_lost_is_sold_again(
    sites: Sites, cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    elapsed = 0.0
    monkeypatch.setattr("fleet.time", SimpleNamespace(monotonic=lambda: elapsed))
    running, lost = [await opened(site, now=NOW) for site in (sites[0], sites[3])]
    saved, last = await sites[0].scan(proof=True), NOW + PERIODS_AHEAD_MAX
    assert await sells(lost, last, 600)
    await asyncio.to_thread(cluster.restart, saved)
    assert (saved.restarted, (await sites[0].scan()).restarted) == (None, 1)

    # The view that decides is the first that it sees of the restarted fleet.
    assert not await running.reserve(last, 600)
    assert not await sells(running, last, 600)
    for wrong in 0, NOW - 2, NOW, NOW + 9:
        booted = await opened(sites[1], now=wrong)
        booted.clock = lambda: NOW
        assert not await booted.reserve(last, 600)
        assert not await sells(booted, last, 600)

    # An agent that restarts during the wait begins it again, and one that restarts later does not.
    elapsed = PERIODS_AHEAD_MAX + 1
    assert not await sells(running, last, 1)
    early = await opened(sites[1], now=last + 1)
    elapsed, running.clock = elapsed + 0.5, lambda: last + 1
    assert not await sells(early, last + 1, 1)
    assert await sells(running, last + 1, 1)
    assert await sells(await opened(sites[0], now=last + 1), last + 1, 1)


async def test_the_latest_agent_goes_on_although_a_disaster_set_its_seq_back(
    sites: Sites, cluster: Cluster
) -> None:
    await opened(sites[0])
    saved = await sites[0].scan(proof=True)
    await sites[0].update(saved.slots[0].value or b"")
    old = await opened(sites[0])
    await asyncio.to_thread(cluster.restart, saved)
    await sites[0].scan()
    new = await opened(sites[0])
    await asyncio.to_thread(restart, cluster, False)
    with pytest.raises(stillframe.Refused, match="another program"):
        await old.publish()
    await new.publish()


async def test_an_agent_that_missed_a_disaster_keeps_what_an_earlier_one_has_sold_since(
    sites: Sites, cluster: Cluster
) -> None:
    earlier = await opened(sites[0])
    saved = await sites[0].scan(proof=True)
    later = await opened(sites[0])
    await asyncio.to_thread(cluster.restart, saved)
    earlier.fleet.waited_out = 1
    assert await sells(earlier, PERIOD, 600)
    with pytest.raises(stillframe.Refused, match="another program"):
        await later.publish()
