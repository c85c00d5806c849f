from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness import WITH_POOL, Cluster

import stillframe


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
