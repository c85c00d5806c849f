#!/usr/bin/env python3
"""A new agent takes over from one that is opening again, and both stop. The site has no agent.

docs/dispatcher.md says that a new agent may take over from a running one, which then stops.
Trigger: the node restarts, and the old agent's next opening is saved after its timeout. The old agent
then scans between the new one's opening, which keeps the old value, and the new one's first step.
Cause: `Agent._reopen` (examples/agent.py) looks for a later agent again only after its own opening,
which has shut that agent out by then. Each takes itself for replaced.
CONTROL=1: the old agent scans after the new one's first step.
"""

import asyncio

import lib


async def case(cluster):
    import stillframe

    async def caught(path):
        lib.need(await asyncio.to_thread(path.caught.wait, 10), "nothing was held")

    old_path, old = lib.SlowPath(), lib.Site(lib.PROXY_URL)
    lib.PROXY_PORT += 1
    new_path, new = lib.SlowPath(), lib.Site(f"http://127.0.0.1:{lib.PROXY_PORT}")
    old_path.GAP = new_path.GAP = 0
    await old.agent.open()
    cluster.kill(0)
    cluster.start(0)
    await asyncio.to_thread(cluster.ready, 0)
    old_path.hold(b"keep=true")
    while not old_path.caught.is_set():
        await old.agent.attempt(old.agent.publish)
    await asyncio.to_thread(old_path.release)
    await asyncio.sleep(1)

    new_path.hold(b".1&")
    opening = asyncio.create_task(new.start())
    await caught(new_path)
    if not lib.CONTROL:
        old_path.hold(b"POST /v1/ticket")
        publishing = asyncio.create_task(old.agent.publish())
        await caught(old_path)
    await asyncio.to_thread(new_path.release)
    await opening
    if lib.CONTROL:
        publishing = asyncio.create_task(old.agent.publish())
    else:
        await asyncio.sleep(0.215)  # Between two of the new agent's updates.
        await asyncio.to_thread(old_path.release)
    [error] = await asyncio.gather(publishing, return_exceptions=True)
    lib.need(isinstance(error, stillframe.Refused), f"the old agent got {error!r}")
    await asyncio.sleep(2)
    if new.task.done():
        return True, f"both stop: {error}; {new.task.exception().exceptions[0]}"
    return False, f"only the old agent stops: {error}"


lib.run(case, client=True)
