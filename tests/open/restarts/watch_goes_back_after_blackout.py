#!/usr/bin/env python3
"""After a blackout, a display that watches its node again is shown older values than before.

All slots are written and acknowledged, and a watch at node 0 shows that. All nodes are killed, with
their disks intact. Node 0 starts first, and the display connects again.
Expected: no view until the node has one that covers what it showed. Got: a view without the last
acknowledged updates, for as long as the others are down. If all start at once, the first view can
be a checkpoint's, with no slot written.
Cause: `Newest::is_known` (crates/api/src/handle.rs) holds back only the stand-in view. Any view from
a disk passes, though the node has not caught up.
CONTROL=1: the display connects only once the fleet is ready.
"""

import asyncio
import os

import lib


async def case():
    import stillframe

    clients = [stillframe.AsyncClient(lib.url(i)) for i in range(4)]

    async def first_view():
        while True:
            try:
                async for view in clients[0].watch():
                    return [slot.seq for slot in view.slots]
            except stillframe.Unavailable:
                await asyncio.sleep(0.05)

    for _ in range(100):
        await asyncio.gather(*(c.update(os.urandom(2000)) for c in clients))
    await clients[0].scan()
    await asyncio.sleep(1)
    before = await first_view()
    assert all(before), "a slot is not written"
    lib.kill(0, 1, 2, 3)
    lib.start(0)
    if lib.CONTROL:
        lib.start(1, 2, 3)
        lib.ready(0, 1, 2, 3)
        await clients[0].scan()
    await asyncio.sleep(2)
    try:
        after = await asyncio.wait_for(first_view(), 5)
    except TimeoutError:
        assert not lib.CONTROL, "a ready node sends no view"
        return False, "the node sends no view until it has caught up"
    went_back = any(new < old for old, new in zip(before, after, strict=True))
    return went_back, f"the watch showed seqs {before}, and after the blackout {after}"


lib.main(case)
