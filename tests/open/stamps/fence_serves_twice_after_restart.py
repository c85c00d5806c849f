#!/usr/bin/env python3
"""After a node's restart, a late update with a lower fence replaces one that scans have shown.

docs/api.md says that a fence that is not above that of every earlier update gets 409, also after the
node restarts. Neither update has a ticket.
Trigger: an update is delayed on its way. The next, with a higher fence, times out for lack of a quorum.
The node restarts, and is asked for a scan. The quorum returns and saves the newer update, just after
that scan. Then the delayed one arrives.
Cause: `Gate::within` in crates/api/src/gate.rs bars only the fences below the slot's seq in the first
scan, but an update of the earlier process can be saved after that scan.
CONTROL=1: the node does not restart.
"""

import signal
import time

import lib


def case(cluster):
    path = lib.SlowPath()
    path.GAP = 1  # A close that follows too soon cancels the update.
    lib.need(lib.put(0, b"first")[0] == 200, "the first update failed")
    time.sleep(0.5)
    low = lib.scan(0)["round"]
    path.hold(b"PUT /v1/slot")
    lib.put(0, b"older", f"fence={low}", port=lib.PROXY_PORT, seconds=1)
    lib.put(1, b"another site")
    time.sleep(0.5)
    high = lib.scan(0)["round"]
    lib.need(high > low, "the round did not move")

    cluster.signal(signal.SIGSTOP, 2, 3)
    status, _ = lib.put(0, b"newer", f"fence={high}&timeout_ms=400")
    lib.need(status == 504, f"the newer update got {status}")
    if not lib.CONTROL:
        cluster.kill(0)
        cluster.start(0)
        lib.wait_for("node 0", lambda: lib.call(0, "GET", "/healthz")[0] == 200)
    time.sleep(0.3)
    lib.background(lib.scan, 0)
    time.sleep(0.1)
    cluster.signal(signal.SIGCONT, 2, 3)
    lib.wait_for("the newer value", lambda: lib.slot(0)[1] == "newer", 10)
    before = lib.slot(0)

    path.release()
    after = lib.settles_on(0, lambda value: value == "newer")
    return after[1] != "newer", (
        f"the slot showed {before} of fence {high}, and {after} once fence {low} had arrived"
    )


lib.run(case)
