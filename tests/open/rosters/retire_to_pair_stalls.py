#!/usr/bin/env python3
"""The fleet keeps running through a change, and `submit` gets 503 if too few of the members that stay are running.

Steps: site 1 is down, and the rest serve. Sites are retired so that 0 and 1 are left: from four sites, and from three.
Expected: a refusal, and site 0 goes on serving. Got: the change is taken, and nothing serves until site 1 is back. `withdraw` fails.
Control: site 1 is up.
"""

from lib import *


def case():
    stalled = []
    for count in 4, 3:
        fleet = Fleet(count).start()
        node = fleet.sites[0]
        if not CONTROL:
            fleet.sites[1].kill()
            need(
                until(lambda: 1 in node.status().get("unheard", []), 20),  # noqa: B023
                "the status does not name site 1",
            )
        need(node.serves(), "the rest do not serve")
        if fleet.roster("retire", *range(2, count)).returncode == 0:
            print(f"from {count}, submit:", said(fleet.roster("submit", at=node)))
        if not node.serves(15):
            stalled.append(count)
            print(f"from {count}, withdraw:", said(fleet.roster("withdraw", at=node)))
        fleet.blackout()
    return (
        stalled,
        f"site 0 served before the change and not in the 15 s after it in {len(stalled)} of 2 fleets (of sizes {stalled})",
    )


main(case)
