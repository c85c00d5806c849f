"""A site whose slot has a number of over 16 bits."""

from pathlib import Path

import pytest
from harness import WIDE_SLOT, wide_fleet
from test_reserve import verify

from stillframe import Leg, Refused


def test_every_call_takes_and_gives_a_wide_slot(tmp_path: Path) -> None:
    with wide_fleet(tmp_path / "fleet") as fleet, fleet.client(4) as home, fleet.client(0) as node:
        ack, part = home.update_then_scan('{"kw": 7}', slots=[16_384, WIDE_SLOT])
        assert (ack.slot, part.chosen) == (WIDE_SLOT, f"16384,{WIDE_SLOT}")
        assert [part.slot(16_384).value, part.slot(WIDE_SLOT).seq] == [None, ack.seq]
        # A long value comes ahead of its view, which then names it by its slot.
        node.update(b"x" * 60_000)
        whole = node.scan()
        home.update('{"kw": 8}')
        whole = node.scan(since=whole)
        assert (len(whole.slots), whole.slot(WIDE_SLOT).value) == (WIDE_SLOT + 1, b'{"kw": 8}')
        assert node.total("/kw", slots=f"65000-{WIDE_SLOT}").total == 8
        with pytest.raises(Refused, match=f"no slot {WIDE_SLOT + 1}"):
            node.scan(slots=[WIDE_SLOT + 1])

        deal = home.bid([Leg("line", 7, [5, 6])])
        assert deal
        assert [it.slot for it in node.free("line", 8).sites] == [WIDE_SLOT]
        for saved in deal, node.scan(proof=True, slots=[WIDE_SLOT]):
            assert verify(fleet, saved.to_json())[0] == 0


def test_a_scan_of_many_small_slots_fetches_only_the_changes(
    tmp_path: Path, received: list[int]
) -> None:
    with wide_fleet(tmp_path / "fleet") as fleet, fleet.client(4) as home, fleet.client(0) as node:
        node.scan()
        assert sum(received) > WIDE_SLOT
        for value in b"a", b"b", b"a", b"":
            home.update(value)
            received.clear()
            view = node.scan()
            assert sum(received) < 1000
            assert view.slot(WIDE_SLOT).value == value
            with fleet.client(0) as fresh:
                assert view.slots == fresh.scan().slots
        assert [it.slot for it in node.scan(slots=[1, WIDE_SLOT]).slots] == [1, WIDE_SLOT]
        assert verify(fleet, node.scan(proof=True).to_json())[0] == 0
        assert verify(fleet, node.scan(proof=True).to_json())[0] == 0
