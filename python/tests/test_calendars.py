"""A pool with a calendar of hours and a horizon, at real nodes."""

import subprocess
import time
import urllib.request
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import pytest
from harness import LINE_KW, SITE_KW, WITH_POOL, Cluster, wait_for
from test_oversales import Sites
from test_reserve import run

from stillframe import Leg

# No test depends on whether this hour has ended meanwhile.
HOUR = int(time.time()) // 3600
LAST = HOUR + 23


def at(hour: int) -> str:
    return f"{datetime.fromtimestamp(hour * 3600, UTC):%Y-%m-%dT%H:%MZ}"


@pytest.fixture
def market(tmp_path: Path) -> Iterator[Cluster]:
    times = "--calendar=1h", "--ahead=2days", f"--open-until={at(LAST + 1)}"
    with Cluster(tmp_path / "cluster", 4, *WITH_POOL, *times).serving() as cluster:
        yield cluster


def test_only_periods_that_are_on_sale_and_open_are_granted(market: Cluster, sites: Sites) -> None:
    def reasons() -> list[str | None]:
        periods = HOUR - 1, LAST, LAST + 1, HOUR + 60
        return [sites[0].bid([Leg("line", it, [1])]).reason for it in periods]

    assert reasons() == ["over", None, "not_open", "not_open"]
    assert [it.period for it in sites[0].bid([Leg("line", LAST, [1, 1])]).short] == [LAST + 1]
    assert sites[1].pool("line", HOUR - 1, 1).free == [None]
    assert sites[1].pool("line", LAST, 2).state == ["exact", "not_open"]
    with urllib.request.urlopen(f"{market.urls[0]}/metrics") as answer:
        assert b'stillframe_pool_horizon_seconds{pool="line"} -9' in answer.read()
    market.change(0, "pool", "line", f"--open-until={HOUR + 99}")
    assert reasons() == ["over", None, None, "not_open"]
    assert "only be raised" in run(market, "roster", "pool", "line", f"--open-until={LAST}")[1]


def test_the_commands_take_and_show_times(market: Cluster) -> None:
    def command(*words: str) -> str:
        status, said = run(market, *words, f"--node={market.urls[0]}", "--timeout-ms=120000")
        assert status == 0, said
        return said

    assert f"line@{at(HOUR + 5)}=600x3" in command("bid", f"line@{at(HOUR + 5)}=600x3", "--id=a")
    command("give-back", "--id=a", f"--leg=line@{at(HOUR + 7)}=0")
    assert f"line@{at(HOUR + 5)}=600x2,0" in command("bids")
    assert "400 of 1000" in command("free", "--pool=line", f"--period={at(HOUR + 6)}")
    work = "--limit=200", f"--from={at(HOUR + 6)}", f"--until={at(HOUR + 8)}"
    market.change(0, "pool", "line", *work)
    assert f"200 in periods {at(HOUR + 6)} to {at(HOUR + 7)}" in command("pools")
    rows = [it.split() for it in command("pools", "line").splitlines()]
    assert [at(HOUR + 6), "200", "600", "0", "0", "exact"] in rows


def test_slips_that_look_like_what_was_meant_are_refused_or_pointed_out(market: Cluster) -> None:
    def said(*words: str) -> str:
        return run(market, *words)[1]

    assert "years away" in said("roster", "pool", "line", "--open-until=20270124")
    assert "`min` or `months`" in said("roster", "pool", "new", "--limit=1", "--calendar=15M")
    node = f"--node={market.urls[0]}", "--timeout-ms=120000"
    assert "2 amount(s)" in said("bid", f"line@{HOUR + 5}=1,200", "--id=day", *node)
    assert "Check the id" in said("give-back", "--id=dya", *node)
    assert "Check the id" not in said("give-back", "--id=day", *node)
    (market.folder / "cut").write_text(said("bid", f"line@{HOUR + 5}=1", "--json", *node)[:200])
    assert "EOF" in said("verify", "cut", "--roster=roster.toml")


def test_a_doubt_ends_with_the_horizon_and_takes_no_word(market: Cluster, sites: Sites) -> None:
    assert "takes no --free-from" in run(market, "roster", "retire", "3", "--free-from=line=0")[1]
    market.kill(3)
    market.change(0, "retire", "3", "--free-from=0")
    market.change(0, "pool", "line", "--limit=2000")
    market.change(0, "pool", "line", f"--open-until={LAST + 9}")
    assert sites[0].pool("line", LAST, 2).free == [LINE_KW - SITE_KW, 2000]
    assert [it.free_from for it in sites[0].pools()[0].doubts] == [LAST + 1]


@pytest.mark.parametrize("loss", ["rekey", "restart"])
def test_wrong_clocks_refuse_bids_and_oversell_nothing(
    market: Cluster, sites: Sites, loss: str
) -> None:
    [library] = Path("/usr/lib").glob("*/faketime/libfaketime.so.1")
    faked = {"LD_PRELOAD": str(library), "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    for node, offset in (1, "+10h"), (2, "+400d"), (3, "-400d"):
        with market.killed(node):
            market.variables[node] = faked | {"FAKETIME": offset}
        market.wait_until_ready()

    def reasons(period: int, amount: int) -> list[str | None]:
        return [site.bid([Leg("line", period, [amount])]).reason for site in sites]

    assert reasons(HOUR + 5, 1) == [None, "over", "over", "not_open"]
    assert reasons(LAST + 1, 1) == ["not_open", "not_open", "over", "not_open"]
    assert sites[2].bid([Leg("line", HOUR + 400 * 24 + 5, [1])]).reason == "not_open"
    sites[0].update("telemetry")
    before = sites[0].scan(proof=True)
    # The site whose clock is fast sells the last open period, and that claim is erased.
    assert sites[1].bid([Leg("line", LAST, [SITE_KW])], id="sale")
    if loss == "rekey":
        sites[1].give_back_bid("sale")
        market.rekey(1)
    else:
        market.restart(before)
    market.change(0, "pool", "line", f"--open-until={LAST + 9}")
    assert None not in reasons(LAST, LINE_KW - SITE_KW + 1)
    assert reasons(LAST + 1, SITE_KW) == [None, "limit", "over", "not_open"]


def test_a_restart_blocks_just_the_periods_that_were_open(market: Cluster, sites: Sites) -> None:
    sites[0].update("telemetry")
    market.restart(sites[0].scan(proof=True))
    market.change(0, "pool", "line", f"--open-until={LAST + 9}")
    assert [sites[0].reserve("line", LAST + it, 1).reason for it in (0, 1)] == ["in_doubt", None]


def test_a_bid_leaves_the_list_when_it_is_over(market: Cluster, sites: Sites) -> None:
    terms = "--limit=9", "--rating=9", "--calendar=1s", "--ahead=1h"
    market.change(0, "pool", "fast", *terms)
    soon = "--limit=10", f"--free-from={at(HOUR)}"
    assert "too early" in run(market, "roster", "pool", "fast", *soon)[1]
    wait_for("a bid in time", lambda: sites[0].bid([Leg("fast", int(time.time()) + 2, [1])]))
    assert sites[0].bid([Leg("fast", int(time.time()) + 3000, [1])], id="later")
    wait_for("the first to end", lambda: [it.id for it in sites[0].bids()] == ["later"])


def test_an_old_pool_gets_only_the_calendar_by_which_it_has_sold(
    market: Cluster, sites: Sites, capfd: pytest.CaptureFixture[str]
) -> None:
    market.change(0, "pool", "old", "--limit=9", "--rating=9")
    assert sites[0].bid([Leg("old", 4 * (HOUR + 9), [9])])
    with pytest.raises(subprocess.CalledProcessError):
        market.change(0, "pool", "old", "--calendar=1h")
    assert f"has sales in period {4 * (HOUR + 9)}" in capfd.readouterr().err
    market.through(0, "withdraw")
    market.change(0, "pool", "old", "--calendar=15min")
    assert sites[1].pool("old", 4 * (HOUR + 9), 1).free == [0]


def test_a_time_inside_a_period_is_refused_where_rounding_would_sell_too_much(
    market: Cluster, sites: Sites
) -> None:
    inside, node = at(HOUR + 5).replace("Z", "-00:30"), f"--node={market.urls[0]}"
    assert sites[0].bid([Leg("line", HOUR + 5, [5, 5])], id="day")
    higher = "roster", "pool", "line", "--limit=2000"
    for words in [
        ("bid", f"line@{inside}=1x2", node),
        ("reserve", "--pool=line", f"--period={inside}", "--amount=1", node),
        ("give-back", "--id=day", f"--leg=line@{inside}=0", node),
        (*higher, f"--from={inside}", f"--until={at(HOUR + 9)}"),
        (*higher, f"--from={at(HOUR + 2)}", f"--until={inside}"),
    ]:
        status, said = run(market, *words)
        assert status != 0
        assert f"{at(HOUR + 5)} and {at(HOUR + 6)}" in said
    assert "995 of 1000" in run(market, "free", "--pool=line", f"--period={inside}", node)[1]
    market.change(0, "pool", "line", "--limit=9", f"--from={inside}", f"--until={at(HOUR + 7)}")
    assert sites[0].pool("line", HOUR + 4, 4).free == [LINE_KW, 4, 4, LINE_KW]
    monthly = "--limit=1", "--rating=1", "--calendar=1month"
    assert "equally long" in run(market, "roster", "pool", "new", *monthly)[1]


def test_free_offers_only_what_is_on_sale(market: Cluster, sites: Sites) -> None:
    market.change(0, "pool", "line", f"--open-until={HOUR + 99}")
    rooms = [sites[0].free("line", it) for it in (HOUR - 2, HOUR + 5, HOUR + 60)]
    assert [(it.free, it.available) for it in rooms] == [(0, 0), (LINE_KW, SITE_KW), (LINE_KW, 0)]


def test_a_closed_pool_sells_in_no_range(market: Cluster, sites: Sites) -> None:
    market.change(0, "pool", "line", "--limit=0")
    market.change(0, "pool", "line", "--limit=1000", f"--from={HOUR}", f"--until={LAST}")
    market.change(0, "pool", "line", "--limit=1000")
    assert sites[0].bid([Leg("line", HOUR + 5, [1])])
    market.change(0, "pool", "line", "--limit=0")
    assert sites[0].bid([Leg("line", HOUR + 6, [1])]).reason == "limit"
    # A node of 0.5.0 needs the range again.
    assert (market.folder / "roster.toml").read_text().count(f"from = {HOUR}") == 2
