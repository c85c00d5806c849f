#!/usr/bin/env python3
"""A thin line that a quorum needs fails a quarter to half of the updates. Release 0.2.0 fails one in twenty or fewer there.

Trigger: of four public sites one is down, and another has 120 kbit/s each way, with a short queue.
Each site has one client that updates with 2 KB and one that scans, and each waits for its answer.
Cause: datagram/quality.rs takes the drops of a full queue for a poor path. For the next 30 s every small
message goes by TCP too, which fills the queue further, so the path never mends. Its tests for lossy and for
narrow paths both do so. journal/bug-lossy-udp.md has what was tried.
CONTROL=1: the line has 600 kbit/s.
"""

import lib


def case():
    lib.init([lib.public(i) for i in range(4)])
    thin = f"root tbf rate {600 if lib.CONTROL else 120}kbit burst 5k latency 60ms"
    lib.sh(f"tc qdisc add dev line1 {thin}")
    lib.sh(f"tc qdisc add dev wan {thin}", "s1")
    lib.start(*range(4))
    lib.serve(*range(4))
    lib.kill(0)
    _, seen = lib.watch((1, 2, 3), 45, grace=10)
    codes = [code for *_, kind, code in lib.record if kind == "updates"]
    return codes.count(200) < len(codes) * 0.87, seen


lib.run(case)
