"""What the status page gets wrong. Each test is expected to fail, and docs/limits.md lists it."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import harness
import pytest
from conftest import Cluster
from playwright.sync_api import Locator, Page, expect


class Misleading(Exception):
    """The only failure that is expected. A set-up that breaks raises another."""


pytestmark = pytest.mark.xfail(
    raises=Misleading, strict=True, reason="docs/limits.md lists it"
)

FOLLOWER = 1


@pytest.fixture
def fleet(tmp_path: Path) -> Iterator[harness.Cluster]:
    """One voter, one follower, and the pool `line`, whose limit is 1,000."""
    flags = "--followers=1", "--pool=line=1000", "--rating=1000"
    with harness.Cluster(tmp_path / "fleet", 1, *flags, guests=1).serving() as fleet:
        yield fleet


def followers_row(page: Page, fleet: harness.Cluster, state: str = "") -> Locator:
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


def test_known_issue_a_frozen_follower_is_shown_as_following(
    fleet: harness.Cluster, page: Page
) -> None:
    followers_row(page, fleet, "Following")
    with fleet.paused(FOLLOWER), fleet.client(0) as voter:
        for turn in range(20):
            voter.update(str(turn))
            page.wait_for_timeout(500)
        *_, state, _, _, lag = followers_row(page, fleet).inner_text().split("\t")
    if state == "Following" and int(lag) < 10:
        raise Misleading(f"after 20 rounds it is {lag} behind")


def test_known_issue_a_dead_follower_is_not_counted_as_unheard(
    fleet: harness.Cluster, page: Page
) -> None:
    fleet.kill(FOLLOWER)
    followers_row(page, fleet, "Unheard")
    page.wait_for_timeout(2000)
    if page.locator("#legend li", has_text="Unheard").text_content() == "Unheard0":
        raise Misleading("only the table names it")


def test_known_issue_a_follower_counts_no_dead_voter_as_unheard(
    tmp_path: Path, page: Page
) -> None:
    with harness.Cluster(
        tmp_path / "fleet", 4, "--followers=1", guests=1
    ).serving() as fleet:
        fleet.kill(3)
        page.goto(fleet.urls[0])
        expect(page.get_by_label("Slot 3: Unheard")).to_be_visible()
        page.goto(fleet.urls[4])
        expect(page.locator("#legend")).to_contain_text("Retired")
        if "Unheard0" in page.locator("#legend li").all_text_contents():
            raise Misleading("it gives a count that it cannot know")


def test_known_issue_a_follower_is_called_a_light_site(
    fleet: harness.Cluster, page: Page
) -> None:
    page.goto(fleet.urls[0])
    page.get_by_label(f"Slot {FOLLOWER}:").click()
    expect(page.locator("#slot-name")).to_have_text(f"Slot {FOLLOWER}")
    if page.locator("#slot-state").inner_text() == "Light site":
        raise Misleading(page.locator("#slot-address").inner_text())


def test_known_issue_one_periods_limit_stands_beside_the_sales_of_all(
    fleet: harness.Cluster, page: Page
) -> None:
    bid(fleet, "line@300=400x96")
    row = pools_row(page, fleet.urls[0])
    if (row.get("Limit"), row.get("Sold")) == ("1,000", "38,400"):
        raise Misleading(row)


def test_known_issue_a_pool_with_room_is_shown_as_full(
    fleet: harness.Cluster, page: Page
) -> None:
    bid(fleet, "line@300=996")
    if "100%" in (row := pools_row(page, fleet.urls[0])).values():
        raise Misleading(row)


def oversell(fleet: harness.Cluster, page: Page) -> dict[str, str]:
    """Lowers one period's limit to 50, where 100 are sold."""
    bid(fleet, "line@300=100")
    fleet.change(0, "pool", "line", "--limit=50", "--from=300", "--until=300")
    row = pools_row(page, fleet.urls[0])
    assert row["Oversold"] == "1"
    return row


def test_known_issue_the_limit_of_a_range_is_not_shown(
    fleet: harness.Cluster, page: Page
) -> None:
    row = oversell(fleet, page)
    if not any("50" in it.split() for it in row.values()):
        raise Misleading(row)


def test_known_issue_an_oversold_pool_gives_no_warning(
    fleet: harness.Cluster, page: Page
) -> None:
    oversell(fleet, page)
    page.wait_for_timeout(2000)
    if "oversold" not in page.locator("#trouble").inner_text().lower():
        raise Misleading("only the table shows it")


def test_known_issue_a_calendars_periods_are_shown_as_numbers(
    fleet: harness.Cluster, page: Page
) -> None:
    fleet.change(0, "pool", "day", "--limit=9", "--rating=9", "--calendar=15min")
    if ":" not in (row := pools_row(page, fleet.urls[0], "day"))["Periods"]:
        raise Misleading(row)


def test_known_issue_a_light_site_shows_a_pools_use_as_dashes(
    tmp_path: Path, page: Page
) -> None:
    with harness.Cluster(
        tmp_path / "fleet", 1, "--light=1", *harness.WITH_POOL, guests=1
    ).serving() as fleet:
        if (row := pools_row(page, fleet.urls[1]))["Sold"] == "–":
            raise Misleading(row)


def test_known_issue_a_search_misses_a_name_that_is_half_typed(
    cluster: Cluster, page: Page
) -> None:
    overview = json.loads(cluster.call(0, "/v1/overview"))
    for number, slot in enumerate(overview["slots"]):
        slot["labels"] = {"name": f"{number + 10} Mill Lane"}
    page.route("**/v1/overview*", lambda route: route.fulfill(json=overview))
    page.goto(cluster.url(0))
    note = page.locator("#found-note")
    page.locator("#query").fill("Mill La")
    expect(note).to_have_text("4 of 4 found")
    page.locator("#query").fill("Mill L")
    if note.inner_text() != "4 of 4 found":
        raise Misleading(note.inner_text())
