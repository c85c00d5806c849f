#!/usr/bin/env python3
"""A sale is lost when its claim moves on by three periods in two steps, and the sites then boot in 1970.

docs/dispatcher.md: short of five moves of the date, "no clock lowers a claim". Periods last 15 minutes. Site 0 sells 600 kW for this
period and 1 kW for the next. Its clock jumps half an hour ahead, and it claims what it takes for the next period. After a blackout
every agent starts in 1970, and then gets the right time. Site 1 bids 600 kW for this period.
Expected: it is refused. Got: 1,200 of 1,000 kW are sold.
Cause: `Agent.reserve` shelves a claim only if the next is over two periods later, and a shelved claim covers only the two periods before it.
CONTROL=1: the clock does not jump.
"""

from lib import *

SECONDS, PERIOD = 900, 2_000_000


async def case():
    import stillframe
    from agent import Agent

    now = [PERIOD * SECONDS] * 4

    async def boot():
        clients = [
            stillframe.AsyncClient(f"http://127.0.0.1:{7400 + at}") for at in range(4)
        ]
        agents = [
            Agent(clients[at], dict, SECONDS, lambda at=at: now[at]) for at in range(4)
        ]
        for agent in agents:
            await agent.open()
        tasks = [asyncio.create_task(agent.run()) for agent in agents]
        await asyncio.sleep(2)
        return agents, tasks

    agents, tasks = await boot()
    assert await agents[0].reserve(PERIOD, 600)
    assert await agents[0].reserve(PERIOD + 1, 1)
    now[0] += 0 if CONTROL else 2 * SECONDS
    assert await agents[0].reserve(now[0] // SECONDS + 1, 1)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    kill(0, 1, 2, 3)

    start(0, 1, 2, 3)
    ready(0, 1, 2, 3)
    now[:] = [30] * 4
    agents, tasks = await boot()
    now[:] = [PERIOD * SECONDS + 60] * 4
    await asyncio.sleep(1)
    total = 600 + 600 * await agents[1].reserve(PERIOD, 600)
    shown = agents[1].fleet.view.slots[0].value.decode()
    return total > 1000, f"{total} of 1000 kW were sold, and slot 0 holds {shown}"


main(case)
