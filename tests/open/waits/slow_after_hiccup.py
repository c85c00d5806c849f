#!/usr/bin/env python3
"""Long after a hiccup, with every node up and nothing else to do, updates miss the default timeout.

Steps: 7 nodes have saved small values. Nodes 4 to 6 are paused for 2.5 s, just as the others get their first
values of 16,000 bytes. Then the same happens the other way round. All of those updates are saved. After 20 quiet
seconds, node 0 gets four updates a second.
Expected: each is acknowledged within 5 s, as it is in 20 ms without the hiccups.
Got: 504 `timeout`. Every node still takes its link to queue for 2 s.
CONTROL=1: no node is paused.
"""

from lib import *

SIZE = 16000


async def case(fleet):
    everyone = range(7)
    fleet.start(everyone)
    await fleet.ready()
    await sleep(1)
    for _ in range(5):
        await asyncio.gather(*(fleet.op(i, 100) for i in everyone))
    fleet.expect_calm(0)

    for writers, paused in (everyone[:4], everyone[4:]), (everyone[4:], everyone[:4]):
        paused = [] if CONTROL else paused
        fleet.pause(paused)
        ops = asyncio.gather(*(fleet.op(i, SIZE) for i in writers))
        await sleep(2.5)
        fleet.resume(paused)
        fleet.say(f"across a pause of {list(paused)}: {summary(await ops)}")
        await sleep(1)
    await sleep(20)

    began = fleet.now()
    await asyncio.gather(*(fleet.op(i) for i in everyone))
    fleet.expect_calm(began)
    began = fleet.now()
    fleet.load([0], updates=4, scans=0, size=SIZE)
    await sleep(8)
    await fleet.drain()
    return fleet.judge(
        fleet.between(began), "at node 0, over 20 s after the last pause"
    )


run(case, 7, tries=2)
