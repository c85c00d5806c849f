#!/usr/bin/env python3
"""The margin leaves out the members that have given no sign of life for a few seconds.

Steps: seven nodes take updates. Nodes 4 to 6 are killed, so the margin is -1 at best. Six seconds later
node 0 is restarted, and its status is read for 4 s. On a second cluster node 0 is paused while nodes 4 to 6 vote and die,
and is resumed six seconds later.
Expected: no margin above -1.
Got: for about 2.5 s the dead count, and the margin is 0 or more.
CONTROL=1 leaves node 0 running.
"""

import signal

from lib import *

faults = []
for case in ("restart", "resume"):
    cluster = Cluster(7).up()
    for node in range(7):
        need(put(node, b"value")[0] == 200, "an update failed")
    if case == "resume" and not CONTROL:
        cluster.nodes[0].send_signal(signal.SIGSTOP)
    need(put(4, b"last")[0] == 200, "an update failed")
    time.sleep(1.5)
    cluster.kill(4, 5, 6)
    time.sleep(6)
    if case == "restart" and not CONTROL:
        cluster.kill(0)
        cluster.start(0)
    cluster.nodes[0].send_signal(signal.SIGCONT)
    need(
        until(lambda: call(0, "/v1/status")[0] == 200, 10, gap=0.01),
        "node 0 does not answer",
    )
    began, wrong = time.time(), []
    while time.time() < began + 4:
        seen = status(0)
        if seen["margin"] > -1:
            wrong.append((time.time() - began, seen))
        time.sleep(0.05)
    if wrong:
        worst = max((seen for _, seen in wrong), key=lambda seen: seen["margin"])
        print(case, worst)
        faults.append(
            f"after a {case} the margin was up to {worst['margin']} until {wrong[-1][0]:.1f} s"
        )
    cluster.kill()
verdict(
    faults,
    "with 3 of 7 dead for 6 s, "
    + ("; ".join(faults) or "the margin was never above -1"),
)
