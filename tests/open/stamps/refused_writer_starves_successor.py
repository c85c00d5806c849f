#!/usr/bin/env python3
"""A replaced program that goes on sending makes its successor's updates time out, with no fault.

Trigger: round trips between nodes take 80 ms. Two programs write with stamps 20 times a second. The
earlier one has been replaced, and carries on after each 409.
Cause: `Gate::admit` in crates/api/src/gate.rs holds the lock of the stamps through a fresh scan for
each stamp that it refuses. So refusals are served one a scan, and all stamped updates wait behind them.
CONTROL=1: the earlier program sends nothing.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import lib


def opened():
    for _ in range(3):
        status, ack = lib.put(0, b"opening", f"stamp={lib.slot(0)[0]}.0")
        if status == 200:
            return ack["seq"]
    raise lib.NoVerdict(ack)


def step(writer, number):
    began = time.monotonic()
    status, _ = lib.put(0, b"%d.%d" % (writer, number), f"stamp={writer}.{number}")
    return status, time.monotonic() - began


def case(cluster):
    earlier = opened()
    lib.need(step(earlier, 1)[0] == 200, "a step failed")
    later, steps = opened(), []
    with ThreadPoolExecutor(300) as pool:
        for number in range(2, 602):
            if not lib.CONTROL:
                pool.submit(step, earlier, number)
            steps.append(pool.submit(step, later, number))
            time.sleep(0.05)
    statuses, seconds = zip(*(it.result() for it in steps), strict=True)
    return statuses.count(200) < 570, (
        f"the later program's updates: {dict(Counter(statuses))}, median {sorted(seconds)[300]:.2f} s"
    )


lib.run(case, delay_ms=40)
