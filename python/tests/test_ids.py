"""Ids that are not plain text."""

import enum
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, cast

import pytest
from harness import PATIENCE, WITH_POOL, Cluster

from stillframe import Client, Leg


class Market(str, enum.Enum):  # noqa: UP042
    """Unlike a `StrEnum`, it prints as its name."""

    DAY_AHEAD = "day-ahead"


def test_a_give_back_names_the_bid_that_its_id_made(tmp_path: Path) -> None:
    ids: list[Any] = [Market.DAY_AHEAD, datetime.now(UTC), b"raw"]
    cluster = Cluster(tmp_path / "cluster", 1, *WITH_POOL)
    with cluster.serving(), Client(cluster.urls[0], timeout=PATIENCE) as site:
        for period, name in enumerate(ids, 100):
            assert site.bid([Leg("line", period, [5])], id=name)
            assert site.give_back_bid(name, keep=2).kept == 2
            assert site.pool("line", period, 1).taken == [2]
        with pytest.raises(TypeError, match="must be text"):
            site.give_back_bid(cast(str, None))
