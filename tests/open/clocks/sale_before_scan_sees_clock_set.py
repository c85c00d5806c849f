#!/usr/bin/env python3
"""After a disaster, an agent whose clock has just been set right sells power again.

1,200 of 1,000 kW are sold. docs/dispatcher.md says that an agent begins its wait again if its clock
jumps.
Trigger: every site boots in 1970, and the restart's view is a day old. A bid that the agent has been
turning down is made again between the setting of the clock and the end of the next scan.
Cause: `Agent.reserve` (examples/agent.py) reads the new clock, but only `Agent.scan` calls
`Fleet.note_restart`, so `fits` still has the wait that the old clock dated.
CONTROL=1: the bid comes a second after the clock is set.
"""

import asyncio

import lib

DAY = 96
SALE = lib.PERIOD + DAY + 1


async def case(cluster):
    time = lib.Time()
    sites = [await lib.Site(lib.url(node), time.now).start() for node in range(4)]
    await asyncio.to_thread(lib.save, cluster)
    time.periods = DAY
    lost = await sites[3].sell(SALE, 600)
    lib.need(lost, "the first sale failed")
    for site in sites:
        await site.stop()
    await asyncio.to_thread(lib.restart, cluster)

    time.is_set = False
    sites = [await lib.Site(lib.url(node), time.at_boot).start() for node in range(4)]
    lib.need(not await sites[0].sell(SALE, 600, seconds=1), "it sold in 1970")
    # It is a race, so the clock is set just after a scan.
    scans = sites[0].agent.tally["scan"]
    while sites[0].agent.tally["scan"] == scans:
        await asyncio.sleep(0.01)
    time.is_set = True
    if lib.CONTROL:
        await asyncio.sleep(1)
    sold = lost + await sites[0].sell(SALE, 600)
    return sold > 1000, f"{sold} of 1000 kW were sold for the next period"


lib.run(case, client=True)
