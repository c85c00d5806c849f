#!/usr/bin/env python3
"""A member that hangs or is cut off shows within 5 s, and a node is ready only while a quorum was lately heard.

Steps: four nodes run. Nodes 1 to 3 stall for 14 s (SIGSTOP), come back for a moment, and stall again,
as behind a link that flaps. Node 0's /readyz and margin are read from the second stall on. Up to three tries.
Expected: /readyz 503 and a negative margin within 5 s.
Got: both take about 10 s.
CONTROL=1 leaves the first stall out.
"""

import signal

from lib import *

cluster = Cluster(4).up()


def tell_others(sent):
    for node in (1, 2, 3):
        cluster.nodes[node].send_signal(sent)


for _ in range(3):
    time.sleep(3)
    if not CONTROL:
        tell_others(signal.SIGSTOP)
        time.sleep(14)
        tell_others(signal.SIGCONT)
    need(scan(0)[0] == 200, "the quorum did not come back")
    time.sleep(0.2)
    tell_others(signal.SIGSTOP)
    began, ready_for, counted_for = time.time(), 0, 0
    while time.time() < began + 20:
        at, seen = time.time() - began, status(0)
        ready_for = at if is_ready(0) else ready_for
        counted_for = at if seen["margin"] >= 0 else counted_for
        if at > max(ready_for, counted_for):
            break
        time.sleep(0.1)
    tell_others(signal.SIGCONT)
    is_late = max(ready_for, counted_for) > 5.5
    if is_late:
        break
verdict(
    is_late,
    f"with 3 of 4 stalled, /readyz stayed 200 for {ready_for:.1f} s and the margin at 0 or more for "
    f"{counted_for:.1f} s; status gave a round trip of {seen['round_trip_ms']:.0f} ms",
)
