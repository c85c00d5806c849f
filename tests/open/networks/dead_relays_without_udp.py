#!/usr/bin/env python3
"""Hidden sites without UDP go on sending through public sites that have stopped.

Seven sites: 0 to 2 are public, and 3 to 6 are hidden, with `peers.datagrams = false`. Sites 0 and 1 stop, which is f.
CONTROL=1 leaves datagrams on.
Expected: the five go on serving. Got: scans at the hidden sites fail for about a minute.
"""

from lib import *


def case():
    init([public(i) if i < 3 else hidden(i) for i in range(7)])
    start(0, 1, 2)
    start(3, 4, 5, 6, settings=[] if CONTROL else ["peers.datagrams=false"])
    serve(*range(7))
    kill(0, 1)
    failed, seen = watch((2, 3, 4, 5, 6), 25, grace=8)
    return (
        failed,
        f"from 8 s after two of three public sites stopped, {seen}; {views(3)}",
    )


run(case)
