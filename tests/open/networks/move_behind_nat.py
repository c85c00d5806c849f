#!/usr/bin/env python3
"""A running site that moves behind a NAT goes on taking itself for public.

Four sites: 0 to 2 are public, and 3 is hidden. After 42 s under load, site 2 changes to a link behind a NAT, as at a failover to a
cellular line, and its host name follows. 20 s later site 0 stops, which leaves a public site and a quorum. CONTROL=1 moves site 2
to another public address.
Expected: status names site 2 as hidden, and the three serve. Got: it does not, and scans at sites 2 and 3 fail until minute five.
"""

from lib import *


def case():
    hosts = [public(0), public(1), "mover.test", hidden(3)]
    names({"mover.test": [public(2)]})
    init(hosts)
    start(0, 1, 2, 3)
    serve(0, 1, 2, 3)
    load(0, 1, 2, 3)
    time.sleep(35)
    names({"mover.test": [public(2, 9) if CONTROL else hidden(2, 9)]})
    time.sleep(20)
    listed = status(1)["hidden"]
    kill(0)
    failed, seen = watch((1, 2, 3), 18, grace=5)
    return (
        failed or listed != ([3] if CONTROL else [2, 3]),
        f"20 s after the move, hidden was {listed}; then, with site 0 down, {seen}; {views(2)}",
    )


run(case)
