"""Each way in which agents that kept their own claims once oversold, tried against reservations.

journal/reservations.md says which test stands for which bug.
"""

import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from harness import LINE_KW, SITE_KW, TRUST, Cluster, wait_for

from stillframe import Client, OutcomeUnknown

NOW = 2_000_000

Sites = list[Client]


def assert_room(site: Client, period: int, kw: int) -> None:
    assert not site.reserve("line", period, kw + 1)
    grant = site.reserve("line", period, kw)
    assert grant
    site.give_back("line", period, grant.id)


def sell_and_be_robbed(site: Client) -> None:
    """Whoever can use the site's key can take its claim away, though the power is sold."""
    assert site.reserve("line", NOW, SITE_KW, id="sale")
    site.give_back("line", NOW, "sale", keep=1)


def test_of_two_sites_that_see_the_same_room_one_gets_it(sites: Sites) -> None:
    assert [site.free("line", NOW).available for site in sites[:2]] == [SITE_KW, SITE_KW]
    with ThreadPoolExecutor() as threads:
        answers = threads.map(lambda site: site.reserve("line", NOW, SITE_KW).granted, sites[:2])
    assert sorted(answers) == [False, True]
    assert_room(sites[2], NOW, LINE_KW - SITE_KW)


def test_no_update_and_no_takeover_erases_a_claim(sites: Sites) -> None:
    assert sites[0].reserve("line", NOW, SITE_KW)
    sites[0].update("")
    sites[0].update_then_scan('{"period": 0, "kw": 0}')
    writer = sites[0].update("opening", stamp=(sites[0].scan().slots[0].seq, 0)).seq
    sites[0].update("step", stamp=(writer, 1))
    assert_room(sites[1], NOW, LINE_KW - SITE_KW)


@pytest.mark.parametrize("disk", ["kept", "empty", "old", "blackout"])
def test_telemetry_after_a_restart_carries_the_claims(
    market: Cluster, sites: Sites, disk: str
) -> None:
    data, backup = market.home(0) / "data", market.folder / "backup"
    with market.paused(0):
        shutil.copytree(data, backup, symlinks=True)
    assert sites[0].reserve("line", NOW, 500, id="sale")
    with market.killed(*(market.nodes if disk == "blackout" else [0])):
        if disk in ("empty", "old"):
            shutil.rmtree(data)
        if disk == "old":
            backup.rename(data)
    market.wait_until_ready()
    sites[0].update("late telemetry")
    assert_room(sites[1], NOW, 500)
    assert sites[0].reserve("line", NOW, 500, id="sale")
    assert_room(sites[0], NOW, 100)


def test_a_claim_whose_outcome_is_unknown_is_freed_and_can_be_repeated(
    market: Cluster, sites: Sites
) -> None:
    assert sites[0].reserve("line", NOW, 100)
    with market.paused(2, 3):
        for _ in range(3):
            with pytest.raises(OutcomeUnknown):
                sites[0].reserve("line", NOW, 250, id="sale", timeout=1)
    wait_for("the withdrawal", lambda: sites[1].free("line", NOW).free == 900)
    assert sites[0].reserve("line", NOW, 250, id="sale")
    assert sites[1].free("line", NOW).free == 650


@pytest.mark.parametrize(
    "periods",
    [
        range(8),
        range(NOW - 1, NOW - 9, -1),
        range(NOW + 2, NOW + 10),
        [2**63, 0, NOW + 9, 5, 2**64 - 1],
    ],
    ids=["in 1970", "falling", "ahead in small steps", "fast and then slow"],
)
def test_no_wrong_clock_frees_a_sale_or_stops_a_site(
    market: Cluster, sites: Sites, periods: list[int]
) -> None:
    market.change(0, "pool", "line", "--periods=4")
    assert sites[0].reserve("line", NOW, 500)
    assert all(sites[0].reserve("line", period, 1) for period in periods)
    if sum(period > NOW for period in periods) < 4:
        # Only later periods push the sale off the list.
        assert sites[1].free("line", NOW).free == LINE_KW - 500
        assert all(sites[0].reserve("line", NOW + ahead, 1) for ahead in range(20, 24))
    assert sites[0].reserve("line", NOW, 1).reason == "dropped"
    # Until the site has saved its shorter list, the others rightly go by the sale itself.
    wait_for("that list to be saved", lambda: sites[1].free("line", NOW).free != LINE_KW - 500)
    assert_room(sites[1], NOW, LINE_KW - SITE_KW)
    assert_room(sites[0], NOW + 1, SITE_KW)


@pytest.mark.parametrize("is_named", [False, True])
def test_a_new_key_frees_nothing_that_a_thief_hid(
    market: Cluster, sites: Sites, is_named: bool
) -> None:
    sell_and_be_robbed(sites[0])
    word = f"--free-from={NOW + 1}", TRUST
    market.rekey(0, *word * is_named)
    assert_room(sites[1], NOW, LINE_KW - SITE_KW)
    # The new key signs what the thief left, and then every site forgets all that it has seen.
    sites[0].update("telemetry")
    with market.killed(*market.nodes):
        pass
    market.wait_until_ready()
    if not is_named:
        assert sites[0].reserve("line", NOW + 1, 1).reason == "in_doubt"
        market.change(0, "settle", *word)
    assert sites[0].reserve("line", NOW, 1).reason == "in_doubt"
    assert_room(sites[0], NOW + 1, SITE_KW)
    assert_room(sites[2], NOW, LINE_KW - SITE_KW)


def test_a_retirement_frees_nothing_that_was_sold(market: Cluster, sites: Sites) -> None:
    sell_and_be_robbed(sites[3])
    # The operator does not know of this one.
    assert sites[3].reserve("line", NOW + 1, 500)
    market.kill(3)
    market.change(0, "retire", "3", f"--free-from={NOW + 1}", TRUST)
    assert_room(sites[0], NOW, LINE_KW - SITE_KW)
    assert_room(sites[0], NOW + 1, 500)
    assert sites[0].free("line", NOW + 2).free == LINE_KW


@pytest.mark.parametrize(
    ("change", "others"),
    [
        ("retire 3", [1, NOW]),
        ("pool line --limit=2000", [NOW, 900 * NOW]),
        ("pool line --site=3=1", []),
    ],
)
def test_a_slip_in_the_first_free_period_is_refused(
    market: Cluster, sites: Sites, change: str, others: list[int], capfd: pytest.CaptureFixture[str]
) -> None:
    sell_and_be_robbed(sites[3])
    for site, period in zip(sites, others, strict=False):
        assert site.reserve("line", period, 1)
    with pytest.raises(subprocess.CalledProcessError):
        market.change(0, *change.split(), "--free-from=0")
    assert f"has a claim on period {NOW}." in capfd.readouterr().err
    market.through(0, "withdraw")
    assert sites[0].free("line", NOW).limit == LINE_KW
    assert sites[3].reserve("line", NOW, 2)
    market.change(0, *change.split(), f"--free-from={NOW + 200}")


@pytest.mark.parametrize("has_other_sale", [False, True])
def test_a_period_that_may_have_been_on_sale_is_not_freed(
    market: Cluster, sites: Sites, has_other_sale: bool, capfd: pytest.CaptureFixture[str]
) -> None:
    sell_and_be_robbed(sites[3])
    assert not has_other_sale or sites[0].reserve("line", NOW - 1, 1)
    with pytest.raises(subprocess.CalledProcessError):
        market.change(0, "retire", "3", f"--free-from={NOW}")
    advice = f"give --free-from line={NOW + 200}" if has_other_sale else "cannot be checked"
    assert advice in capfd.readouterr().err
    market.through(0, "withdraw")
    market.change(0, "retire", "3")
    assert_room(sites[0], NOW, LINE_KW - SITE_KW)


def test_an_old_pool_gets_a_horizon_and_then_needs_no_word(
    market: Cluster, sites: Sites, capfd: pytest.CaptureFixture[str]
) -> None:
    sell_and_be_robbed(sites[3])
    with pytest.raises(subprocess.CalledProcessError):
        market.change(0, "pool", "line", f"--open-until={NOW + 198}")
    assert f"give --open-until {NOW + 199}" in capfd.readouterr().err
    market.through(0, "withdraw")
    market.change(0, "pool", "line", f"--open-until={NOW + 199}")
    market.change(0, "retire", "3", "--free-from=0")
    market.change(0, "pool", "line", f"--open-until={NOW + 400}")
    assert_room(sites[0], NOW, LINE_KW - SITE_KW)
    assert sites[0].free("line", NOW + 200).free == LINE_KW


def test_a_first_free_period_that_no_scan_has_checked_is_not_submitted(
    market: Cluster, sites: Sites
) -> None:
    assert sites[0].reserve("line", NOW, 1)
    roster = [market.program, "roster"]
    raised = ["pool", "line", "--limit=2000", "--free-from=0"]
    subprocess.run([*roster, *raised], cwd=market.folder, check=True)
    with market.paused(2, 3):
        submit = [*roster, "submit", f"--node={market.urls[0]}"]
        done = subprocess.run(submit, cwd=market.folder, capture_output=True, check=False)
    assert done.returncode == 1
    assert b"was not submitted" in done.stderr
    market.through(0, "withdraw")
    assert sites[0].free("line", NOW).limit == LINE_KW


def test_a_disaster_frees_nothing_that_it_may_have_lost(market: Cluster, sites: Sites) -> None:
    sites[1].update("telemetry")
    assert sites[1].reserve("line", NOW + 1, 500)
    # This site has no value, so its claim is in its annex.
    assert sites[2].reserve("line", NOW + 2, 550)
    saved = sites[0].scan(proof=True)
    assert sites[0].reserve("line", NOW, SITE_KW)
    market.restart(saved, f"--free-from={NOW + 3}", TRUST)
    assert sites[0].reserve("line", NOW + 2, 1).reason == "in_doubt"
    # Only an operator who insists frees a period that has claims, which shows that those survived.
    with pytest.raises(subprocess.CalledProcessError):
        market.change(0, "settle", f"--free-from={NOW + 1}")
    assert sites[0].reserve("line", NOW + 2, 1).reason == "in_doubt"
    market.through(0, "submit", TRUST)
    assert [site.reserve("line", NOW, 1).reason for site in sites] == ["in_doubt"] * 4
    assert_room(sites[2], NOW + 1, 500)
    assert_room(sites[3], NOW + 2, 450)
    assert sites[0].scan().slots[1].value == b"telemetry"


def test_a_lower_rating_frees_nothing_that_was_sold(market: Cluster, sites: Sites) -> None:
    assert sites[0].reserve("line", NOW, SITE_KW)
    market.change(0, "pool", "line", "--site=0=0")
    assert_room(sites[1], NOW, LINE_KW - SITE_KW)
    assert not sites[0].reserve("line", NOW + 1, 1)


def test_a_site_that_was_cut_off_grants_nothing_on_its_old_view(
    market: Cluster, sites: Sites
) -> None:
    assert sites[0].reserve("line", NOW, 1)
    with market.paused(0):
        assert sites[1].reserve("line", NOW, SITE_KW)
        with suppress(OutcomeUnknown):
            sites[0].reserve("line", NOW, 500, id="late", timeout=0.5)
    assert not sites[0].reserve("line", NOW, 500, id="late")
