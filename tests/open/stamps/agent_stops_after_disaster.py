#!/usr/bin/env python3
"""An agent takes itself for replaced, and stops, at a site that follows a restart after a disaster.

No other program writes its slot. It ends with `Refused`: "writer N is ahead of the slot's seq".
docs/dispatcher.md says that only another agent's opening stops it.
Trigger: the restart's view is from before the agent opened, and its node follows without `begin`.
The node's answers take 50 ms to reach the agent.
Cause: the node refuses a step while the seq is set back, but also saves the steps that were waiting.
That lifts the seq above the writer again before `Agent._is_forgotten` (examples/agent.py) scans.
It is a race, so the script restarts the fleet several times.
CONTROL=1: the view is saved after the agent has opened.
"""

import asyncio
import contextlib
import os
import shutil
import time

import lib

TRIES, SECONDS = 30, 60


class FarPath(lib.SlowPath):
    """Each answer takes 50 ms."""

    def _answer(self, node, client):
        with contextlib.suppress(OSError):
            while data := node.recv(1 << 16):
                time.sleep(0.05)
                client.sendall(data)


def save(cluster):
    with open(f"{cluster.dir}/saved.json", "w") as file:
        file.write(cluster.must("scan", "--proof"))


def restart(cluster):
    saved = f"{cluster.dir}/saved.json"
    cluster.kill(0, 1, 2)
    cluster.must("roster", "restart", saved)
    for node in range(3):
        home = cluster.home(node)
        shutil.rmtree(f"{home}/data")
        os.remove(f"{home}/roster.toml")
        shutil.copy(f"{cluster.dir}/fleet/roster.toml", home)
        cluster.must("roster", "begin", f"--dir={home}", saved)
    cluster.start(0, 1, 2)
    cluster.ready(0, 1, 2, 3)
    lib.scan(3)


async def case(cluster):
    FarPath(3)
    deadline = time.monotonic() + SECONDS
    for tries in range(1, TRIES + 1):
        lib.put(0, "a view needs one value")
        save(cluster)
        site = await lib.Site(lib.PROXY_URL).start()
        await asyncio.sleep(0.3)
        if lib.CONTROL:
            await asyncio.to_thread(save, cluster)
        await asyncio.to_thread(restart, cluster)
        await asyncio.sleep(1)
        error = site.task.done() and site.task.exception().exceptions[0]
        await site.stop()
        if error:
            return True, f"the agent stopped at restart {tries}: {error!r}"
        if time.monotonic() > deadline:
            break
    return False, f"the agent outlasted {tries} restarts"


lib.run(case, client=True)
