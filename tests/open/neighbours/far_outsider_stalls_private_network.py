#!/usr/bin/env python3
"""With no fault, 15 sites on one private network time out, because the 16th is far away.

Release 0.2.0 serves them in well under a second.
Trigger: 15 of 16 sites have addresses in 192.168.1.0/24, behind a NAT. The last is public, at a round trip of 600 ms.
Cause: `is_elsewhere` in core/src/nat/test.rs lets only the outsider test them, so all count as hidden, though
they are a quorum and can dial each other. Then `Knocks::verdicts` sends all between them through the outsider.
CONTROL=1: the outsider never starts, which should be the worse fault.
"""

import subprocess
from pathlib import Path

import lib

SOURCE = Path(__file__).resolve().with_name("delay.c")


def case():
    inside = range(15)
    for i in inside:
        lib.hidden(i, 1)
    lib.init([lib.inner(1, i) for i in inside] + [lib.public(15, 2)])
    lib.sh(f"cc -O2 -w {SOURCE} -o delay")
    delay = subprocess.Popen(["./delay", "300"])
    lib.start(*range(15 if lib.CONTROL else 16))
    lib.need(lib.wait(lambda: lib.is_ready(*inside), 30), "the sites are not ready")
    failed, seen = lib.watch(inside, 30, grace=15)
    lib.need(delay.poll() is None, "nothing delayed the packets")
    return failed, f"on the private network, {seen}; {lib.views(0)}"


lib.run(case)
