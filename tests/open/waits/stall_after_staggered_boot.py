#!/usr/bin/env python3
"""After a blackout from which some nodes came back 7 s before the rest, a fault of f nodes stalls updates.

Steps: 16 nodes save values of 2 KB, and all are killed. Five start, and the other eleven 7 s later. The fleet
serves every node, and is left alone for 5 s. Then five of the late nodes are paused (f = 5), and each of the
other eleven gets one update. That is tried with up to six sets of five.
Expected: eleven nodes are a quorum and stay in touch, so each update is acknowledged within 5 s.
Got: 504 `timeout`. The early nodes wait 7 s before they ask for a value that a paused relay has not passed on.
CONTROL=1: all sixteen start together.
"""

from lib import *

EARLY = [0, 3, 6, 9, 12]
PAUSED = [
    [2, 5, 8, 10, 15],
    [2, 4, 5, 10, 13],
    [1, 4, 7, 11, 14],
    [1, 2, 7, 8, 13],
    [4, 5, 11, 13, 14],
    [1, 7, 10, 11, 15],
]


async def case(fleet):
    everyone = range(16)
    fleet.start(everyone)
    await fleet.ready()
    fleet.load(everyone)
    await sleep(2)
    fleet.unload(everyone)
    fleet.kill(everyone)
    fleet.start(EARLY)
    await sleep(0 if CONTROL else 7)
    fleet.start([i for i in everyone if i not in EARLY])
    await fleet.ready()
    await sleep(GRACE)
    calm_at = fleet.now()
    await asyncio.gather(*(fleet.op(i, 2048) for i in everyone))
    fleet.expect_calm(calm_at)

    asked = []
    for paused in PAUSED:
        await sleep(2)
        fleet.pause(paused)
        ops = await asyncio.gather(
            *(fleet.op(i, 2048) for i in everyone if i not in paused)
        )
        fleet.resume(paused)
        fleet.say(f"with {paused} paused: {summary(ops)}")
        asked += ops
        if any(map(timed_out, ops)):
            break
    return fleet.judge(asked, "at the 11 nodes that ran, with 5 of 16 paused")


run(case, 16, tries=2)
