"""Bids at four voters and a light site, through HTTP, the commands and the Python client."""

import json
import shutil
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from harness import LINE_KW, PATIENCE, SITE_KW, WITH_POOL, Cluster, wait_for
from test_oversales import NOW, Sites
from test_reserve import run, verify

from stillframe import Client, Holding, Leg, Refused, Short, Span, Usage

DAY, HOME = 96, 4
LINES = "line", "other"


@pytest.fixture
def market(tmp_path: Path) -> Iterator[Cluster]:
    flags = *WITH_POOL, f"--pool=other={LINE_KW}", "--light=1", "--observers=1"
    with Cluster(tmp_path / "cluster", 4, *flags, guests=2).serving() as cluster:
        yield cluster


def day(kw: int, first: int = NOW) -> list[Leg]:
    return [Leg(line, first, [kw] * DAY) for line in LINES]


def free(site: Client, first: int = NOW) -> set[int | None]:
    return {kw for line in LINES for kw in site.pool(line, first, DAY).free}


def post(url: str, path: str, body: object) -> tuple[int, Any]:
    target = f"{url}/v1/{path}?timeout_ms={int(PATIENCE * 1000)}"
    try:
        with urllib.request.urlopen(target, json.dumps(body).encode()) as answer:
            return answer.status, json.load(answer)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def test_of_rivals_for_a_day_just_one_wins_all_of_it(sites: Sites) -> None:
    for number in range(5):
        rivals, legs = [sites[number], sites[(number + 1) % 5]], day(SITE_KW, NOW + number * DAY)
        with ThreadPoolExecutor() as threads:
            calls = [threads.submit(site.bid, legs) for site in rivals]
        loser, winner = sorted((call.result() for call in calls), key=bool)
        assert (loser.reason, winner.granted, len(loser.short)) == ("limit", True, 2 * DAY)
        assert free(sites[5], NOW + number * DAY) == {LINE_KW - SITE_KW}


def test_a_refusal_names_the_short_periods_and_holds_nothing(sites: Sites) -> None:
    assert sites[0].reserve("other", NOW + 7, SITE_KW)
    refusal = sites[1].bid(day(500), id="day")
    assert refusal.short == (Short("other", NOW + 7, 500, 400, "limit"),)
    assert (sites[1].bids(), free(sites[1])) == ([], {LINE_KW, 400})
    assert sites[1].bid(day(400), id="day")


@pytest.mark.parametrize("slot", [0, HOME])
def test_a_site_finds_and_frees_its_bids_after_a_lost_disk(
    market: Cluster, sites: Sites, slot: int
) -> None:
    site, name = sites[slot], "tomorrow / 50% ü+?"
    assert site.bid(day(100), id=name)
    assert site.reserve("line", NOW, 5, id="now")
    assert [it.state for it in site.bids()] == ["granted"] * 2
    with market.killed(slot):
        shutil.rmtree(market.home(slot) / "data", ignore_errors=True)
    market.wait_until_ready()
    assert site.bids() == [
        Holding(name, tuple(day(100)), "unsure", reservation=False),
        Holding("now", (Leg("line", NOW, [5]),), "unsure", reservation=True),
    ]
    assert site.bid(day(100), id=name)
    assert [site.give_back_bid(it).kept for it in (name, "now")] == [0, 0]
    assert (site.bids(), free(sites[1])) == ([], {LINE_KW})


def test_a_give_back_keeps_a_part_and_is_signed(market: Cluster, sites: Sites) -> None:
    grant = sites[0].bid(day(400), id="day")
    assert sites[0].give_back_bid("day", keep=250).kept == 2 * DAY * 250
    rest = sites[0].give_back_bid("day", keep=[Leg("line", NOW + 1, range(2))])
    assert rest.legs[0].amounts[:4] == [250, 0, 1, 250]
    assert sites[1].pool("line", NOW, 4).free == [750, 1000, 999, 750]
    assert sites[0].bid(day(400), id="day").reason == "given_back"
    assert [it.state for it in sites[0].bids()] == ["kept"]
    for saved, words in (grant.to_json(), "granted line@"), (rest.to_json(), "gave back"):
        status, said = verify(market, saved)
        assert (status, words in said) == (0, True), said
        for forged in saved.replace(b'"amounts":[', b'"amounts":[1'), b'{"paid":1,' + saved[1:]:
            assert verify(market, forged)[0] == 1
    folder = market.folder / "day"
    folder.mkdir()
    for name, answer in ("grant", grant), ("again", grant), ("rest", rest):
        (folder / name).write_bytes(answer.to_json())
    assert (
        f"{400 * DAY} granted in {DAY}" in run(market, "verify", "day", "--roster=roster.toml")[1]
    )


def test_a_give_back_that_overtakes_its_bid_cancels_it(market: Cluster, sites: Sites) -> None:
    assert verify(market, sites[0].give_back_bid("late").to_json())[0] == 0
    with market.killed(0):
        pass
    market.wait_until_ready()
    assert sites[0].bid(day(400), id="late").reason == "given_back"
    assert free(sites[1]) == {LINE_KW}


def test_a_full_home_refuses_a_bid_and_blocks_no_period(sites: Sites) -> None:
    legs = [Leg(line, NOW, [128 + it % 7 for it in range(2 * DAY)]) for line in LINES]
    assert all(sites[HOME].bid(legs, id=name) for name in "ab")
    with pytest.raises(Refused, match="no room"):
        sites[HOME].bid(legs, id="c")
    assert sites[0].pool("line", NOW, 2 * DAY).taken == [2 * it for it in legs[0].amounts]
    sites[HOME].give_back_bid("a")
    assert sites[HOME].bid(legs, id="c")


def test_mistakes_are_refused_with_their_cause(market: Cluster, sites: Sites) -> None:
    def legs(**changes: object) -> dict[str, object]:
        return {"legs": [{"pool": "line", "from": NOW, "amounts": [1, 2]} | changes]}

    assert sites[0].reserve("line", 1, 1, id="reserved")
    mistakes: list[tuple[str, object, int, str]] = [
        ("bids", legs(amounts=[1.0, 2]) | {"id": 7}, 200, "'granted': True"),
        ("bids", legs(amounts=[2]) | {"id": 7}, 409, "id_reused"),
        ("bids", legs() | {"id": "reserved"}, 409, "id_reused"),
        ("bids", legs(amounts=[601]), 200, "'rating'"),
        ("bids", legs(pool="lime"), 404, "unknown_pool"),
        ("bids", {"legs": []}, 400, "above 0"),
        ("bids", legs(amounts=[0]), 400, "above 0"),
        ("bids", legs(amounts=[]), 400, "at least one"),
        ("bids", legs(amounts=[1, -1]), 400, "amounts[1]"),
        ("bids", legs(amounts=[2**64 - 1]), 400, "at most"),
        ("bids", legs(amounts=[1] * 4097), 400, "4096"),
        ("bids", legs(**{"from": 2**64 - 1}), 400, "2^64"),
        ("bids", {"legs": [{"pool": "line", "from": 5, "amounts": [1]}] * 2}, 400, "period 5"),
        ("bids/7/give-back", {"keep": None}, 400, "keep"),
        ("bids/7/give-back", {"legs": None}, 400, "legs"),
        ("bids/7/give-back", {"kept": 1}, 400, "kept"),
        ("bids/7/give-back", {"keep": 1}, 200, "'kept': 2"),
    ]
    for path, body, status, words in mistakes:
        answer = post(market.urls[0], path, body)
        assert (answer[0], words in str(answer[1])) == (status, True), answer
    assert sites[0].bid([Leg("line", 2**63 + 1, [1])]).legs[0].first == 2**63 + 1
    with pytest.raises(Refused, match="count"):
        sites[0].pool("line", NOW, 0)
    for call in sites[5].bids, lambda: sites[5].bid(day(1)):
        with pytest.raises(Refused, match="observer"):
            call()


def test_the_commands_bid_list_give_back_and_read(market: Cluster) -> None:
    def command(slot: int, *words: str) -> tuple[int, str]:
        return run(market, *words, f"--node={market.urls[slot]}", "--timeout-ms=120000")

    assert command(0, "bid", "line@8=600x3,5", "other@8=1", "--id=a")[0] == 0
    status, words = command(1, "bid", "line@10=500x2")
    assert (status, "line@10 has 400 of 500 (limit)" in words) == (4, True), words
    assert command(0, "give-back", "--id=a", "--leg=line@9=0")[0] == 0
    assert '"a" kept: line@8=600,0,600,5 other@8=1' in command(0, "bids")[1]
    rows = [it.split() for it in command(1, "pools", "line", "--from=11")[1].splitlines()]
    assert rows[1:] == [
        it.split() for it in ("11 1000 5 995 600 exact", "12-106 1000 0 1000 600 exact")
    ]
    assert "Pool other: limit 1000, 5 site(s)" in command(1, "pools")[1]


def test_a_limit_for_a_range_holds_only_there_and_says_what_is_oversold(
    market: Cluster, sites: Sites, capfd: pytest.CaptureFixture[str]
) -> None:
    assert sites[0].bid([Leg("line", NOW, [600, 600, 600, 100])], id="hour")
    status, words = run(market, "roster", "pool", "line", "--limit=200", f"--free-from={NOW + 1}")
    assert (status, "--from and --until" in words) == (1, True), words
    market.change(0, "pool", "line", "--limit=200", f"--from={NOW + 1}", f"--until={NOW + 3}")
    assert f"periods {NOW + 1} to {NOW + 2}, by 400" in capfd.readouterr().out
    outlook = sites[HOME].pool("line", NOW, 5)
    assert (outlook.limit, outlook.free) == ([1000, 200, 200, 200, 1000], [400, 0, 0, 100, 1000])
    assert sites[1].pools()[0].other_limits == (Span(NOW + 1, NOW + 3, 200),)
    assert [it.period for it in sites[1].bid([Leg("line", NOW + 3, [101, 101])]).short] == [NOW + 3]
    market.change(0, "pool", "line", "--limit=150")
    assert sites[1].pool("line", NOW, 2).limit == [150, 150]
    sites[0].give_back_bid("hour")
    status, words = run(market, "roster", "version", "8", f"--node={market.urls[0]}")
    assert (status, "cannot go back" in words) == (1, True), words


def test_a_period_that_is_no_longer_known_has_no_figure(market: Cluster, sites: Sites) -> None:
    market.change(0, "pool", "line", "--periods=1")
    assert all(sites[0].reserve("line", NOW + it, 1) for it in range(2))
    wait_for("the shorter list", lambda: sites[1].pool("line", NOW, 2).free == [None, 999])
    assert sites[1].pool("line", NOW, 2).state == ["dropped", "exact"]


def test_an_idle_site_lists_its_claims_as_version_8_does_after_the_way_back(
    market: Cluster, sites: Sites
) -> None:
    assert all(sites[slot].reserve("line", NOW, 100, id="sale") for slot in (1, HOME))
    assert sites[2].bid(day(300), id="day")
    back = "roster", "version", "8", f"--node={market.urls[0]}"
    status, words = run(market, *back)
    assert (status, "cannot list: 2." in words) == (1, True), words
    assert sites[2].give_back_bid("day").kept == 0
    assert run(market, *back)[0] == 0
    # That list has no ids.
    for slot in 1, HOME:
        wait_for("the old list", lambda site=sites[slot]: site.bids()[0].id is None)  # type: ignore[misc]
    with pytest.raises(Refused, match="version 9"):
        sites[1].bid(day(1))
    with pytest.raises(Refused, match="version 9"):
        sites[HOME].reserve("line", NOW, 1)
    assert sites[0].free("line", NOW).free == 800
    assert sites[1].give_back_bid("sale").kept == 0
    assert sites[0].free("line", NOW).free == 900


def test_metrics_and_the_list_show_a_pools_use_and_trouble(market: Cluster, sites: Sites) -> None:
    def gauges() -> list[float]:
        with urllib.request.urlopen(f"{market.urls[1]}/metrics") as answer:
            rows = dict(it.rsplit(" ", 1) for it in answer.read().decode().splitlines())
        names = "sold", "peak_use_ratio", "oversold_periods", "blocked_periods", "open_doubts"
        return [float(rows.get(f'stillframe_pool_{it}{{pool="line"}}', -1)) for it in names]

    assert sites[0].bid([Leg("line", NOW, [600, 600, 100])])
    assert sites[2].reserve("line", NOW, 1)
    assert sites[HOME].reserve("line", 900 * NOW, 1)
    wait_for("the grants", lambda: gauges() == [1301, 0.601, 0, 0, 0])
    market.change(0, "pool", "line", "--limit=500")
    market.change(0, "retire", str(HOME))
    wait_for("the changes", lambda: gauges() == [1301, 1.202, 2, 200, 1])
    assert sites[1].pools()[0].usage == Usage(NOW - 197, NOW + 2, 1301, 120, 200, 2)
