"""The folders that each release left behind open whole, and carry on. keep.py made them."""

import json
import os
import tarfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from fleet import FIXTURES, Fleet, slots

RELEASES = ["0.2.0", "0.3.0", "0.4.0", "0.5.0"]


@pytest.fixture(autouse=True)
def new_client(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    """Each test puts a fleet back in time, which a client that saw an earlier test would refuse."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


@pytest.fixture(params=RELEASES)
def fleet(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Fleet]:
    with tarfile.open(FIXTURES / f"release-{request.param}.tar.xz") as archive:
        archive.extractall(tmp_path)
    fleet = Fleet(Path(os.environ["STILLFRAME"]).resolve(), tmp_path)
    # Since 0.4.0, a log knows that it has been unpacked.
    for site in json.loads((tmp_path / "facts.json").read_text())["sites"]:
        if any(tmp_path.glob(f"node-{site}/data/anchor.*")):
            fleet.do(f"trust-copy --dir=node-{site}")
    yield fleet
    fleet.kill(fleet.running)


@pytest.fixture
def facts(fleet: Fleet) -> Any:
    before_guests_and_pools: Any = {"light": [], "observers": [], "free": {}}
    return before_guests_and_pools | json.loads(
        (fleet.folder / "facts.json").read_text()
    )


def assert_whole(fleet: Fleet, facts: Any) -> None:
    for at in fleet.running:
        view = fleet.scan(at)
        shown = slots(view)
        for slot, (seq, value) in facts["saved"].items():
            assert shown[int(slot)] == (seq, value) or shown[int(slot)][0] > seq
        assert view["retired"] == facts["retired"]
        marked = [it["slot"] for it in view["slots"] if it.get("equivocated")]
        assert marked == [facts["liar"]]
        for period, free in facts["free"].items():
            assert fleet.free(at, int(period)) == free


def assert_saved_proofs_verify(fleet: Fleet, facts: Any) -> None:
    for roster in "roster.toml", "node-0/roster.toml":
        for name in "founded", "restarted", "liar":
            said = fleet.do(f"verify proof-{name}.json --roster={roster}")
            assert "members signed these" in said
            assert ("signed two values" in said) == (name == "liar")
        for receipt in fleet.folder.glob("receipt-*.json"):
            assert "Verified" in fleet.do(f"verify {receipt.name} --roster={roster}")
        if facts["free"]:
            assert "members signed" in fleet.do(
                f"verify proof-chosen.json --roster={roster}"
            )
            for site in 0, *facts["retired"], *facts["light"]:
                said = fleet.do(f"verify grant-{site}.json --roster={roster}")
                assert f"granted {10 + site} of pool line" in said


@pytest.mark.parametrize("absent", [0, -1])
def test_a_bare_quorum_has_every_value(fleet: Fleet, facts: Any, absent: int) -> None:
    fleet.start(site for site in facts["sites"] if site != facts["sites"][absent])
    assert_whole(fleet, facts)


def test_the_fleet_carries_on(fleet: Fleet, facts: Any) -> None:
    owners = facts["sites"] + facts["light"]
    assert_saved_proofs_verify(fleet, facts)
    fleet.start(owners + facts["observers"])
    fleet.change("move 0 --region=west --operator-key=second.key")
    assert_whole(fleet, facts)
    for site in owners:
        seq = fleet.update(site, "onward")
        assert seq > facts["saved"][str(site)][0]
        facts["saved"][str(site)] = (seq, "onward")
    fleet.kill(fleet.running)
    fleet.start(owners + facts["observers"])
    assert_whole(fleet, facts)
    assert_saved_proofs_verify(fleet, facts)
