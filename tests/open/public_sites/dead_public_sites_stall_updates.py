#!/usr/bin/env python3
"""Updates time out while f of the f+1 public sites are down, though all the rest are in touch.

docs/operations.md says that f+1 public sites are enough to tolerate f faults.
Trigger: of 40 sites in three regions, on round trips of 40 ms, 14 are public and 26 are behind NAT.
13 public ones are killed. Updates under way get 504, and on a busy machine later ones too.
What is left has no known cause: journal/bugs/public-sites-die-together.md has the latest two that were removed.
CONTROL=1 kills 13 hidden sites instead.
"""

import time

import lib

SITES, PUBLIC, FAULTS = range(40), 14, 13


def case():
    hosts = [lib.public(i) if i < PUBLIC else lib.hidden(i) for i in SITES]
    lib.init(hosts, [f"r{i % 3}" for i in SITES])
    lib.delay(SITES, 20)
    lib.start(*SITES)
    lib.need(
        lib.wait(lambda: lib.is_ready(*SITES), 40), "the fleet did not become ready"
    )
    time.sleep(6)
    lib.load(*SITES)
    time.sleep(6)
    lib.need(all(it.poll() is None for it in lib.nodes.values()), "a node ended")
    served = {it[2] for it in lib.record if it[3:] == ("updates", 200)}
    lib.need(
        len(served) == len(SITES),
        f"with no fault, only {len(served)} sites saved an update",
    )
    lib.kill(*(SITES[-FAULTS:] if lib.CONTROL else SITES[:FAULTS]))
    failed, seen = lib.watch(sorted(lib.nodes), 16, grace=5)
    return failed, f"from 5 s after {FAULTS} of 40 sites were killed, {seen}"


lib.run(case)
