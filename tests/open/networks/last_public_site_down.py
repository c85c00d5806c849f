#!/usr/bin/env python3
"""Hidden nodes that can reach each other stand still for a minute when the last public one stops.

Four nodes: 0 is public, and 1 to 3 run on one host behind a NAT, on consecutive ports. Node 0 stops. The other three are a quorum, and
can dial each other at their addresses in the roster. CONTROL=1 stops node 3 instead.
Expected: the three serve. Got: they send everything to the dead relay, and nothing finishes for about a minute.
"""

from lib import *


def case():
    hidden(1)
    lodgers.update({2: 1, 3: 1})
    init([public(0)] + [f"{inner(1, 1)}:{PORT + k}" for k in range(3)])
    start(0, 1, 2, 3)
    serve(0, 1, 2, 3)
    kill(3 if CONTROL else 0)
    failed, seen = watch(tuple(nodes), 18, grace=12)
    return failed, f"from 12 s after one node of four stopped, {seen}; {views(1)}"


run(case)
