"""The status page, and other sites' pages, in a real browser."""

import http.server
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import harness
import pytest
from conftest import Cluster
from playwright.sync_api import Page, ViewportSize, expect

PHONE: ViewportSize = {"width": 360, "height": 640}
WRITE = """([url, options]) =>
    fetch(url, {body: "forged", ...options}).then(answer => answer.status, () => "blocked")"""

HIDE = """hidden => {
    Object.defineProperty(document, "hidden", {value: hidden, configurable: true});
    document.dispatchEvent(new Event("visibilitychange"));
}"""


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


def test_names_and_labels_are_found_and_stay_text(cluster: Cluster, page: Page) -> None:
    markup = "<img src=/x onerror=alert(1)>"
    names = ["Quay", markup, "Mill", "Dune"]
    rows = [
        f"127.0.0.1,{cluster.port + 4 + at},{name},{at // 2}"
        for at, name in enumerate(names)
    ]
    (cluster.folder / "hosts.csv").write_text(
        "\n".join(["host,port,name,feeder", *rows])
    )
    cluster.roster("apply", "hosts.csv", f"--node={cluster.url(0)}")
    page.goto(cluster.url(0))
    page.get_by_label(f"Slot 1 ({markup}):").click()
    expect(page.locator("#slot-name")).to_have_text(f"Slot 1 ({markup})")
    expect(page.locator("#slot-labels")).to_have_text("feeder 0")
    for query, found in (
        ("feeder 1", ["Mill", "Dune"]),
        ("QUAY", ["Quay"]),
        ("<img", [markup]),
    ):
        page.locator("#query").fill(query)
        expect(page.locator("#found li")).to_have_count(len(found))
        expect(page.locator("#found li")).to_contain_text(found)
    cluster.kill(1)
    expect(page.locator("#warnings")).to_contain_text(f"node 1 ({markup})")
    page.get_by_text("Which site is slow").click()
    expect(page.locator("#fleet-rows tr").first).to_contain_text(markup)
    expect(page.locator("img")).to_have_count(0)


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
    cluster.wait_for(0)
    page.goto(cluster.url(0))
    page.get_by_label("Slot 1:").click()
    expect(page.locator("#slot-value")).to_have_text("while node 0 was away")
    expect(page.locator("#slot-age")).to_contain_text("Unknown, but at least")
    cluster.call(0, "/v1/scan")
    cluster.call(1, "/v1/slot", b"in plain view")
    expect(page.locator("#slot-age")).to_have_text(re.compile("^(Between|About)"))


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


def test_the_metrics_link_works_with_or_without_a_token(
    cluster: Cluster, page: Page
) -> None:
    for node in [0, 3]:
        page.goto(cluster.url(node))
        if node == 3:
            page.locator("#token").fill(cluster.token)
            page.get_by_role("button", name="Connect").click()
        expect(page.locator("#state")).to_have_text("Serving")
        page.get_by_role("link", name="Metrics").click()
        expect(page.get_by_text("stillframe_quorum 3")).to_be_visible()


def test_a_change_of_roster_leaves_the_round_readable(
    cluster: Cluster, page: Page
) -> None:
    page.set_viewport_size(PHONE)
    page.goto(cluster.url(0))
    expect(page.locator("#margin")).to_have_text("1")
    page.evaluate("""() => {
        const tile = document.querySelector("#round").parentNode;
        window.shown = [];
        const note = () => window.shown.push(tile.textContent);
        new MutationObserver(note).observe(tile, {childList: true, subtree: true});
    }""")
    cluster.roster("retire", "2")
    cluster.roster("submit", f"--node={cluster.url(0)}", "--timeout-ms=30000")
    expect(page.locator("#heard")).to_contain_text("3 of 3 nodes count")
    cluster.call(0, "/v1/slot", b"in a later round")
    expect(page.locator("#slot-value")).to_have_text("in a later round")
    shown = page.evaluate("window.shown")
    assert shown
    assert all(re.fullmatch(r"\d{1,3} [\d.]{1,3} a second", text) for text in shown)
    assert page.evaluate("document.documentElement.scrollWidth") == PHONE["width"]
    expect(page.locator("#round-note")).to_contain_text("Roster 1")


def test_a_retired_node_says_so(cluster: Cluster, page: Page) -> None:
    page.goto(cluster.url(2))
    expect(page.locator("#margin")).to_have_text("1")
    cluster.roster("retire", "2")
    cluster.roster("submit", f"--node={cluster.url(0)}", "--timeout-ms=30000")
    expect(page.locator("#state")).to_have_text("Retired")
    expect(page.locator("#margin")).to_be_hidden()
    expect(page.locator("#calm")).to_be_hidden()


def test_a_phone_shows_the_value_that_was_tapped(cluster: Cluster, page: Page) -> None:
    page.set_viewport_size(PHONE)
    cluster.call(1, "/v1/slot", b"tapped")
    page.goto(cluster.url(0))
    page.get_by_label("Slot 1:").click()
    expect(page.locator("#slot-value")).to_have_text("tapped")
    expect(page.locator("#slot-value")).to_be_in_viewport(ratio=1)


def test_a_site_can_be_found_among_hundreds(large: Cluster, page: Page) -> None:
    page.goto(large.url(0))
    expect(page.locator("#map .slot")).to_have_count(200)
    query, note = page.get_by_label("Find a site"), page.locator("#found-note")
    address = f"127.0.0.1:{large.port + 200 + 173}"
    query.fill(address)
    expect(note).to_have_text("1 of 200 found")
    expect(page.locator("#map .slot:not(.unwanted)")).to_have_text("173")
    page.locator("#found button").click()
    expect(page.locator("#slot-address")).to_have_text(address)
    # Every address holds this number too.
    for text, slot in [("127", 127), (" Node 42 ", 42)]:
        query.fill(text)
        query.press("Enter")
        expect(page.locator("#slot-name")).to_have_text(f"Slot {slot}")
    for text, count in [("DEFAULT", 200), ("<b>(", 0)]:
        query.fill(text)
        expect(note).to_have_text(f"{count} of 200 found")


def test_a_search_puts_an_exact_name_first(cluster: Cluster, page: Page) -> None:
    sites = [
        ("10.0.0.199:1", "north"),
        ("10.0.0.12:1", "Zone 1"),
        ("10.0.0.1:1", "Zone 2"),
        ("[::1]:1", "NO"),
        ("old.example:1", "DE"),
        ("old.example:1", "DE"),
    ]
    overview = json.loads(cluster.call(0, "/v1/overview"))
    blank = overview["slots"][0]
    overview["slots"] = [blank | {"address": a, "region": r} for a, r in sites]
    overview["status"]["retired"] = [4]
    page.route("**/v1/overview*", lambda route: route.fulfill(json=overview))
    page.goto(cluster.url(0))
    expect(page.locator("#map .slot")).to_have_count(len(sites))
    for text, slots in [
        ("no", [3]),
        ("de", [5, 4]),
        ("zone 2", [2]),
        ("zone", [1, 2]),
        ("one 1", [1]),
        ("node 1", [1]),
        ("1", [1]),
        ("10.0.0.1", [2]),
        ("::1", [3]),
        ("old.example:1", [5, 4]),
    ]:
        page.get_by_label("Find a site").fill(text)
        found = [re.compile(f"^{slot} · .* · {sites[slot][1]}") for slot in slots]
        expect(page.locator("#found button")).to_have_text(found)
        page.get_by_label("Find a site").press("Enter")
        expect(page.locator("#slot-name")).to_have_text(f"Slot {slots[0]}")
        expect(page.locator("#slot-region")).to_have_text(sites[slots[0]][1])
    # There is no such zone, though the addresses in the other two have its digit.
    page.get_by_label("Find a site").fill("zone 0")
    expect(page.locator("#found-note")).to_have_text("0 of 6 found")


def test_it_greys_out_before_a_silent_nodes_request_fails(
    cluster: Cluster, page: Page
) -> None:
    page.add_init_script("AbortSignal.timeout = () => undefined")
    page.goto(cluster.url(0))
    expect(page.locator("#state")).to_have_text("Serving")
    cluster.running[0].send_signal(signal.SIGSTOP)
    expect(page.locator("#state")).to_have_text("No answer")
    expect(page.locator("main.lost")).to_be_visible()
    cluster.running[0].send_signal(signal.SIGCONT)
    expect(page.locator("#state")).to_have_text("Serving")


def test_a_hidden_tab_does_not_go_on_saying_serving(
    cluster: Cluster, page: Page
) -> None:
    page.goto(cluster.url(0))
    expect(page).to_have_title("Serving · Stillframe")
    for hidden, state in [(True, "Paused"), (False, "Serving")]:
        page.evaluate(HIDE, hidden)
        expect(page).to_have_title(f"{state} · Stillframe")
        expect(page.locator("main.lost")).to_have_count(int(hidden))


def test_a_node_with_no_view_does_not_say_never_written(
    cluster: Cluster, page: Page
) -> None:
    cluster.call(2, "/v1/slot", b"x")
    cluster.kill(*range(4))
    shutil.rmtree(cluster.home(1) / "data")
    cluster.start(1)
    cluster.wait_for(1, "/healthz")
    overview = json.loads(cluster.call(1, "/v1/overview?slot=2"))
    assert [slot["seq"] for slot in overview["slots"]] == [None] * 4
    assert overview["chosen"] is None
    page.goto(cluster.url(1))
    page.get_by_label("Slot 2:").click()
    expect(page.locator("#slot-name")).to_have_text("Slot 2")
    expect(page.locator("#slot-age")).to_have_text("Not known here")
    cluster.start(0, 2, 3)
    expect(page.locator("#slot-size")).to_have_text("1 byte")


def test_its_own_slot_has_an_age_while_it_writes(cluster: Cluster, page: Page) -> None:
    cluster.call(0, "/v1/scan")
    cluster.call(0, "/v1/slot", "\ufeffmarked".encode())
    page.goto(cluster.url(0))
    expect(page.locator("#slot-age")).to_have_text(re.compile("^(Between|About)"))
    expect(page.locator("#slot-value")).to_have_text("\\u{feff}marked")


def test_another_value_opens_at_its_top(cluster: Cluster, page: Page) -> None:
    for node in 0, 1:
        cluster.call(node, "/v1/slot", b"line of %d\n" % node * 500)
    page.goto(cluster.url(0))
    value = page.locator("#slot-value")
    expect(value).to_contain_text("line of 0")
    assert value.evaluate("box => (box.scrollTop = 300, box.scrollTop)") == 300
    page.get_by_label("Slot 1:").click()
    expect(value).to_contain_text("line of 1")
    assert value.evaluate("box => box.scrollTop") == 0


def test_a_middle_click_shows_the_metrics_too(cluster: Cluster, page: Page) -> None:
    page.goto(cluster.url(3))
    page.locator("#token").fill(cluster.token)
    page.get_by_role("button", name="Connect").click()
    expect(page.locator("#state")).to_have_text("Serving")
    page.get_by_role("link", name="Metrics").click(button="middle")
    expect(page.get_by_text("stillframe_quorum 3")).to_be_visible()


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


def test_a_node_with_no_vote_claims_to_know_nothing_of_the_voters(
    tmp_path: Path, page: Page
) -> None:
    errors: list[object] = []
    page.on("pageerror", lambda error: errors.append(error))
    with harness.Cluster(
        tmp_path / "fleet", 4, "--light=1", "--observers=1", guests=2
    ).serving() as fleet:
        with fleet.client(4) as light:
            light.update("from a home")
        for node, margin in [(0, "1"), (4, "–"), (5, "–")]:
            page.goto(fleet.urls[node])
            expect(page.locator("#state")).to_have_text("Serving")
            expect(page.locator("#margin")).to_have_text(margin)
            expect(page.locator("#calm")).to_be_visible(visible=node == 0)
            expect(page.locator("#slot-name")).to_contain_text("Slot")
            page.locator("#map section", has_text="Light sites").get_by_role(
                "button"
            ).click()
            expect(page.locator("#slot-state")).to_have_text("Light site")
            expect(page.locator("#slot-value")).to_have_text("from a home")
    assert errors == []


def test_one_of_ten_thousand_slots_can_be_found(cluster: Cluster, page: Page) -> None:
    overview = json.loads(cluster.call(0, "/v1/overview"))
    home = overview["slots"][0] | {
        "light": True,
        "address": "",
        "seq": 4,
        "age_min_ms": 0,
    }
    overview["slots"] += [home | {"age_ms": slot % 6000} for slot in range(9996)]
    page.route("**/v1/overview*", lambda route: route.fulfill(json=overview))
    page.goto(cluster.url(0))
    expect(page.locator("#map .light")).to_have_count(9996)
    page.locator("#query").fill("9999")
    page.keyboard.press("Enter")
    expect(page.locator("#slot-name")).to_have_text("Slot 9999")
    expect(page.locator("#state")).to_have_text("Serving")


def test_a_slow_site_is_marked_and_a_node_in_doubt_claims_no_margin(
    cluster: Cluster, page: Page
) -> None:
    cluster.call(0, "/v1/slot", b"old")
    overview = json.loads(cluster.call(0, "/v1/overview"))
    overview["status"]["slow"] = [1]
    page.route("**/v1/overview*", lambda route: route.fulfill(json=overview))
    page.goto(cluster.url(0))
    page.get_by_label("Slot 1: Slow").click()
    expect(page.locator("#slot-state")).to_have_text("Slow")
    expect(page.locator("#slot-doubt")).to_be_hidden()
    expect(page.locator("#updates-trend")).not_to_have_attribute("points", "")

    overview["state"] = "no_quorum"
    expect(page.locator("#margin-unit")).to_have_text("not known here")
    expect(page.locator("#updates-note")).to_have_text("None can finish")
    expect(page.locator("#updates-trend")).to_have_attribute("points", "")
    expect(page.locator("#slot-doubt")).to_be_visible()


def test_a_lost_slot_says_why_it_has_no_value(cluster: Cluster, page: Page) -> None:
    overview = json.loads(cluster.call(0, "/v1/overview"))
    overview["slots"][1] |= {"seq": 8, "lost": True}
    page.route("**/v1/overview*", lambda route: route.fulfill(json=overview))
    page.goto(cluster.url(0))
    page.get_by_label("Slot 1: Value lost").click()
    expect(page.locator("#slot-size")).to_contain_text(
        "a restart lost its newest value"
    )
    expect(page.locator("#legend")).to_contain_text("Value lost1")


def test_a_starved_node_blames_itself_first(cluster: Cluster, page: Page) -> None:
    page.goto(cluster.url(0))
    is_done = threading.Event()

    def starve() -> None:
        while not is_done.is_set():
            for sent, seconds in (signal.SIGSTOP, 0.9), (signal.SIGCONT, 0.1):
                cluster.running[0].send_signal(sent)
                is_done.wait(seconds)

    starver = threading.Thread(target=starve)
    starver.start()
    try:
        first = page.locator("#warnings li").first
        expect(first).to_contain_text("This node has lately stood still")
    finally:
        is_done.set()
        starver.join()


def test_the_table_of_sites_puts_those_in_trouble_first(
    cluster: Cluster, page: Page
) -> None:
    cluster.kill(2)
    page.goto(cluster.url(0))
    page.get_by_text("Which site is slow").click()
    rows = page.locator("#fleet-rows tr")
    expect(rows.first).to_have_text(re.compile("^2.*Unheard"))
    expect(rows.filter(has_text="%")).to_have_count(3)


def show_names(cluster: Cluster, page: Page, names: list[str]) -> None:
    overview = json.loads(cluster.call(0, "/v1/overview"))
    for slot, name in zip(overview["slots"], names, strict=True):
        slot["labels"] = {"name": name}
    page.route("**/v1/overview*", lambda route: route.fulfill(json=overview))
    page.goto(cluster.url(0))
    expect(page.locator("#slot-name")).to_contain_text(names[0])


@pytest.mark.parametrize(
    ("query", "count"),
    [("Battery A", 0), ("batt b", 1), ("27", 0), ("zurich", 1), ("node 3 (Weir)", 1)],
)
def test_a_search_finds_what_was_meant(
    cluster: Cluster, page: Page, query: str, count: int
) -> None:
    show_names(cluster, page, ["Battery B", "Battery C", "Zürich", "Weir"])
    page.locator("#query").fill(query)
    expect(page.locator("#found-note")).to_have_text(f"{count} of 4 found")


@pytest.mark.parametrize(
    ("query", "found"),
    [
        ("Battery A", []),
        ("BAT-1", []),
        ("tromso", ["2 · Tromsø .* matches name$"]),
        ("weir zone a", ["3 · Weir .* matches name, region$"]),
        ("feeder 3", ["3 · Weir .* matches feeder 3$"]),
    ],
)
def test_a_search_keeps_fields_apart_and_says_which_matched(
    cluster: Cluster, page: Page, query: str, found: list[str]
) -> None:
    overview = json.loads(cluster.call(0, "/v1/overview"))
    for at, name in enumerate(["Battery B", "BAT-10", "Tromsø", "Weir"]):
        labels = {"name": name, "feeder": str(at)}
        overview["slots"][at] |= {"region": "Zone A", "labels": labels}
    page.route("**/v1/overview*", lambda route: route.fulfill(json=overview))
    page.goto(cluster.url(0))
    page.locator("#query").fill(query)
    expect(page.locator("#found-note")).to_have_text(f"{len(found)} of 4 found")
    expect(page.locator("#found button")).to_have_text([*map(re.compile, found)])


def test_a_half_typed_name_is_found_and_every_match_can_be_listed(
    cluster: Cluster, page: Page
) -> None:
    overview = json.loads(cluster.call(0, "/v1/overview"))
    names = [f"{number} Mill Lane" for number in range(132)] + ["1 Mill Road"]
    overview["slots"] = [
        overview["slots"][0] | {"labels": {"name": it}} for it in names
    ]
    page.route("**/v1/overview*", lambda route: route.fulfill(json=overview))
    page.goto(cluster.url(0))
    for query in "Mill L", "Mill La", "Mill Lane":
        page.locator("#query").fill(query)
        expect(page.locator("#found-note")).to_have_text("132 of 133 found")
    page.get_by_role("button", name="List all 132").click()
    expect(page.locator("#found button")).to_have_count(132)
    page.locator("#found button").last.click()
    expect(page.locator("#slot-name")).to_have_text("Slot 131 (131 Mill Lane)")


def test_a_long_name_stays_on_the_screen(cluster: Cluster, page: Page) -> None:
    page.set_viewport_size(PHONE)
    show_names(cluster, page, ["W" * 61, "b", "c", "d"])
    assert page.evaluate("document.documentElement.scrollWidth") == PHONE["width"]


def test_the_table_of_sites_keeps_no_old_rows(cluster: Cluster, page: Page) -> None:
    page.goto(cluster.url(0))
    toggle, rows = (
        page.get_by_text("Which site is slow"),
        page.locator("#fleet-rows tr"),
    )
    for count in 4, 0:
        toggle.click()
        expect(rows).to_have_count(count)
    page.route("**/v1/fleet", lambda route: route.abort())
    toggle.click()
    expect(rows).to_contain_text("could not survey")


def test_the_table_of_sites_shows_followers_and_names_voters_that_should_be(
    cluster: Cluster, page: Page
) -> None:
    fleet = json.loads(cluster.call(0, "/v1/fleet"))
    fleet["sites"][2]["should_follow"] = True
    fed = {"region": "west", "gateways": [0, 1], "upstream": 1, "lag": 7}
    fleet["followers"] = [
        {"slot": 4, "labels": {"name": "<b>Quay</b>"}, **fed},
        {"slot": 5, "labels": {}, **fed, "gateways": [], "upstream": None, "lag": None},
    ]
    page.route("**/v1/fleet", lambda route: route.fulfill(json=fleet))
    page.goto(cluster.url(0))
    page.get_by_text("Which site is slow").click()
    rows = page.locator("#follower-rows tr")
    expect(rows).to_have_count(2)
    expect(rows.first).to_have_class("troubled")
    expect(rows.last.locator("td")).to_have_text(
        ["4", "<b>Quay</b>", "west", "Following", "0, 1", "1", "7"]
    )
    expect(page.locator("#should-follow")).to_contain_text("pace: 2.")


def test_a_dead_sites_age_reads_like_a_live_ones(cluster: Cluster, page: Page) -> None:
    overview = json.loads(cluster.call(0, "/v1/overview"))
    for slot in overview["slots"]:
        slot |= {"seq": 2, "age_min_ms": 30_000, "age_ms": 30_100}
    overview["status"]["unheard"] = [1]
    page.route("**/v1/overview*", lambda route: route.fulfill(json=overview))
    page.goto(cluster.url(0))
    expect(page.locator("#map [data-note='≥ 30 s']")).to_have_count(4)


def test_a_demoted_voter_that_cannot_save_its_roster_says_so(
    cluster: Cluster, page: Page
) -> None:
    file = cluster.home(2) / "roster.toml"
    file.unlink()
    file.mkdir()
    cluster.roster("demote", "2")
    cluster.roster("submit", f"--node={cluster.url(0)}", "--timeout-ms=30000")
    page.goto(cluster.url(2))
    expect(page.locator("#state")).to_have_text("Demoted")


def test_a_light_site_fetches_a_chosen_slot_and_shows_trouble(
    tmp_path: Path, page: Page
) -> None:
    with harness.Cluster(
        tmp_path / "fleet", 1, "--light=1", guests=1
    ).serving() as fleet:
        page.goto(fleet.urls[0])
        expect(page.locator("#calm")).to_contain_text("Every voter")
        page.goto(fleet.urls[1])
        expect(page.locator("#summary")).to_contain_text("Light site 1 is serving")
        expect(page.locator("#trouble")).to_be_hidden()
        page.get_by_label("Slot 0:").click()
        with fleet.client(0) as voter:
            for value in "first", "second":
                voter.update(value)
                expect(page.locator("#slot-value")).to_have_text(value)
        fleet.kill(0)
        expect(page.locator("#warnings li").first).to_be_visible()


def test_a_large_fleet_shows_the_light_slots_around_the_one_that_is_picked(
    tmp_path: Path, page: Page
) -> None:
    slot = harness.WIDE_SLOT
    with harness.wide_fleet(tmp_path / "fleet") as fleet, fleet.client(4) as home:
        home.update("far out")
        page.goto(fleet.urls[0])
        expect(page.locator("#map .slot")).to_have_count(1000)
        page.locator("#query").fill(f"slot {slot}")
        expect(page.locator("#found-note")).to_contain_text("0 of 1000 found. Find")
        page.get_by_text(f"Show slot {slot} and").click()
        expect(page.locator("#slot-value")).to_have_text("far out")
        expect(page.locator("#map .slot")).to_have_count(5)
        page.goto(fleet.urls[4])
        expect(page.locator("#slot-name")).to_have_text(f"Slot {slot} · this node")
        expect(page.locator("#slot-value")).to_have_text("far out")


def test_a_reservation_does_not_make_a_value_younger(
    tmp_path: Path, page: Page
) -> None:
    with (
        harness.Cluster(tmp_path / "fleet", 1, *harness.WITH_POOL).serving() as fleet,
        fleet.client(0) as site,
    ):
        site.update("telemetry")
        page.wait_for_timeout(1000)
        assert site.reserve("line", 7, 1)
        slot = page.request.get(f"{fleet.urls[0]}/v1/overview").json()["slots"][0]
        assert slot["age_min_ms"] >= 900


def test_nor_does_it_make_a_value_older_that_changed_and_changed_back(
    tmp_path: Path, page: Page
) -> None:
    with (
        harness.Cluster(
            tmp_path / "fleet", 1, *harness.WITH_POOL, "--observers=1", guests=1
        ).serving() as fleet,
        fleet.client(0) as site,
    ):
        site.update("idle")
        for _ in range(3):
            page.request.get(f"{fleet.urls[1]}/v1/overview")
            page.wait_for_timeout(500)
        began = time.monotonic()
        site.update("selling")
        assert site.reserve("line", 7, 1)
        site.update("idle")
        page.request.get(f"{fleet.urls[1]}/v1/scan")
        slot = page.request.get(f"{fleet.urls[1]}/v1/overview").json()["slots"][0]
        assert (slot["age_min_ms"] or 0) <= (time.monotonic() - began) * 1000


def test_a_name_as_it_was_spelt_comes_first(cluster: Cluster, page: Page) -> None:
    show_names(cluster, page, ["Munster", "Münster", "Zürich", "Zurich"])
    for name in "Münster", "Zurich":
        page.locator("#query").fill(name)
        expect(page.locator("#found button").first).to_contain_text(name)


@pytest.mark.parametrize(("slot", "who"), [(0, "Node 0"), (1, "Light site 1 (Mill)")])
def test_a_light_site_is_found_by_its_region_and_has_its_name(
    tmp_path: Path, page: Page, slot: int, who: str
) -> None:
    ports, claims = harness.claim_ports(2)
    (tmp_path / "voters.csv").write_text("host,region\n127.0.0.1,north\n")
    (tmp_path / "homes.csv").write_text(
        "host,region,name\n127.0.0.2,south,Mill\n127.0.0.3,north,Weir\n"
    )
    program = os.environ["STILLFRAME"]
    lists = "--hosts=voters.csv", "--light-hosts=homes.csv"
    places = "--dir=fleet", f"--api-port={ports[0]}", f"--peer-port={ports[1]}"
    subprocess.check_call([program, "init", *lists, *places], cwd=tmp_path)
    with (
        claims,
        subprocess.Popen(
            [program, "node", f"--dir=fleet/node-{slot}"], cwd=tmp_path
        ) as node,
    ):
        try:
            url = f"http://127.0.0.{slot + 1}:{ports[0]}"
            status = [program, "status", f"--node={url}"]
            harness.wait_for(
                "the node",
                lambda: subprocess.run(status, check=False, capture_output=True).stdout,
            )
            page.goto(url)
            expect(page.locator("#summary")).to_contain_text(who)
            expect(page.get_by_text("Light sites · south")).to_be_visible()
            page.locator("#query").fill("north")
            expect(page.locator("#found-note")).to_have_text("2 of 3 found")
        finally:
            node.kill()


def test_an_observer_that_has_lost_its_quorum_never_turns_green_again(
    tmp_path: Path, page: Page
) -> None:
    with harness.Cluster(
        tmp_path / "fleet", 1, "--observers=1", guests=1
    ).serving() as fleet:
        page.goto(fleet.urls[1])
        expect(page.locator("#state")).to_have_text("Serving")
        with fleet.paused(0):
            page.evaluate("""() => {
                const state = document.querySelector("#state");
                window.shown = [];
                const note = () => window.shown.push(state.textContent);
                new MutationObserver(note).observe(state, {childList: true});
            }""")
            expect(page.locator("#state")).to_have_text("No quorum")
            assert "Serving" not in page.evaluate("window.shown")[1:]


def test_the_table_of_pools_shows_their_use(cluster: Cluster, page: Page) -> None:
    cluster.roster("pool", "feeder", "--limit=80", "--rating=50")
    cluster.roster("submit", f"--node={cluster.url(0)}")
    bid = [
        os.environ["STILLFRAME"],
        "bid",
        "feeder@300=20x2",
        f"--node={cluster.url(0)}",
    ]
    subprocess.run([*bid, "--timeout-ms=60000"], check=True)
    page.goto(cluster.url(0))
    page.get_by_text("Pools, over the periods").click()
    cells = ["feeder", "80", "4", "102 to 301", "300", "20 of 80", "25%", "0", "0", "0"]
    expect(page.locator("#pool-rows td")).to_have_text(cells)
