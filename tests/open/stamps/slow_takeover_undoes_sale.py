#!/usr/bin/env python3
"""An agent that takes over from a running one erases its last sale, and 1,200 of 1,000 kW are sold.

docs/api.md lets a program take over from a running one, though docs/dispatcher.md says to start a new
agent only once the old one has ended. No request fails or is given up on.
Trigger: the new agent has scanned, and its request for a ticket takes a moment. Meanwhile the old agent
sells 600 kW, and ends.
Cause: `Admitted::pass` in crates/api/src/gate.rs refuses an opening only if a step came after its ticket.
`Agent.open` in examples/agent.py takes that ticket after its scan, so a step in between goes unseen.
CONTROL=1: the update is delayed, and not the request for its ticket.
"""

import asyncio

import lib


async def case(cluster):
    path = lib.SlowPath()
    old, other = await lib.Site(lib.url(0)).start(), await lib.Site(lib.url(1)).start()
    await asyncio.sleep(1)
    path.hold(b"PUT /v1/slot" if lib.CONTROL else b"POST /v1/ticket")
    opening = asyncio.create_task(lib.Site(lib.PROXY_URL).start())
    await asyncio.to_thread(path.caught.wait, 10)
    sold = await old.sell(lib.PERIOD, 600)
    lib.need(sold, "the old agent sold nothing")
    await old.stop()
    await asyncio.to_thread(path.release)
    await opening

    await asyncio.sleep(1)
    claim = await lib.claim(0)
    sold += await other.sell(lib.PERIOD, 600)
    return sold > 1000, f"{sold} of 1000 kW are sold; the first site claims {claim}"


lib.run(case, client=True)
