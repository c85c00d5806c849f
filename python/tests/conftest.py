from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from harness import WITH_POOL, Cluster

import stillframe
from stillframe._cbor import Views


@pytest.fixture(autouse=True)
def state(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """Where this test's clients and commands save their floors."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    return tmp_path / "state"


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path / "cluster", 4).serving() as cluster:
        yield cluster


@pytest.fixture
def market(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster that has a pool."""
    with Cluster(tmp_path / "cluster", 4, *WITH_POOL).serving() as cluster:
        yield cluster


@pytest.fixture
def sites(market: Cluster) -> Iterator[list[stillframe.Client]]:
    with ExitStack() as stack:
        yield [stack.enter_context(market.client(node)) for node in market.nodes]


@pytest.fixture
def node(cluster: Cluster) -> Iterator[stillframe.Client]:
    """A client of node 0."""
    with cluster.client(0) as client:
        yield client


@pytest.fixture
def received(monkeypatch: pytest.MonkeyPatch) -> list[int]:
    """The length of each part of a view that any client has read."""
    lengths, feed = [], Views.feed

    def counted(views: Views, chunk: bytes) -> list[dict[str, Any]]:
        lengths.append(len(chunk))
        return feed(views, chunk)

    monkeypatch.setattr(Views, "feed", counted)
    return lengths
