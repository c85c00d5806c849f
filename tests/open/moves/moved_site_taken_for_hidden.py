#!/usr/bin/env python3
"""A public site that comes back at a new address, with its name following it, takes itself for hidden. 0.2.0 does not.

Four sites: 0 and 1 are public, and 2 and 3 are hidden. Site 0 is down, so site 1 is the only relay. It restarts at a new address, up to
six times, and its old one answers nothing. Expected: it is never named as hidden. Got: it is for 4 s, and operations stand still meanwhile.
Cause: `Link::misses` is an index into a list that `Resolver::note_worked` reorders. One lane misses the old address, and the other then reaches the new one,
which moves to the front. So the first lane's next dial, which tests for NAT, goes to the old one again, as the last to try. CONTROL=1 restarts it at the same address.
"""

from lib import *


def case():
    sh("ip route add blackhole 10.88.0.0/16")
    table = {f"site{i}.test": [public(i)] for i in range(2)}
    names(table)
    init([*table, hidden(2), hidden(3)])
    start(0, 1, 2, 3)
    serve(0, 1, 2, 3)
    kill(0)
    for move in range(1, 7):
        kill(1)
        names(table | {"site1.test": [public(1, 1 if CONTROL else 10 + move)]})
        start(1)
        need(wait(lambda: is_ready(1, 2, 3), 40), "the fleet did not become ready")
        began = time.monotonic()
        load(1, 2, 3)
        if wait(lambda: 1 in status(1)["hidden"], 10):
            time.sleep(6)
            longest = max(it[1] - it[0] for it in record if it[0] >= began)
            return (
                True,
                f"after move {move} site 1 named itself as hidden, and an operation took {longest:.1f} s",
            )
    return False, "site 1 never named itself as hidden"


run(case)
