#!/usr/bin/env python3
"""After a spell of pauses, updates stall although every node has been running for 5 s.

Steps: of 13 nodes, six have saved 64 KiB. For about 70 s, all are paused for 2 s at a time and run for a few milliseconds
in between, as on a host that is starved. The other seven get a small update in most pauses. Then all run for 5 s,
and each answers a scan at once. Now, until an update times out:
1. With every node up, two of the six get another 64 KiB.
2. Up to twice, four nodes are paused (f = 4), with the `lead` of /v1/status among them, and one gets two updates.
Expected: each update is acknowledged within 5 s.
Got: 504 `timeout`. The nodes still take a vote to need 2 s. So an owner waits 12 s for a turn that no round
brings (1), and a stand-in waits 2.7 s for each cutter before it (2).
CONTROL=1: the same updates, with no spell of pauses. STEP=2 leaves step 1 out.
"""

from lib import *


async def case(fleet):
    everyone, large, small = range(13), range(6), range(6, 13)
    fleet.start(everyone)
    await fleet.ready()
    await sleep(1)
    await asyncio.gather(*(fleet.op(i, 64 << 10) for i in large))
    fleet.expect_calm(0)

    rounds = [(await fleet.status(12))["round"]]

    async def note_round():
        rounds.append((await fleet.status(12)).get("round", 0))

    async def stutter(writers):
        fleet.pause([] if CONTROL else everyone)
        await sleep(2)
        for i in writers:
            fleet.spawn(fleet.op(i, 100))
        fleet.spawn(note_round())
        await sleep(0.02)
        fleet.resume(everyone)
        time.sleep(random.uniform(0.0015, 0.0035))

    while max(rounds) < rounds[0] + 8 and fleet.now() < 62:
        await stutter(small)
    for _ in range(7):
        await stutter([])
    fleet.say(f"the spell took {max(rounds) - rounds[0]} rounds")
    await sleep(GRACE)
    whole_at = fleet.now()
    await asyncio.gather(*(fleet.op(i) for i in everyone))
    fleet.expect_calm(whole_at)

    if os.environ.get("STEP") != "2":
        ops = await asyncio.gather(*(fleet.op(i, 64 << 10) for i in large[:2]))
        if fleet.judge(ops, "with all 13 nodes up, over 5 s after a spell of pauses"):
            return 1

    asked = []
    for _ in range(2):
        lead = (await fleet.status(0))["lead"]
        owner, *paused = random.sample([i for i in everyone if i != lead], fleet.f)
        paused.append(lead)
        fleet.pause(paused)
        first = fleet.spawn(fleet.op(owner, 100))
        await sleep(0.1)
        ops = await asyncio.gather(first, fleet.op(owner, 100))
        fleet.resume(paused)
        fleet.say(f"at node {owner}, with {sorted(paused)} paused: {summary(ops)}")
        asked += ops
        if any(map(timed_out, ops)):
            break
        await sleep(1)
    return fleet.judge(asked, "with 4 of 13 paused, over 5 s after a spell of pauses")


run(case, 13, tries=3)
