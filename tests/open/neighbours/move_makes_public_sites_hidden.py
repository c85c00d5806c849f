#!/usr/bin/env python3
"""After one site moves off a private network, the rest count as hidden until they restart, though all can dial all.

The margin falls from 2 to 0, and all that they tell each other goes by way of the site that moved.
Trigger: seven sites in 192.168.1.0/24, and `roster move` of one to a routed address elsewhere. There is no NAT.
Cause: `Test::met` in core/src/nat/test.rs keeps the neighbours, so they are still asked to dial and their
promises count. But `is_elsewhere` is now false for them, so their dials do not.
CONTROL=1: it moves within the network.
"""

import shutil
import time

import lib


def case():
    for i in range(7):
        lib.hidden(i, 1)
    lib.sh("nft flush ruleset", "r1")
    lib.sh(f"ip route add 192.168.1.0/24 via {lib.outer(1)}")
    lib.init([lib.inner(1, i) for i in range(7)])
    lib.start(*range(7))
    lib.serve(*range(7))
    lib.need(lib.status(0)["margin"] == 2, "the margin was not 2 at first")
    address = lib.inner(1, 7) if lib.CONTROL else lib.outer(2)
    lib.roster(f"move 6 --address {address}:{lib.PORT}")
    lib.roster("submit")
    lib.kill(6)
    if lib.CONTROL:
        lib.sh(f"ip addr add {address}/24 dev wan", "s6")
    else:
        lib.public(6, 2)
    shutil.copy("fleet/roster.toml", "fleet/node-6/roster.toml")
    lib.start(6)
    lib.load(*range(7))
    time.sleep(50)
    dials = (lib.can_dial(6, lib.inner(1, i)) for i in range(6))
    lib.need(all(dials), "the site that moved cannot dial the rest")
    return lib.status(6)["hidden"], f"50 s after the move, {lib.views(0, 6)}"


lib.run(case)
