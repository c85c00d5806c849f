#!/usr/bin/env python3
"""An opening that was given up on undoes later, acknowledged updates, and shuts their writer out.

docs/api.md and both clients say that an update that was given up on cannot undo a later one, of any client.
Trigger: a second agent is started at a site by mistake. Its opening is delayed, so it times out and
ends. Only then does the first agent sell 600 kW. The opening arrives, the claim falls to 0, the first
agent is refused, and another site sells 600 kW more on a line of 1,000.
Cause: `Admitted::pass` in crates/api/src/gate.rs lets stamps overrule tickets, for an opening too. Its
ticket is below those of the acknowledged updates.
CONTROL=1: the opening never arrives.
"""

import asyncio

import lib


async def case(cluster):
    import stillframe

    path = lib.SlowPath()
    first, other = (
        await lib.Site(lib.url(0)).start(),
        await lib.Site(lib.url(1)).start(),
    )
    await asyncio.sleep(1)
    path.hold(b"PUT /v1/slot")
    stray = lib.Site(lib.PROXY_URL)
    try:
        await stray.start()
        lib.need(False, "the second agent opened")
    except stillframe.OutcomeUnknown:
        await stray.stop()

    sold = await first.sell(lib.PERIOD, 600)
    lib.need(sold, "the first agent sold nothing")
    if not lib.CONTROL:
        await asyncio.to_thread(path.release)
    await asyncio.sleep(1)
    claim, fate = await lib.claim(0), "was refused" if first.task.done() else "runs"
    sold += await other.sell(lib.PERIOD, 600)
    return sold > 1000 or first.task.done(), (
        f"{sold} of 1000 kW are sold; the first site claims {claim}, and its agent {fate}"
    )


lib.run(case, client=True)
