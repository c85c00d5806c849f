#!/usr/bin/env python3
"""A late fenced update replaces a newer one that scans have shown. Release 0.2.0 refuses it.

Trigger: a program uses fences and no tickets, as the documents of 0.2.0 show, in a quiet fleet. Its
first update is delayed on the way. Its second, with the same round, times out while two nodes pause,
and is saved once they go on. A scan tells the program so. Then the first arrives.
Cause: dropping a `Fence` in crates/api/src/fence.rs frees its round, also if the update is saved after all.
CONTROL=1: no node pauses, so the second update is acknowledged.
"""

import signal

import lib


def case(cluster):
    path = lib.SlowPath()
    lib.put(0, b"first")
    path.hold(b"older")
    fence = lib.scan(0)["round"]
    lib.put(0, b"older", f"fence={fence}", port=lib.PROXY_PORT, seconds=1)
    fence = lib.scan(0)["round"]
    paused = () if lib.CONTROL else (2, 3)
    cluster.signal(signal.SIGSTOP, *paused)
    status, _ = lib.put(0, b"newer", f"fence={fence}&timeout_ms=1000")
    cluster.signal(signal.SIGCONT, *paused)
    lib.wait_for("the newer value", lambda: lib.slot(0)[1] == "newer", 10)
    path.release()
    value = lib.settles_on(0, lambda value: value == "newer")[1]
    return (
        value != "newer",
        f"the second update got {status} and was shown; the slot ends on `{value}`",
    )


lib.run(case)
