#!/usr/bin/env python3
"""After a restart from a saved view, the example's agents sell a period's power a second time.

Periods last 15 minutes, and all four agents run throughout. The operator saves a scan. Site 3
sells 600 kW, which every agent sees. All sites lose `data/`. The fleet restarts from the saved
scan, and serves once sites 0 to 2 have run `begin`. Sites 0 and 1 bid 600 and 400 kW.
Expected: at most 400 kW more. docs/roster.md says that dispatchers must take it that sales may have
been forgotten. Got: 1,600 of 1,000 kW, and no agent stops or logs that its view went back.
Cause: `Fleet.observe` (examples/fleet.py) takes a view that is older than its last, and no answer
marks a restart. Neither the steps of a restart nor docs/dispatcher.md say to stop selling.
CONTROL=1: the scan is saved after the sale.
"""

import asyncio
import contextlib
import pathlib
import shutil
import time

import lib

PERIOD, SECONDS = 2_000_000, 900


async def case():
    import stillframe
    from agent import Agent

    def clock(began=time.monotonic()):  # noqa: B008
        return PERIOD * SECONDS + time.monotonic() - began

    async def sell(site, kw):
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline and not runs[site].done():
            with contextlib.suppress(stillframe.StillframeError):
                if await agents[site].reserve(PERIOD, kw):
                    return kw
            await asyncio.sleep(0.2)
        return 0

    def save():
        pathlib.Path("saved.json").write_text(lib.must("scan", "--proof"))

    def restart():
        lib.kill(0, 1, 2, 3)
        for i in range(4):
            shutil.rmtree(f"c/node-{i}/data")
        lib.must("roster", "restart", "--roster=c/roster.toml", "saved.json")
        for i in range(3):
            shutil.copy("c/roster.toml", f"c/node-{i}")
            lib.must("roster", "begin", f"--dir=c/node-{i}", "saved.json")
        lib.start(0, 1, 2)
        lib.ready(0, 1, 2)

    clients = [stillframe.AsyncClient(lib.url(i)) for i in range(4)]
    agents = [Agent(client, lambda: None, SECONDS, clock) for client in clients]
    for agent in agents:
        await agent.open()
    runs = [asyncio.create_task(agent.run()) for agent in agents]
    await asyncio.sleep(1)
    await asyncio.to_thread(save)
    assert await sell(3, 600), "site 3 could not sell"
    await asyncio.sleep(1)
    if lib.CONTROL:
        await asyncio.to_thread(save)
    await asyncio.to_thread(restart)
    more = [await sell(0, 600), await sell(1, 400)]
    total = 600 + sum(more)
    return (
        total > 1000,
        f"site 3 sold 600 kW, then sites 0 and 1 {more}: {total} of 1000 kW",
    )


lib.main(case)
