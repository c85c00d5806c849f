"""The archive's page, in a real browser."""

import json
import subprocess
from datetime import UTC, datetime
from pathlib import Path

import harness
import stillframe
from conftest import TOKEN, Cluster
from playwright.sync_api import Page, expect


def slide_to(page: Page, time: datetime) -> None:
    page.get_by_label("Time", exact=True).fill(str(round(time.timestamp() * 1000)))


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

        def keep(kw: int) -> datetime:
            """When the archive saw that value at slot 0."""
            value = json.dumps({"battery": {"kw": kw}}).encode()
            cluster.call(0, "/v1/slot", value)

            def newest() -> stillframe.PastView | None:
                try:
                    past = archive.scan(at=datetime.now(UTC))
                except stillframe.StillframeError:
                    return None
                return past if past.view.slots[0].value == value else None

            harness.wait_for("the archive", newest)
            past = newest()
            assert past
            return past.seen_at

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
