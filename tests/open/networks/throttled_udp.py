#!/usr/bin/env python3
"""A line that throttles UDP stalls the fleet, though TCP is sound and would be used if no UDP passed at all.

Four public sites, of which site 0 is down. Site 3's line lets ten datagrams a second through each way, as a guard against floods does.
CONTROL=1 lets none through, which is the greater fault.
Expected: the three serve, by TCP. Got: the path never counts as silent for long, and most updates fail at all three.
"""

from lib import *


def case():
    init([public(i) for i in range(4)])
    start(0, 1, 2, 3)
    serve(0, 1, 2, 3)
    kill(0)
    excess = "" if CONTROL else "limit rate over 10/second"
    drop(
        f"iifname line3 meta l4proto udp {excess}",
        f"oifname line3 meta l4proto udp {excess}",
    )
    failed, seen = watch((1, 2, 3), 25, grace=12)
    return failed, f"from 12 s after the limit began, {seen}; {views(3)}"


run(case)
