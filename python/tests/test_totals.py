"""Totals, at voters and guests."""

import asyncio
import json
from contextlib import closing
from pathlib import Path

import pytest
from harness import Cluster, wait_for

import stillframe


def test_a_total_adds_exactly_and_counts_the_rest_apart(cluster: Cluster) -> None:
    for site, value in enumerate(['{"kw": 0.1}', '{"kw": 0.2}', '{"kw": 9e19}', "off"]):
        with cluster.client(site) as node:
            node.update(value)
    with cluster.client(0) as node:
        totals = node.total("/kw", by="region", min=-0.5, max=1e3)
        assert (totals.total, totals.counted, totals.invalid, totals.too_high) == (0.3, 2, 1, 1)
        assert (totals.least, totals.least_slot, totals.greatest) == (0.1, 0, 0.2)
        assert [(name, it.total) for name, it in totals.groups.items()] == [("default", 0.3)]
        assert node.total("/kw", slots=[2]).total == 9 * 10**19
        with pytest.raises(stillframe.Refused, match="as in /kw"):
            node.total("kw")
        with pytest.raises(stillframe.Refused, match="no site has the label"):
            node.total("/kw", bound_by="rated")


def test_a_watch_gives_a_slow_reader_a_fresh_total_and_goes_on_after_an_error(
    cluster: Cluster,
) -> None:
    with cluster.client(0) as node, closing(node.watch_total("", interval=0)) as totals:
        assert next(totals).unwritten == 4
        for number in range(3):
            node.update(str(number))
        assert next(totals).total == 2
        with cluster.killed(0), pytest.raises(stillframe.Unavailable):
            next(totals)
        cluster.wait_until_ready()
        assert next(totals).total == 2

    async def first() -> stillframe.Totals:
        async with stillframe.AsyncClient(cluster.urls[1]) as node:
            return await anext(node.watch_total("", max=1))

    assert asyncio.run(first()).too_high == 1


def test_every_kind_of_node_leaves_out_a_site_that_has_stopped_writing(tmp_path: Path) -> None:
    flags = ["--light", "1", "--observers", "1"]
    with Cluster(tmp_path / "fleet", 4, *flags, guests=2).serving() as cluster:
        with cluster.client(1) as dead:
            dead.update(json.dumps({"kw": 100}))
        for reader in [0, 4, 5]:
            with cluster.client(2) as live, cluster.client(reader) as node:

                def counts_only_the_live_site() -> bool:
                    live.update(json.dumps({"kw": 7}))
                    totals = node.total("/kw", max_age=2)
                    return (totals.total, totals.counted, totals.stale) == (7, 1, 1)

                wait_for("a stale slot", counts_only_the_live_site)
                assert node.total("/kw").total == 107


def test_a_watch_keeps_its_interval_after_a_slow_total() -> None:
    async def scenario() -> None:
        clock = asyncio.get_running_loop().time
        answered_at: list[float] = []

        async def total(*_: object) -> stillframe.Totals:
            await asyncio.sleep(0 if answered_at else 0.4)
            answered_at.append(clock())
            return stillframe.Totals(round=1, total=0, counted=0, invalid=0)

        async with stillframe.AsyncClient(save_floors=False) as node:
            vars(node)["_total"] = total
            watch = node.watch_total("", interval=0.2)
            await anext(watch)
            await anext(watch)
        assert answered_at[1] - answered_at[0] >= 0.19

    asyncio.run(scenario())


@pytest.mark.parametrize("interval", [0.1, 0.3])
def test_an_idle_watch_counts_its_interval_as_silence(
    interval: float, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("stillframe._async_client._QUIET_SECONDS_MAX", 0.2, raising=False)

    async def total(query: dict[str, object], _: object) -> stillframe.Totals:
        assert "after" not in query or await asyncio.sleep(10, False), "the node's wait ran out"
        return stillframe.Totals(round=1, total=0, counted=0, invalid=0)

    async def scenario() -> None:
        async with stillframe.AsyncClient(save_floors=False) as node:
            vars(node)["_total"] = total
            watch = node.watch_total("", interval=interval)
            await anext(watch)
            await anext(watch)

    asyncio.run(scenario())
