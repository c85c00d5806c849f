"""Reservations among four voters, light sites in slots 4 to 7, and an observer."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from harness import LINE_KW, SITE_KW, TRUST, WITH_POOL, Cluster, wait_for
from test_oversales import NOW, Sites, assert_room, sell_and_be_robbed
from test_reserve import assert_rivals_leave_nothing, run, verify

from stillframe import Refused, StillframeError


@pytest.fixture
def market(tmp_path: Path) -> Iterator[Cluster]:
    guests = "--light=4", "--observers=1"
    with Cluster(tmp_path / "cluster", 4, *WITH_POOL, *guests, guests=5).serving() as cluster:
        yield cluster


def test_light_sites_and_voters_are_rivals(sites: Sites) -> None:
    assert_rivals_leave_nothing(sites[:8])
    assert sites[8].free("line", 0).sites == sites[0].free("line", 0).sites
    with pytest.raises(Refused, match="observer"):
        sites[8].reserve("line", 0, 1)


def test_a_light_site_carries_its_claims_through_a_restart_and_a_change(
    market: Cluster, sites: Sites
) -> None:
    sites[4].update(bytes(256))
    assert sites[4].reserve("line", NOW, 400, id="sale")
    with market.killed(4):
        pass
    market.wait_until_ready()
    sites[4].update("telemetry")
    assert sites[4].reserve("line", NOW, 400, id="sale")
    market.change(0, "pool", "feeder", "--limit=50", "--site=4=30,5=30")
    assert sites[4].reserve("line", NOW, 100)
    assert_room(sites[5], NOW, 500)
    assert sites[0].scan().slots[4].value == b"telemetry"

    answers = [sites[site].reserve("feeder", NOW, 20) for site in (6, 5, 4)]
    assert [it.reason for it in answers] == ["rating", None, None]
    status, words = verify(market, answers[2].to_json())
    assert (status, "site 5 claims 20" in words) == (0, True), words


def test_a_light_site_that_is_in_no_pool_is_refused_and_writes_on(tmp_path: Path) -> None:
    with (
        Cluster(tmp_path, 4, "--light=1", guests=1).serving() as cluster,
        cluster.client(4) as site,
    ):
        cluster.change(0, "pool", "feeder", "--limit=50", "--site=1=30")
        assert site.reserve("feeder", NOW, 1).reason == "rating"
        site.update("telemetry")
        cluster.change(0, "pool", "feeder", "--site=4=30")
        assert site.reserve("feeder", NOW, 30)


def test_a_saved_value_over_a_lowered_limit_blocks_no_claim(market: Cluster, sites: Sites) -> None:
    sites[4].update(bytes(256))
    market.change(0, "limit", "4", "--value-bytes=100")
    assert sites[4].reserve("line", NOW, 1)
    assert sites[0].scan().slots[4].value == bytes(256)
    with pytest.raises(Refused, match="256 bytes"):
        sites[4].update(bytes(256))
    sites[4].update(bytes(100))
    assert sites[4].reserve("line", NOW, 1)


def test_an_idle_light_site_that_missed_a_lowered_limit_refuses_for_good(tmp_path: Path) -> None:
    with (
        Cluster(tmp_path / "fleet", 1, "--light=1", guests=1).serving() as fleet,
        fleet.client(1) as site,
        ThreadPoolExecutor() as threads,
    ):
        seq = site.update("short").seq
        with fleet.paused(1):
            fleet.kill(0)
            fleet.start(0)
            wait_for("the voter", lambda: run(fleet, "scan", f"--node={fleet.urls[0]}")[0] == 0)
            fleet.change(0, "limit", "1", "--value-bytes=100")
            fleet.kill(0)
        long = threads.submit(site.update, bytes(256))
        # The sleep only makes it likely that the value is queued under the old limit.
        time.sleep(1)
        fleet.start(0)
        with pytest.raises(Refused, match="256 bytes"):
            long.result()
        fleet.change(0, "limit", "1", "--value-bytes=256")
        assert site.scan().slots[1].seq == seq
        site.update("short", stamp=(seq, 0), keep=True)
        assert site.scan().slots[1].value == b"short"


def test_an_idle_light_site_reserves_after_a_rival_joins(market: Cluster, sites: Sites) -> None:
    assert sites[4].reserve("line", NOW, 1)
    assert run(market, "keygen", "--dir=new")[0] == 0
    market.change(0, "admit", "--light", f"{market.folder}/new/public.key")
    assert sites[4].reserve("line", NOW, 1)


def test_a_light_site_stays_within_its_size_and_blocks_no_period(sites: Sites) -> None:
    def sell(number: int) -> bool:
        return sites[4].reserve("line", NOW + number // 10, 50, id=str(number)).granted

    with ThreadPoolExecutor(20) as threads:
        assert all(threads.map(sell, range(400)))
    sites[4].update(bytes(256))
    assert sites[0].pool("line", NOW, 40).free == [500] * 40


def test_a_light_sites_new_key_or_retirement_frees_nothing(market: Cluster, sites: Sites) -> None:
    sell_and_be_robbed(sites[4])
    market.rekey(4, f"--free-from={NOW + 1}", TRUST)
    sites[4].update("telemetry")
    assert_room(sites[5], NOW, LINE_KW - SITE_KW)
    assert_room(sites[4], NOW + 1, SITE_KW)
    market.change(0, "retire", "7")
    assert_room(sites[5], NOW + 1, LINE_KW - SITE_KW)


def test_an_idle_light_site_learns_that_its_gap_was_cut(market: Cluster, sites: Sites) -> None:
    market.change(0, "limit", "4", "--gap-ms=3600000")
    sites[4].scan()
    for _ in range(3):
        sites[4].update("saved up for")
    with suppress(StillframeError):
        sites[4].update("perhaps the last", timeout=2)
    with pytest.raises(Refused, match="write again in"):
        sites[4].update("too soon")
    market.change(0, "limit", "4", "--gap-ms=200")
    sites[4].update("in time")
