#!/usr/bin/env python3
"""With no fault at all, an update of a large value misses the default timeout on an idle fleet.

Steps: of 40 nodes, 20 save 64 KiB once and 20 save 100 bytes once. Then the small owners take it in turns to
update, four updates a second in all. One large owner sends two updates, one after the other.
Expected: each is acknowledged within 5 s. The fleet carries under 20 KB of new values a second.
Got: 504 `timeout`. The owner signs in one round of 26, and rounds come only as fast as the small updates do.
CONTROL=1: the large values have 16 KiB, which needs no turn.
"""

from lib import *

SIZE = 16 << 10 if CONTROL else 64 << 10


async def case(fleet):
    large, small = range(20), range(20, 40)
    fleet.start(range(40))
    await fleet.ready()
    await sleep(3)

    async def tick():
        for step in range(10**6):
            fleet.spawn(fleet.op(small[step % 20], 100))
            await sleep(0.25)

    asked = []
    for owner in large[:3]:
        # Small updates give every node a fresh measure of a round.
        for _ in range(10):
            await asyncio.gather(*(fleet.op(i, 100) for i in small))
        await asyncio.gather(*(fleet.op(i, SIZE) for i in large))
        await asyncio.gather(*(fleet.op(i, 100) for i in small))
        ticker = fleet.spawn(tick())
        for _ in range(2):
            asked.append(op := await fleet.op(owner, SIZE))
            fleet.say(f"node {owner}: {op.error or 'saved'} after {op.took:.2f} s")
        ticker.cancel()
        if any(map(timed_out, asked)):
            break
    ticks = fleet.between(asked[-2].start, nodes=small)
    if any(op.took > 2 for op in ticks):
        raise NoVerdict(
            f"the machine is busy, for small updates are slow too: {summary(ticks)}"
        )
    slowest = max([op.took for op in ticks], default=0)
    return fleet.judge(
        asked,
        f"updates of {SIZE >> 10} KiB, while small ones took at most {slowest * 1000:.0f} ms",
    )


run(case, 40)
