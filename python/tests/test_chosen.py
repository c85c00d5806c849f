"""Scans and watches of chosen slots."""

import os
import subprocess
from contextlib import closing
from pathlib import Path

import pytest
from harness import Cluster

import stillframe


@pytest.mark.parametrize("size", [10, 60_000])
def test_views_list_the_chosen_slots_whatever_they_build_on(cluster: Cluster, size: int) -> None:
    with cluster.client(2) as node:
        value = os.urandom(size)
        _, part = node.update_then_scan(value, slots=[3, 2, 3])
        assert (part.chosen, part.slot(2).value, part.slot(3).value) == ("2-3", value, None)
        with pytest.raises(KeyError):
            part.slot(1)
        whole, other = node.scan(), node.scan(slots="0")
        for held in [part, whole, other]:
            assert node.scan(slots="3, 2", since=held).slots == whole.slots[2:]
            assert node.scan(since=held).slots == whole.slots
        with closing(node.watch(slots=range(1, 3))) as views:
            assert next(views).slots == whole.slots[1:3]
        assert len(node.update_then_scan(value, since=other)[1].slots) == len(whole.slots)


def test_a_proof_of_chosen_slots_verifies(tmp_path: Path) -> None:
    # The fewest slots whose hash is a tree. The last of them lies in both its halves.
    with Cluster(tmp_path / "fleet", 26).serving() as cluster, cluster.client(25) as node:
        node.update("1 MW")
        for slots in ["0-1", "25", "0-25"]:
            (tmp_path / "scan").write_bytes(node.scan(slots=slots, proof=True).to_json())
            verify = [cluster.program, "verify", "scan", "--roster", "fleet/roster.toml"]
            assert f"({slots})" in subprocess.check_output(verify, cwd=tmp_path, text=True)


def test_a_wrong_choice_is_refused(node: stillframe.Client) -> None:
    wrong: list[str | range] = ["", "2-1", "1&proof=true", range(0), range(-1, 2), range(1 << 60)]
    for slots in wrong:
        with pytest.raises(ValueError, match="slot"):
            node.scan(slots=slots)
    with pytest.raises(stillframe.Refused, match="no slot 4"):
        node.update_then_scan("lost", slots=[4])
    assert node.scan().slots[0].value is None
