"""What a site tells of a bid whose past it no longer lists, and what the example agent sells."""

import asyncio
from collections.abc import Sequence

import pytest
from agent import Agent
from harness import PATIENCE, Cluster
from test_bids import HOME, market
from test_oversales import NOW, Sites
from test_reserve import verify

from stillframe import AsyncClient, Leg, Refused

__all__ = ["market"]

DAYS = [200 + period % 7 for period in range(288)]


def agent_may_sell(url: str, first: int) -> Sequence[int]:
    async def ask() -> Sequence[int]:
        async with AsyncClient(url, timeout=PATIENCE) as node:
            return await Agent(node, bytes).bid("days", first, DAYS)

    return asyncio.run(ask())


def test_no_answer_has_an_amount_for_a_dropped_period(market: Cluster, sites: Sites) -> None:
    home = sites[HOME]
    assert home.bid([Leg("line", NOW, DAYS)], id="days")
    for number in range(60):
        if home.bids()[0].legs[0].first > NOW:
            break
        assert home.bid([Leg("line", NOW + 250, [1, 2] * 20)], id=f"later-{number}")
    rest = home.give_back_bid("days", keep=[Leg("line", NOW + 287, [5])])
    [leg] = rest.legs
    dropped = leg.first - NOW
    assert dropped > 0
    assert (list(leg.amounts), rest.partial) == ([*DAYS[dropped:-1], 5], True)
    status, words = verify(market, rest.to_json())
    assert (status, "says NOTHING" in words, "gave back all" in words) == (0, True, False), words

    assert agent_may_sell(market.urls[HOME], NOW) == [0] * dropped + [*DAYS[dropped:-1], 5]
    with pytest.raises(Refused, match="new id"):
        agent_may_sell(market.urls[HOME], NOW + 1000)


@pytest.mark.parametrize("name", [".", ".."])
def test_an_id_of_dots_is_given_back(sites: Sites, name: str) -> None:
    assert sites[0].bid([Leg("line", NOW, [5])], id=name)
    assert sites[0].give_back_bid(name, keep=2).kept == 2
