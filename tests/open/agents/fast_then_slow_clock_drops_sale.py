#!/usr/bin/env python3
"""A clock that is an hour ahead, then a boot in 1970, erase a sale: 1,200 of 1,000 kW are sold.

docs/dispatcher.md says "No clock lowers a claim".
Trigger: site 0 sells 600 kW. Its clock jumps an hour ahead, and it bids by that clock. Every agent
restarts with its clock in 1970, as after a blackout. The clocks are set, and site 1 bids 600 kW.
Cause: the later claim stood for 600 kW in every earlier period. `Agent.scan` shelves it, and
`Claim.kw_if_dated_right` counts it only in the two periods before its own.
CONTROL=1: the agents restart with right clocks.
"""

import asyncio

import lib


async def case():
    sites = [await lib.Site(node).start() for node in range(4)]
    sold = await sites[0].sell(lib.PERIOD, 600, seconds=20)
    sites[0].period += 4
    assert sold and await sites[0].sell(lib.PERIOD + 4, 1, seconds=20), "no sale"
    if lib.CONTROL:
        for site in sites:
            await site.stop()
        sites = [await lib.Site(node).start() for node in range(4)]
        await asyncio.sleep(3)
    else:
        sites = await lib.boot_in_1970(sites)
    total = sold + await sites[1].sell(lib.PERIOD, 600)
    return total > 1000, f"{total} of 1000 kW were sold"


lib.main(case)
