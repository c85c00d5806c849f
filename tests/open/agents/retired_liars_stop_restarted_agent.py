#!/usr/bin/env python3
"""Once two compromised sites have been retired, no agent sells for three periods after any start.

docs/dispatcher.md says that "a retired liar holds nothing back for good".
Trigger: two of seven slots hold no report, and are retired. A thousand periods later an agent
restarts, and bids 1 kW on an empty line in that period and the two after it.
Cause: `Fleet.note_retired` dates a retirement by this process's first scan, so each start counts
every retired liar at 600 kW again.
CONTROL=1: the agent does not restart.
"""

import asyncio

import lib


async def case():
    sites = [await lib.Site(node).start() for node in range(5)]
    for node in 5, 6:
        await lib.Site(node).client.update("nonsense")
        await asyncio.to_thread(lib.must, "roster", "retire", str(node))
        await asyncio.to_thread(lib.must, "roster", "submit", "--timeout-ms=30000")
    await asyncio.sleep(2)
    for site in sites:
        site.period += 1000
    first = sites[0]
    assert await first.sell(first.period, 1, seconds=20), "no sale before the restart"
    if not lib.CONTROL:
        await first.stop()
        first = await lib.Site(0, first.period).start()
    sold = []
    for _ in range(3):
        sold.append(await first.sell(first.period, 1))
        for site in {first, *sites}:
            site.period += 1
    return not all(sold), f"of three bids for 1 kW, a period apart, it sold {sold}"


lib.main(case, n=7)
