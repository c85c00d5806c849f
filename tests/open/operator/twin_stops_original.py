#!/usr/bin/env python3
"""Of two processes with one key, the later stops.

Steps: four nodes run. Node 3's folder is copied, and the copy is started on other ports, as on a
cloned machine. The clone's agent sends it an update as soon as it listens. The original is never
paused or cut off. This is tried on up to eight new clusters.
Expected: the copy stops with exit 4, and the original serves on.
Got: both stop with exit 4, after which systemd does not restart the original.
CONTROL=1 sends the copy no update.
"""

from lib import *

COPY, TRIES = 4, 8
outcomes = []
for _ in range(TRIES):
    cluster = Cluster(4).up()
    need(put(3, b"original")[0] == 200, "the first update failed")
    sh(f"cp -r c/node-3 c/node-{COPY}")
    cluster.start(
        COPY,
        flags=[
            f"--set=api.listen=127.0.0.1:{API + COPY}",
            f"--set=peers.listen=127.0.0.1:{PEER + COPY}",
        ],
    )
    original, copy = cluster.nodes[3], cluster.nodes[COPY]
    has_ended = lambda: original.poll() is not None or copy.poll() is not None  # noqa: B023
    end = time.time() + 20
    while not has_ended() and time.time() < end:
        if not CONTROL:
            put(COPY, b"copy", ms=1000)
        time.sleep(0.005)
    need(has_ended(), "neither process stopped in 20 s")
    until(lambda: original.poll() is not None and copy.poll() is not None, 3)  # noqa: B023
    outcomes.append((original.poll(), copy.poll()))
    print("exit of the original and of the copy:", outcomes[-1])
    if original.poll() is not None:
        print("  the original said:", cluster.log(3).splitlines()[-1])
    cluster.kill()

stopped = [copy for original, copy in outcomes if original is not None]
verdict(
    stopped,
    f"the original stopped in {len(stopped)} of {TRIES} tries: with the copy in "
    f"{len(stopped) - stopped.count(None)}, and alone in {stopped.count(None)}",
)
