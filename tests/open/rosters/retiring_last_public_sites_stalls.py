#!/usr/bin/env python3
"""The fleet keeps running through a change, and `submit` gets 503 if those that stay could not form a quorum.

Steps: five sites, of which 2 to 4 can only dial out, as the status says. All serve. Slots 0 and 1 are retired.
Expected: a refusal, and the fleet goes on serving. Got: the change is taken, and nothing serves again. `withdraw` fails.
Control: slots 3 and 4 are retired instead.
"""

from lib import *


def case():
    fleet = Fleet(5, apart=True)
    for site in fleet.sites[2:]:
        site.hide()
    node = fleet.start().sites[2]
    need(
        until(
            lambda: all(it.status().get("hidden") == [2, 3, 4] for it in fleet.sites),
            30,
        ),
        "the status does not name the hidden sites",
    )
    need(node.serves(), "the fleet does not serve")
    if fleet.roster("retire", *((3, 4) if CONTROL else (0, 1))).returncode == 0:
        print("submit:", said(fleet.roster("submit", at=node)))
    serves = node.serves(25)
    if not serves:
        print("withdraw:", said(fleet.roster("withdraw", at=node)))
    return (
        not serves,
        f"with all 5 sites running, site 2 is at roster {node.status()['roster']}, and serves within 25 s: {serves}",
    )


main(case)
