#!/usr/bin/env python3
"""After a disaster, one site that boots in 1970 sells power again whose sale the restart lost.

1,200 of 1,000 kW are sold. docs/dispatcher.md says that an agent begins its wait again if its clock
jumps.
Trigger: the restart's view is two periods old, and the site opens before two others have written.
Its clock is then set right, and it scans for a second before it bids.
Cause: the agent dates the restart by the times in that old view. `Fleet.note_restart`
(examples/fleet.py) takes only a move of over three periods for a jump, so the wait is never redated.
CONTROL=1: the site boots with the right time.
"""

import asyncio

import lib

SALE = lib.PERIOD + 3


async def case(cluster):
    time = lib.Time()
    sites = [await lib.Site(lib.url(node), time.now).start() for node in range(4)]
    await asyncio.to_thread(lib.save, cluster)
    time.periods = 2
    lost = await sites[3].sell(SALE, 600)
    lib.need(lost, "the first sale failed")
    for site in sites:
        await site.stop()
    await asyncio.to_thread(lib.restart, cluster)

    time.is_set = lib.CONTROL
    first = await lib.Site(lib.url(0), time.at_boot).start()
    others = [await lib.Site(lib.url(node), time.now).start() for node in (1, 2, 3)]
    time.is_set = True
    await asyncio.sleep(1)
    sold = lost + await first.sell(SALE, 600)
    lib.need(not any(site.task.done() for site in (first, *others)), "an agent stopped")
    return sold > 1000, f"{sold} of 1000 kW were sold for the next period"


lib.run(case, client=True)
