"""What the status page says of followers and pools."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import harness
import pytest
from playwright.sync_api import Locator, Page, expect

FOLLOWER = 1


@pytest.fixture
def fleet(tmp_path: Path) -> Iterator[harness.Cluster]:
    """One voter, one follower, and the pool `line`, whose limit is 1,000."""
    flags = "--followers=1", "--pool=line=1000", "--rating=1000"
    with harness.Cluster(tmp_path / "fleet", 1, *flags, guests=1).serving() as fleet:
        yield fleet


def followers_row(page: Page, fleet: harness.Cluster, state: str) -> Locator:
    page.goto(fleet.urls[0])
    page.get_by_text("Which site is slow").click()
    row = page.locator("#follower-rows tr")
    expect(row).to_contain_text(state)
    return row


def bid(fleet: harness.Cluster, legs: str) -> None:
    node = f"--node={fleet.urls[0]}", "--timeout-ms=60000"
    subprocess.run([fleet.program, "bid", legs, *node], check=True)


def pools_row(page: Page, url: str, pool: str = "line") -> dict[str, str]:
    """The pool's cells, by their headings."""
    page.goto(url)
    expect(page.locator("#state")).to_have_text("Serving")
    page.get_by_text("Pools, over the periods").click()
    cells = page.locator("#pool-rows tr", has_text=pool).locator("td")
    expect(cells.first).to_have_text(pool)
    headings = page.locator("#pools th").all_inner_texts()
    return dict(zip(headings, cells.all_inner_texts(), strict=True))


def expect_the_follower_missed(page: Page) -> None:
    expect(page.locator("#warnings")).to_contain_text("no voter hears: node 1.")
    expect(page.locator("body")).to_have_attribute("data-tone", "warn")
    expect(page.get_by_label(f"Slot {FOLLOWER}: Unheard")).to_be_visible()
    expect(page.locator("#legend li", has_text="Unheard")).to_have_text("Unheard1")


def test_a_frozen_follower_is_unheard_until_it_wakes(
    fleet: harness.Cluster, page: Page
) -> None:
    row = followers_row(page, fleet, "Following")
    with fleet.paused(FOLLOWER):
        expect(row).to_contain_text("Unheard")
        expect_the_follower_missed(page)
    expect(row).to_contain_text("Following")
    expect(page.locator("#legend li", has_text="Unheard")).to_have_text("Unheard0")


def test_a_dead_follower_is_named_while_the_table_is_closed(
    fleet: harness.Cluster, page: Page
) -> None:
    fleet.kill(FOLLOWER)
    page.goto(fleet.urls[0])
    expect_the_follower_missed(page)


def test_a_follower_gives_no_count_that_only_a_voter_knows(
    fleet: harness.Cluster, page: Page
) -> None:
    for node, count in (0, 4), (FOLLOWER, 0):
        page.goto(fleet.urls[node])
        expect(page.locator("#legend")).to_contain_text("Retired")
        states = re.compile("Slow|Unheard|Cannot vote|Ignored")
        expect(page.locator("#legend li", has_text=states)).to_have_count(count)


def test_a_follower_is_shown_as_one_with_its_address(
    fleet: harness.Cluster, page: Page
) -> None:
    page.goto(fleet.urls[0])
    page.locator("#map section", has_text="Followers").get_by_role("button").click()
    expect(page.locator("#slot-name")).to_have_text(f"Slot {FOLLOWER}")
    expect(page.locator("#slot-state")).to_have_text("Follower")
    expect(page.locator("#slot-address")).to_have_text(re.compile(r"^127.0.0.1:\d+$"))


def fullest(row: dict[str, str]) -> tuple[str, ...]:
    return row["Fullest period"], row["Sold there"], row["Share"]


def test_one_periods_sales_stand_beside_its_limit(
    fleet: harness.Cluster, page: Page
) -> None:
    bid(fleet, "line@300=400x96")
    assert fullest(pools_row(page, fleet.urls[0])) == ("300", "400 of 1,000", "40%")


def test_a_pool_with_room_is_not_shown_as_full(
    fleet: harness.Cluster, page: Page
) -> None:
    bid(fleet, "line@300=996")
    assert fullest(pools_row(page, fleet.urls[0])) == ("300", "996 of 1,000", "99%")


def test_an_oversold_pool_shows_its_ranges_limit_and_a_warning(
    fleet: harness.Cluster, page: Page
) -> None:
    bid(fleet, "line@299=100x2")
    fleet.change(0, "pool", "line", "--limit=50", "--from=300", "--until=300")
    for url in fleet.urls:
        page.goto(url)
        warning = "Pool line is oversold in 1 open period:"
        expect(page.locator("#warnings")).to_contain_text(warning)
        expect(page.locator("body")).to_have_attribute("data-tone", "warn")
    row = pools_row(page, fleet.urls[0])
    assert (*fullest(row), row["Oversold"]) == ("300", "100 of 50", "200%", "1")


def test_a_blocked_pool_gives_a_warning(fleet: harness.Cluster, page: Page) -> None:
    fleet.kill(FOLLOWER)
    fleet.change(0, "retire", str(FOLLOWER))
    page.goto(fleet.urls[0])
    expect(page.locator("#warnings")).to_contain_text("Pool line is blocked in")
    expect(page.locator("#warnings")).not_to_contain_text("no voter hears")


def test_a_calendars_periods_are_shown_as_times(
    fleet: harness.Cluster, page: Page
) -> None:
    fleet.change(0, "pool", "day", "--limit=9", "--rating=9", "--calendar=15min")
    time = r"\d{4}-\d\d-\d\d \d\d:(00|15|30|45) UTC"
    periods = pools_row(page, fleet.urls[0], "day")["Periods"]
    assert re.fullmatch(f"{time} to {time}", periods)


def test_a_light_site_says_why_it_does_not_know_a_pools_use(
    tmp_path: Path, page: Page
) -> None:
    with harness.Cluster(
        tmp_path / "fleet", 1, "--light=1", *harness.WITH_POOL, guests=1
    ).serving() as fleet:
        page.goto(fleet.urls[1])
        page.get_by_text("Pools, over the periods").click()
        expect(page.locator("#pool-rows tr")).to_contain_text("so ask a voter")
