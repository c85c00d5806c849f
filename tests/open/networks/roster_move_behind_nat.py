#!/usr/bin/env python3
"""After `roster move` to a place behind a NAT, hidden peers treat the site as public for a minute.

Four sites: 0 to 2 are public, and 3 is hidden. Site 2 is moved as roster.md says, and starts behind a NAT. 8 s later site 0 stops,
which leaves a public site and a quorum. CONTROL=1 moves site 2 to another public address.
Expected: the three serve. Got: scans at sites 2 and 3 fail until about a minute after the move.
"""

from lib import *


def case():
    init([public(0), public(1), public(2), hidden(3)])
    start(0, 1, 2, 3)
    serve(0, 1, 2, 3, settle=10)
    roster(f"move 2 --address {outer(9)}:{PORT}")
    roster("submit")
    kill(2)
    public(2, 9) if CONTROL else hidden(2, 9)
    shutil.copy("fleet/roster.toml", "fleet/node-2/roster.toml")
    start(2)
    load(0, 1, 2, 3)
    time.sleep(8)
    kill(0)
    failed, seen = watch((1, 2, 3), 20, grace=6)
    return failed, f"from 14 s after the move, with site 0 down, {seen}; {views(1, 3)}"


run(case)
