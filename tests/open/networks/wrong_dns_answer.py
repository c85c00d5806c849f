#!/usr/bin/env python3
"""One wrong answer from DNS wipes out a member's last working address, in memory and on disk.

Four public sites with host names, none of which ever moves. After a blackout, DNS answers every name with one dead address, as a
router does while its line is down, or a registrar for a lapsed domain. After 11 s it stops answering. CONTROL=1 has it give no answer throughout.
Expected: the fleet serves on the addresses that it knew. Got: `data/addresses` holds only the wrong one, and nothing finishes.
"""

from lib import *


def case():
    sh("ip route add blackhole 10.87.0.0/16")
    table = {f"site{i}.test": [public(i)] for i in range(4)}
    names(table)
    init(list(table))
    start(0, 1, 2, 3)
    serve(0, 1, 2, 3)
    kill(0, 1, 2, 3)
    # The power returns at one site after another.
    names({} if CONTROL else {name: ["10.87.0.1"] for name in table})
    for i in range(4):
        start(i)
        time.sleep(1.5)
    time.sleep(5)
    names({})
    failed, seen = watch((0, 1, 2, 3), 12, grace=15)
    return failed, f"from 15 s after the last wrong answer, {seen}; {views(0)}"


run(case)
