"""Scans that wait for a place."""

import asyncio

import pytest

from stillframe import Unavailable
from stillframe._lanes import Lane


def test_a_call_that_was_never_sent_says_why_another_failed_meanwhile() -> None:
    async def refused() -> None:
        await asyncio.sleep(0)
        raise Unavailable("no_quorum", "too few nodes can be heard")

    async def scenario() -> None:
        lane = Lane(1)
        calls = [(60, refused), (1, refused), (60, asyncio.Event().wait)]
        first, unsent, stuck = (asyncio.create_task(lane.run(None, *it)) for it in calls)
        with pytest.raises(Unavailable):
            await first
        with pytest.raises(Unavailable, match=r"not sent.*too few nodes") as raised:
            await unsent
        assert raised.value.code == "no_quorum"
        with pytest.raises(Unavailable) as raised:
            await lane.run(None, 0.01, refused)
        assert raised.value.code == "no_answer"
        stuck.cancel()

    asyncio.run(scenario())
