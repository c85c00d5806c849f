#!/usr/bin/env python3
"""A hung disk stays in the margin for 13 s in a fleet that takes two updates a second.

The disk of site 0 is frozen. That site hears of each update 0.1 s late (SIGSTOP, SIGCONT), as a busy one does, so it never votes.
Expected ("A member that hangs or is cut off takes up to 5 s to show in the margin"): a lower margin within 7 s. Got: it takes about 13.
Cause: `try_disk` in crates/core/src/node/status.rs waits for 0.75 s with no round, or else for `UNTRIED_MAX`, and a write then has 3 s.
CONTROL=1 sends only the first update.
"""

import signal

from lib import *


def case():
    def margin():
        return call(1, "/v1/status")[1]["margin"]

    start_fleet(7)
    for attempt in range(3):
        write(1, b"before")
        need(until(lambda: margin() == 2, 20), "the fleet is not well")
        time.sleep(2)
        sh("fsfreeze -f node-0/data")
        began, updates = time.monotonic(), 0
        while (took := time.monotonic() - began) < 25 and margin() == 2:
            if not (CONTROL and updates):
                NODES[0].send_signal(signal.SIGSTOP)
                write(1, b"%d.%d" % (attempt, updates))
                time.sleep(0.1)
                NODES[0].send_signal(signal.SIGCONT)
            updates += 1
            time.sleep(0.4)
        if took > 7:
            break
        sh("fsfreeze -u node-0/data")
    return took > 7, f"the margin counted the hung disk for {took:.1f} s"


main(case)
