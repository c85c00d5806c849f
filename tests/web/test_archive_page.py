"""The archive's page, in a real browser."""

import json
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

import harness
import pytest
import stillframe
from conftest import TOKEN, Cluster
from playwright.sync_api import Page, expect


def slide_to(page: Page, time: datetime) -> None:
    page.get_by_label("Time", exact=True).fill(str(round(time.timestamp() * 1000)))


@dataclass
class Recording:
    cluster: Cluster
    archive: stillframe.Archive
    process: harness.Processes
    url: str

    def keep(self, kw: int) -> datetime:
        """When the archive saw that value at slot 0."""
        value = json.dumps({"battery": {"kw": kw}}).encode()
        self.cluster.call(0, "/v1/slot", value)

        def newest() -> stillframe.PastView | None:
            try:
                past = self.archive.scan(at=datetime.now(UTC))
            except stillframe.StillframeError:
                return None
            return past if past.view.slots[0].value == value else None

        harness.wait_for("the archive", newest)
        past = newest()
        assert past
        return past.seen_at


@pytest.fixture
def recording(cluster: Cluster, tmp_path: Path) -> Iterator[Recording]:
    with (
        harness.archive_of(cluster, tmp_path / "archive") as (url, process),
        stillframe.Archive(url, timeout=harness.PATIENCE) as archive,
    ):
        yield Recording(cluster, archive, process, url)


def plot(page: Page, start: datetime | str, until: datetime | str) -> None:
    page.get_by_label("Total of").fill("/battery/kw")
    for label, time in ("from", start), ("until", until):
        text = time if isinstance(time, str) else time.isoformat()
        page.get_by_role("textbox", name=label).fill(text)
    page.get_by_role("button", name="Plot").click()


def time_in(page: Page, selector: str) -> datetime:
    return datetime.fromisoformat(page.locator(selector).inner_text())


def test_a_span_is_plotted_only_as_far_as_it_is_known(
    recording: Recording, page: Page
) -> None:
    first, words = recording.keep(10), page.locator("#range")
    recording.keep(30)
    page.goto(recording.url)
    expect(words).to_contain_text("Name a field")
    page.get_by_label("in slots").fill("all")
    plot(page, "the first view", "now")
    expect(words).to_have_text("Between 10 and 30")
    expect(page.locator("#scale span")).to_have_text(["30", "10"])

    hour = timedelta(hours=1)
    plot(page, first, first - hour)
    expect(words).to_contain_text('"until" is before "from"')
    plot(page, first - 2 * hour, first - hour)
    expect(words).to_have_text("The archive has no view of this span (not_kept).")
    plot(page, first, first + hour)
    expect(words).to_have_text("Between 10 and 30")
    assert time_in(page, "#end") <= datetime.now(UTC)

    page.get_by_label("Time", exact=True).press("Home")
    assert time_in(page, "#at") == first
    page.get_by_label("Time", exact=True).press("ArrowRight")
    assert time_in(page, "#at") - first > timedelta(milliseconds=2)

    recording.cluster.kill(2, 3)
    harness.wait_for("a gap", lambda: not recording.archive.status().recording)
    within = datetime.now(UTC)
    recording.archive.scan(at=within + timedelta(seconds=2))
    plot(page, within, "")
    expect(words).to_contain_text("The archive has no view of this span")
    plot(page, first, "")
    expect(words).to_have_text("Between 10 and 30")
    assert time_in(page, "#end") > within
    assert float(page.locator("#gaps rect").last.get_attribute("width") or 0) > 0


def test_a_value_can_be_read_whole_on_a_phone(recording: Recording, page: Page) -> None:
    value = json.dumps({f"cell-{it}": "x" * 40 for it in range(30)}, indent=1)
    recording.cluster.call(1, "/v1/slot", value.encode())
    recording.keep(10)
    page.set_viewport_size({"width": 360, "height": 700})
    page.goto(recording.url)
    page.get_by_role("button", name="Show all").click()
    cell = page.locator("#rows tr").nth(1).locator("td").last
    assert cell.inner_text() == value
    assert cell.evaluate("it => it.getBoundingClientRect().right") <= 360


def test_it_says_when_the_archive_does_not_answer_and_asks_again(
    recording: Recording, page: Page
) -> None:
    first = recording.keep(10)
    recording.keep(30)
    page.goto(recording.url)
    plot(page, first, "")
    expect(page.locator("#total")).to_have_text("30")
    with recording.process.paused(0):
        slide_to(page, first)
        expect(page.locator("#state")).to_have_text("No answer")
        expect(page.locator("#doubt")).to_have_text("The archive does not answer.")
        expect(page.locator("#rows tr")).to_have_count(0)
    expect(page.locator("#total")).to_have_text("10")


def test_the_slider_shows_past_views_under_a_plot_with_its_gaps(
    cluster: Cluster,
    page: Page,
    tmp_path: Path,
) -> None:
    errors: list[object] = []
    page.on("pageerror", lambda error: errors.append(error))
    markup = "<img src=/x onerror=alert(1)>\u202e"
    token = f"--api-token-file={cluster.home(3) / 'token'}"
    with (
        harness.archive_of(cluster, tmp_path / "archive", token) as (url, process),
        stillframe.Archive(url, token=TOKEN, timeout=harness.PATIENCE) as archive,
    ):
        keep = Recording(cluster, archive, process, url).keep
        cluster.call(1, "/v1/slot", b'{"battery": {"kw": 0.5}}')
        cluster.call(2, "/v1/slot", markup.encode())
        early = keep(10)
        with process.killed(0):
            cluster.call(0, "/v1/slot", b'{"battery": {"kw": 9999}}')
            unseen = datetime.now(UTC)
            cluster.call(0, "/v1/slot", b'{"battery": {"kw": 20}}')
        keep(20)

        page.goto(url)
        expect(page.locator("#state")).to_have_text("Locked")
        page.get_by_label("needs its token").fill(TOKEN)
        page.get_by_role("button", name="Connect").click()
        expect(page.locator("#rows")).to_contain_text(markup[:-1] + "\\u{202e}")
        expect(page.locator("#fields option")).to_have_attribute("value", "/battery/kw")
        page.get_by_label("Total of").fill("/battery/kw")
        page.get_by_label("from").fill(early.isoformat())
        page.get_by_role("button", name="Plot").click()
        expect(page.locator("#range")).to_have_text("Between 10.5 and 20.5")
        expect(page.locator("#total")).to_have_text("20.5")
        # No line crosses the gap.
        assert (page.locator("#line").get_attribute("d") or "").count("M") >= 2
        assert page.locator("#gaps rect").count() >= 1

        slide_to(page, unseen)
        expect(page.locator("#doubt")).to_contain_text("is in a gap (stopped)")
        slide_to(page, early)
        expect(page.locator("#doubt")).to_have_text("")
        expect(page.locator("#total")).to_have_text("10.5")
        with page.expect_download() as download:
            page.get_by_role("button", name="Save with its proof").click()
        roster = f"--roster={cluster.folder / 'roster.toml'}"
        subprocess.run(
            [cluster.program, "verify", download.value.path(), roster], check=True
        )

        page.get_by_label("in slots").fill("7")
        page.get_by_role("button", name="Plot").click()
        expect(page.locator("#range")).to_contain_text("there is no slot 7")
        expect(page.locator("#rows tr")).to_have_count(0)
    expect(page.locator("#state")).to_have_text("No answer")
    assert not errors
