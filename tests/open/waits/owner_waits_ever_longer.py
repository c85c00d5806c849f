#!/usr/bin/env python3
"""An owner whose last updates were slow does not send a lost entry again until after the timeout.

Steps: 16 nodes, of which 4 to 15 are under load. Node 0 is paused once for 4 s. Then the quorum is lost six times
for 2 s, by pauses, and each time node 0 has one update under way, which is saved. The load ends, and all 16 run
for 5 s. Then nodes 1 to 3, the rest of node 0's row, are paused (f = 5), and node 0 gets one update.
Expected: 13 nodes are in touch, so it is acknowledged within 5 s.
Got: 504 `timeout`. Node 0 waits 6 s, three times what its last updates took, before it sends the entry again.
CONTROL=1: node 0 has no update under way in the outages. The last update then takes 0.3 s.
"""

from lib import *

ROW_MATES, SOURCES, LOADED = [1, 2, 3], [4, 8], list(range(4, 16))


async def case(fleet):
    fleet.start(range(16))
    await fleet.ready()
    await sleep(1)
    fleet.load(LOADED, updates=10, scans=0)
    await sleep(1)
    fleet.expect_calm(0)
    # The other rows now take this row's entries from nodes 1 to 3.
    fleet.pause([0])
    await sleep(4)
    fleet.resume([0])
    await sleep(1.5)

    for _ in range(6):
        # In two steps, so that node 0 is left with a cut whose values it lacks. It then probes before it cuts.
        fleet.pause(ROW_MATES + SOURCES)
        await sleep(0.3)
        fleet.pause(LOADED)
        if not CONTROL:
            fleet.spawn(fleet.op(0, 100))
        await sleep(2)
        fleet.resume(ROW_MATES + LOADED)
        await sleep(0.7)
    fleet.unload(LOADED)
    await sleep(GRACE)
    fleet.say(
        f"node 0's earlier updates took {[round(op.took, 2) for op in fleet.between(0, nodes=[0])]} s"
    )

    fleet.pause(ROW_MATES)
    update, scan, other = await asyncio.gather(
        fleet.op(0, 100), fleet.op(0), fleet.op(15)
    )
    if scan.error or other.error:
        raise NoVerdict(f"the quorum is not in touch: {summary([scan, other])}")
    return fleet.judge(
        [update],
        f"at node 0, with 3 of 16 paused, while a scan there took {scan.took * 1000:.0f} ms",
    )


run(case, 16, tries=3)
