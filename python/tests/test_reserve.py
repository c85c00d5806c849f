"""Reservations on real nodes, through curl, the commands and the Python client."""

import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import LINE_KW, PATIENCE, SITE_KW, Cluster

from stillframe import VALUE_BYTES_MAX, Client, Holder, Refused

Sites = list[Client]


def curl(url: str, body: str, seconds: float = PATIENCE) -> tuple[int, str]:
    """The status and the text of the answer to a reservation. With no answer, the status is 0."""
    target = f"{url}/v1/reserve?timeout_ms={int(seconds * 1000)}"
    command = ["curl", "-s", f"-m{seconds + 1}", "-w%{http_code}", "-d", body, target]
    answer = subprocess.run(command, capture_output=True, text=True).stdout
    return int(answer[-3:]), answer[:-3]


def run(market: Cluster, *words: str) -> tuple[int, str]:
    done = subprocess.run(
        [market.program, *words], cwd=market.folder, capture_output=True, text=True
    )
    return done.returncode, done.stdout + done.stderr


def verify(market: Cluster, saved: bytes) -> tuple[int, str]:
    (market.folder / "saved").write_bytes(saved)
    return run(market, "verify", "saved", "--roster=roster.toml")


def test_curl_reserves_and_is_told_what_is_wrong(market: Cluster) -> None:
    claim = {"pool": "line", "period": 17, "amount": 400}
    answers = [json.loads(curl(url, json.dumps(claim))[1]) for url in market.urls[:3]]
    assert [it["granted"] for it in answers] == [True, True, False]
    mistakes: list[tuple[dict[str, object], int, str]] = [
        ({"pool": "lime"}, 404, "line"),
        ({"amount": 0}, 400, "above 0"),
        ({"amount": 1.5}, 400, "amount"),
        ({"amount": 2.0**53}, 400, "amount"),
        ({"period": 18.0, "amount": 4.0}, 200, '"period":18,"amount":4,'),
        ({"period": 2.0**53 - 1}, 200, f'"period":{2**53 - 1},'),
        ({"period": -1}, 400, "period"),
        ({"ID": "a"}, 400, "ID"),
        ({"id": ""}, 400, "an id"),
        ({"amount": 2**64 - 1}, 200, '"rating"'),
        ({"period": 2**64 - 1, "id": 5}, 200, '"granted":true'),
    ]
    for changes, status, words in mistakes:
        answer = curl(market.urls[3], "\ufeff" + json.dumps(claim | changes))
        assert (answer[0], words in answer[1]) == (status, True), answer


def test_the_commands_reserve_give_back_and_read(market: Cluster) -> None:
    place = [f"--node={market.urls[0]}", "--timeout-ms=120000", "--pool=line", "--period=3"]
    assert run(market, "reserve", *place, "--amount=500", "--id=a")[0] == 0
    status, words = run(market, "reserve", *place, "--amount=101")
    assert (status, "rating" in words) == (4, True)
    assert run(market, "give-back", *place, "--id=a", "--keep=200")[0] == 0
    assert (
        "800 of 1000 free for period 3. This site could claim 400" in run(market, "free", *place)[1]
    )
    assert (
        verify(market, run(market, "reserve", *place, "--amount=1", "--json")[1].encode())[0] == 0
    )


def test_a_repeat_claims_once_and_a_give_back_frees_once(sites: Sites) -> None:
    with ThreadPoolExecutor(8) as threads:
        assert all(threads.map(lambda _: sites[0].reserve("line", 1, 300, id="a"), range(8)))
    assert sites[1].free("line", 1).sites == (Holder(0, 300, "claimed"),)
    with pytest.raises(Refused, match="claim for 300"):
        sites[0].reserve("line", 1, 200, id="a")
    with pytest.raises(Refused, match="no claim"):
        sites[1].give_back("line", 1, "a")
    assert [sites[0].give_back("line", 1, "a", keep=100) for _ in range(2)] == [100, 100]
    assert sites[0].reserve("line", 1, 300, id="a").reason == "given_back"
    assert sites[0].give_back("line", 1, sites[0].reserve("line", 1, 500).id) == 0
    assert sites[1].free("line", 1).free == 900


def test_rivals_leave_nothing_that_a_loser_could_have_had(sites: Sites) -> None:
    assert_rivals_leave_nothing(sites * 2)


def assert_rivals_leave_nothing(sites: Sites) -> None:
    amounts = [600, 450, 300, 250, 120, 80, 500, 330]
    for period in range(10):
        with ThreadPoolExecutor(len(amounts)) as threads:
            bids = zip(sites, amounts, strict=True)
            calls = [threads.submit(site.reserve, "line", period, kw) for site, kw in bids]
        answers = [call.result() for call in calls]
        rooms = [site.free("line", period) for site in sites]
        assert rooms[0].free == LINE_KW - sum(it.amount for it in answers if it)
        assert all(it or it.amount > rooms[it.slot].available for it in answers)


def test_values_read_as_if_there_were_no_claims(market: Cluster, sites: Sites) -> None:
    largest = bytes(range(256)) * (VALUE_BYTES_MAX // 256)
    sites[0].update(largest)
    with market.killed(0):
        pass
    market.wait_until_ready()
    assert all(site.reserve("line", 1, 100) for site in sites[:3])
    sites[1].update("")
    view = sites[3].scan(proof=True)
    assert [slot.value for slot in view.slots] == [largest, b"", None, None]
    assert verify(market, view.to_json())[0] == 0
    saved = json.loads(view.to_json())
    saved["proof"]["claims"].pop(0)
    assert verify(market, json.dumps(saved).encode())[0] == 1


def test_a_claim_leaves_the_slot_as_it_is_on_any_disk(market: Cluster, sites: Sites) -> None:
    def slot_after_a_claim() -> tuple[int, bytes | None]:
        market.wait_until_ready()
        assert sites[0].reserve("line", 1, 1)
        slot = sites[1].scan().slots[0]
        return slot.seq, slot.value

    assert slot_after_a_claim() == (0, None)
    first = sites[0].update("first")
    with market.killed(0):
        shutil.copytree(market.home(0) / "data", market.folder / "backup", symlinks=True)
    assert slot_after_a_claim() == (first.seq, b"first")

    second = sites[0].update("second")
    with market.killed(0):
        shutil.rmtree(market.home(0) / "data")
        (market.folder / "backup").rename(market.home(0) / "data")
    assert slot_after_a_claim() == (second.seq, b"second")
    with market.killed(0):
        shutil.rmtree(market.home(0) / "data")
    assert slot_after_a_claim() == (second.seq, b"second")
    assert sites[1].free("line", 1).free == LINE_KW - 4


def test_a_claim_supersedes_no_update(sites: Sites) -> None:
    with ThreadPoolExecutor(4) as threads:
        grants = threads.map(lambda period: sites[0].reserve("line", period, 1), range(200))
        assert not any(sites[0].update(str(number)).superseded for number in range(50))
        assert all(grants)


def test_a_receipt_says_what_the_site_saw_and_outlasts_its_key(
    market: Cluster, sites: Sites
) -> None:
    assert sites[0].reserve("line", 17, 550, receipt=False).receipt is None
    grant = sites[1].reserve("line", 17, 400, id="bid-1").to_json()
    refusal = sites[2].reserve("line", 17, 400).to_json()
    market.rekey(1)
    market.kill_all()
    status, words = verify(market, grant.decode().encode("utf-16"))
    assert status == 0, words
    assert "site 1 granted 400 of pool line for period 17" in words
    assert "950 of the limit of 1000" in words
    assert "site 0 claims 550" in words
    for forged in refusal, grant.replace(b":400,", b":450,"), b'{"paid":true,' + grant[1:]:
        status, words = verify(market, forged)
        assert (status, "NOT verified" in words) == (1, True), words


def test_the_operator_makes_and_changes_pools(market: Cluster, sites: Sites) -> None:
    market.change(0, "pool", "feeder", "--limit=50", "--site=1=30,2=40", "--periods=2")
    assert [bool(site.reserve("feeder", 1, 25)) for site in sites] == [False, True, True, False]
    with pytest.raises(Refused) as outsider:
        sites[0].give_back("feeder", 1, "bid")
    assert outsider.value.code == "unknown_claim"
    assert sites[1].reserve("line", 1, SITE_KW)
    assert "--free-from" in run(market, "roster", "pool", "feeder", "--limit=70")[1]
    market.change(0, "pool", "feeder", "--limit=70", "--free-from=2")
    assert [sites[0].free("feeder", period).limit for period in (1, 2)] == [50, 70]
    assert "Pool feeder: limit 70" in run(market, "roster", "show")[1]


def test_only_the_pools_own_command_brings_a_limit_forward(market: Cluster, sites: Sites) -> None:
    def limits() -> list[int]:
        return [sites[0].free("line", period).limit for period in (200, 500, 1000)]

    market.change(0, "pool", "line", "--site=3=1")
    market.change(0, "pool", "line", "--limit=2000", "--free-from=1000")
    market.change(0, "settle", "--free-from=105")
    assert limits() == [LINE_KW, LINE_KW, 2000]
    market.change(0, "pool", "line", "--limit=2000", "--free-from=500")
    assert limits() == [LINE_KW, 2000, 2000]


def test_a_limit_that_the_operator_did_not_sign_is_refused(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, 1, "--pool=line=1234", "--rating=5")
    cluster.close()
    roster = tmp_path / "roster.toml"
    roster.write_text(roster.read_text().replace("limit = 1234", "limit = 4321"))
    assert "has been edited" in run(cluster, "roster", "show")[1]


def test_every_period_works_in_a_receipt_and_in_a_command(market: Cluster, sites: Sites) -> None:
    for period in 2**53 + 1, 10**18, 2**60, 2**63 + 5:
        claim = {"pool": "line", "period": str(period), "amount": 1, "id": "a"}
        grant = sites[0].reserve("line", period, 1, id="a")
        assert grant.period == period
        for text in curl(market.urls[0], json.dumps(claim))[1], grant.to_json():
            saved = json.loads(text, parse_int=lambda it: float(it) if len(it) > 15 else int(it))
            status, words = verify(market, json.dumps(saved).encode())
            assert (status, f"period {period}," in words) == (0, True), words
    market.change(0, "pool", "line", "--limit=2000", f"--free-from={2**63 + 6}")
    assert f"before period {2**63 + 6}" in run(market, "roster", "show")[1]
    assert [sites[0].free("line", 2**63 + it).limit for it in (5, 6)] == [LINE_KW, 2000]


def test_a_repeat_in_a_full_pool_gets_the_first_receipt(market: Cluster, sites: Sites) -> None:
    first = sites[0].reserve("line", 1, SITE_KW, id="a")
    market.change(0, "pool", "line", "--limit=1")
    assert sites[0].reserve("line", 1, SITE_KW, id="a") == first
    assert verify(market, first.to_json())[0] == 0


def test_a_site_outside_a_pool_has_no_claim_to_give_back(market: Cluster, sites: Sites) -> None:
    market.change(0, "pool", "feeder", "--limit=9", "--site=1=9")
    with pytest.raises(Refused, match="lists no claim"):
        sites[0].give_back("feeder", 1, "a")
