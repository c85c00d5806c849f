#!/usr/bin/env python3
"""`submit` takes a second site that can never vote, and a fleet of one is then down until a restart. `withdraw` fails too.

Trigger: the new site runs, as the procedure asks, but on an empty data/, as when a new volume is mounted there.
Its status says that it needs "a quorum of other nodes (2 of 1)".
Cause: `meets_partner` in crates/api/src/roster/prospects.rs asks only whether the site has called or takes a call.
Control: it has the data/ that `keygen` made.
"""

import shutil

from lib import CONTROL, Fleet, main, need, said, until


def case():
    fleet = Fleet(1).start()
    first, [second] = fleet.sites[0], fleet.add(1)
    if not CONTROL:
        shutil.rmtree(second.dir + "/data")
    second.start()
    need(until(second.status, 10), "the second site did not start")
    print(said(fleet.roster("submit", at=first)))
    if first.serves(20):
        return False, "the first site serves"
    return (
        True,
        f"nothing serves, and withdraw: {said(fleet.roster('withdraw', at=first))}",
    )


main(case)
