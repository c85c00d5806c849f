#!/usr/bin/env python3
"""A boot in 1970 erases a sale at a site whose shelf is full, and 1,200 of 1,000 kW are sold.

docs/dispatcher.md says "No clock lowers a claim".
Trigger: site 0's clock was far ahead four times, and it bid each time. Each was set right. One
value from a thief fills the shelf too. Later the site sells 600 kW, and every agent restarts with
its clock in 1970, as after a blackout. The clocks are set, and site 1 bids 600 kW.
Cause: `Agent.scan` keeps the four shelved claims with the latest dates, and none ever leaves. So
the true claim is the one that it drops.
CONTROL=1: the clock was ahead only three times.
"""

import asyncio

import lib


async def case():
    sites = [await lib.Site(node, lib.PERIOD - 10).start() for node in range(4)]
    first = sites[0]
    for at in range(3 if lib.CONTROL else 4):
        first.period = lib.PERIOD + 10_000 * (at + 1)
        assert await first.sell(first.period, 1, seconds=20), "no bid with a fast clock"
        first.period = lib.PERIOD - 10
        await asyncio.sleep(1)
    for site in sites:
        site.period = lib.PERIOD
    sold = await first.sell(lib.PERIOD, 600, seconds=20)
    assert sold, "site 0 could not sell"
    sites = await lib.boot_in_1970(sites)
    total = sold + await sites[1].sell(lib.PERIOD, 600)
    return total > 1000, f"{total} of 1000 kW were sold"


lib.main(case)
