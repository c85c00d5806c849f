"""The status page, and other sites' pages, in a real browser."""

import http.server
import json
import shutil
import threading
from collections.abc import Iterator

import pytest
from conftest import Cluster
from playwright.sync_api import Page, expect, sync_playwright

expect.set_options(timeout=30_000)

WRITE = """([url, options]) =>
    fetch(url, {body: "forged", ...options}).then(answer => answer.status, () => "blocked")"""


@pytest.fixture
def page() -> Iterator[Page]:
    """A page whose browser finds rebound.example on loopback, and no other name."""
    rules = "MAP rebound.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"),
            args=[f"--host-resolver-rules={rules}"],
        )
        yield browser.new_page()


def test_it_shows_values_as_text_and_loads_nothing_else(
    cluster: Cluster, page: Page
) -> None:
    requests: list[str] = []
    errors: list[object] = []
    page.on("request", lambda request: requests.append(request.url))
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda message: errors.append(message.text))
    page.goto(cluster.url(0))
    expect(page.locator("#state")).to_have_text("Serving")
    expect(page.locator("#map [data-state=empty]")).to_have_count(4)

    markup = "</pre><img src=/x onerror=alert(1)><script>alert(2)</script>"
    page.get_by_label("Slot 1:").click()
    for value, shown in [
        (markup.encode(), markup),
        ("\u202ekW 5".encode(), "\\u{202e}kW 5"),
        (b'{"kw":1.50,"a":"{,"}', '{ "kw": 1.50, "a": "{," }'),
        (b"\xff\x00", "ff 00"),
    ]:
        cluster.call(1, "/v1/slot", value)
        expect(page.locator("#slot-value")).to_have_text(shown)
    expect(page.locator("#map [data-state=empty]")).to_have_count(3)
    assert errors == []
    assert all(url.startswith(f"{cluster.url(0)}/") for url in requests)


def test_it_follows_failures_and_recovery(cluster: Cluster, page: Page) -> None:
    page.goto(cluster.url(0))
    expect(page.locator("#margin")).to_have_text("1")
    cluster.kill(2)
    expect(page.get_by_label("Slot 2: Unheard")).to_be_visible()
    expect(page.locator("#warnings")).to_contain_text("node 2")
    expect(page.locator("#margin")).to_have_text("0")
    cluster.kill(3)
    expect(page.locator("#state")).to_have_text("No quorum")
    cluster.kill(0)
    expect(page.locator("#state")).to_have_text("No answer")
    for node in [0, 2, 3]:
        cluster.start(node)
    expect(page.locator("#state")).to_have_text("Serving")
    expect(page.locator("#calm")).to_be_visible()


def test_it_does_not_guess_an_age(cluster: Cluster, page: Page) -> None:
    cluster.call(1, "/v1/slot", b"before")
    cluster.kill(0)
    cluster.call(1, "/v1/slot", b"while node 0 was away")
    cluster.start(0)
    cluster.wait_until_ready(0)
    page.goto(cluster.url(0))
    page.get_by_label("Slot 1:").click()
    expect(page.locator("#slot-value")).to_have_text("while node 0 was away")
    expect(page.locator("#slot-age")).to_contain_text("Unknown, but at least")
    cluster.call(0, "/v1/scan")
    cluster.call(1, "/v1/slot", b"in plain view")
    expect(page.locator("#slot-age")).to_contain_text("Between")


def test_it_marks_a_retired_slot(cluster: Cluster, page: Page) -> None:
    cluster.call(2, "/v1/slot", b"its last value")
    page.goto(cluster.url(0))
    expect(page.locator("#margin")).to_have_text("1")
    cluster.roster("retire", "2")
    cluster.roster("submit", f"--node={cluster.url(0)}", "--timeout-ms=30000")
    cluster.kill(2)
    page.get_by_label("Slot 2: Retired").click()
    expect(page.locator("#slot-name")).to_have_text("Slot 2")
    expect(page.locator("#slot-state")).to_have_text("Retired")
    expect(page.locator("#slot-value")).to_have_text("its last value")
    expect(page.locator("#map [data-state=retired]")).to_have_count(1)
    expect(page.locator("#legend li", has_text="Retired")).to_have_text("Retired1")
    expect(page.locator("#heard")).to_contain_text("3 of 3 nodes count")


def test_it_asks_for_the_token(cluster: Cluster, page: Page) -> None:
    page.goto(cluster.url(3))
    for token, summary in [("a-guess", "wrong"), (cluster.token, "Node 3 is serving")]:
        expect(page.locator("#state")).to_have_text("Locked")
        page.locator("#token").fill(token)
        page.get_by_role("button", name="Connect").click()
        expect(page.locator("#summary")).to_contain_text(summary)


def test_another_site_cannot_write_the_slot(cluster: Cluster, page: Page) -> None:
    # The handler has no routes: its error page serves as the other site.
    address = ("127.0.0.1", 0)
    site = http.server.ThreadingHTTPServer(address, http.server.BaseHTTPRequestHandler)
    threading.Thread(target=site.serve_forever, daemon=True).start()
    page.goto(f"http://127.0.0.1:{site.server_port}")
    site.shutdown()
    put = [f"{cluster.url(0)}/v1/slot", {"method": "PUT"}]
    assert page.evaluate(WRITE, put) == "blocked"
    # A browser sends this one without asking first, and hides the answer as status 0.
    blind = {"method": "POST", "mode": "no-cors"}
    assert page.evaluate(WRITE, [f"{cluster.url(0)}/v1/update-then-scan", blind]) == 0

    page.goto(f"http://rebound.example:{cluster.port}")
    assert page.evaluate(WRITE, ["/v1/slot", {"method": "PUT"}]) == 403
    assert json.loads(cluster.call(0, "/v1/scan"))["slots"][0]["seq"] == 0
