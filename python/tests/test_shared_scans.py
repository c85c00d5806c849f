"""Scans of large views that wait for a place, on a clock that skips every wait."""

import asyncio
import selectors
from typing import Any

from harness import PATIENCE, Cluster

from stillframe import AsyncClient, Unavailable
from stillframe._lanes import Lane, note_progress


class _Skipping(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout: float | None = None) -> list[Any]:
        assert timeout is not None
        self.now += timeout
        return []


class Bench:
    """A lane whose answer is the time at which a call was sent."""

    def __init__(self, is_large: bool = True) -> None:
        self._clock, self._lane, self.sent = _Skipping(), Lane(lambda _: is_large), 0

    def run(
        self, calls: list[tuple[float, float, float]], is_new: bool = False
    ) -> list[float | BaseException]:
        """How long each took, given when it begins, its timeout, and what its own scan takes."""

        async def scenario() -> list[float | BaseException]:
            if not is_new:
                await self._scan(0, 1, 0)
            self.sent = 0
            return await asyncio.gather(*(self._scan(*it) for it in calls), return_exceptions=True)

        loop = asyncio.SelectorEventLoop(self._clock)
        vars(loop)["time"] = lambda: self._clock.now
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            return runner.run(scenario())

    async def _take(self, left: float, takes: float) -> bool:
        await asyncio.sleep(min(left, takes))
        return left >= takes

    async def _scan(self, at: float, timeout: float, takes: float) -> float:
        await asyncio.sleep(at)
        began = self._clock.now

        async def call() -> float:
            sent_at, self.sent = self._clock.now, self.sent + 1
            if not await self._take(began + timeout - sent_at, takes):
                raise Unavailable("no_quorum", "too few nodes can be heard")
            return sent_at

        assert await self._lane.run(None, timeout, call) >= began
        return self._clock.now - began


def are_within(seconds: float, outcomes: list[float | BaseException]) -> bool:
    return all(isinstance(it, float) and it < seconds for it in outcomes)


def test_late_scans_of_large_views_are_few_and_each_is_fresh() -> None:
    for takes, most in [(0.4, 55), (2.5, 16)]:
        bench = Bench()
        assert are_within(5, bench.run([(it / 100, 5, takes) for it in range(1000)]))
        assert bench.sent <= most


def test_scans_of_small_views_wait_for_no_other() -> None:
    assert are_within(1, Bench(is_large=False).run([(0, 1, 0.99)] * 10))


def test_scans_are_few_until_a_small_view_has_come_and_after_a_failure() -> None:
    crowd = [(1 + it / 1000, 5.0, 0.5) for it in range(100)]
    new, seasoned = Bench(is_large=False), Bench(is_large=False)
    new.run(crowd, is_new=True)
    seasoned.run([(0, 0.01, 0.02), *crowd])
    assert new.sent <= 5
    assert seasoned.sent <= 5


def test_scans_end_again_once_the_node_has_forgotten_what_the_client_holds() -> None:
    class Link(Bench):
        """A whole view takes it for 3 s."""

        sharers, is_held = 0, True

        async def _take(self, left: float, takes: float) -> bool:
            lacks = 0 if self.is_held else takes
            self.sharers += 1
            while lacks > 0 and left > 0:
                await asyncio.sleep(0.1)
                note_progress(40 << 10)
                lacks, left = lacks - 0.1 / self.sharers, left - 0.1
            self.sharers -= 1
            self.is_held = bool(takes) and (self.is_held or lacks <= 0)
            return lacks <= 0

    assert are_within(5, Link().run([(it / 5, 5, 3) for it in range(100)])[30:])


def test_scans_wait_for_no_place_if_only_the_nodes_own_link_is_long() -> None:
    def are_prompt(least: float, part_takes: float) -> bool:
        class Parts(Bench):
            async def _take(self, left: float, takes: float) -> bool:
                await asyncio.sleep(takes - 4 * part_takes)
                for _ in range(4):
                    await asyncio.sleep(part_takes)
                    note_progress(48 << 10)
                return left >= takes

        calls = [(0, 5, least), *((1 + it / 5, 5.0, 1.0) for it in range(50))]
        return are_within(1.01, Parts().run(calls, is_new=True))

    assert are_prompt(0.2, 0.001)
    assert not are_prompt(0.04, 0.001), "this node has been quick, so it is overloaded"
    assert not are_prompt(0.2, 0.04), "this client's own link is thin"


def test_scans_that_take_most_of_their_timeout_can_overlap() -> None:
    assert are_within(1, Bench().run([(0.037 * it, 1, 0.78) for it in range(50)]))


def test_hasty_scans_starve_no_patient_one() -> None:
    hasty = [(it / 10, 0.4, 0.6) for it in range(100)]
    assert are_within(1.7, Bench().run([*hasty, (1.05, 8, 0.6)])[-1:])


def test_scans_that_are_stuck_block_no_other() -> None:
    stuck = (0, 600, 1000)
    assert are_within(1.1, Bench().run([stuck, stuck, (0.001, 600, 0.01)])[-1:])


def test_a_scan_that_was_never_sent_says_why_another_failed_meanwhile() -> None:
    errors = Bench().run([(it / 1000, 5, 1000) for it in range(50)])
    assert any("not sent" in str(it) for it in errors)
    assert all(isinstance(it, Unavailable) and it.code == "no_quorum" for it in errors)


def test_a_client_shares_its_scans_once_it_has_seen_a_large_view(cluster: Cluster) -> None:
    async def scenario() -> None:
        async with AsyncClient(cluster.urls[0], timeout=PATIENCE) as client:
            ack = await client.update(bytes(60_000))
            await client.scan()
            views = await asyncio.gather(*(client.scan() for _ in range(100)))
            assert all(view.slots[0].seq >= ack.seq for view in views)
            assert len(set(map(id, views))) < 50

    asyncio.run(scenario())
