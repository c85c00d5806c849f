#!/usr/bin/env python3
"""Added sites may start after `submit`, and service returns once a quorum is in touch.

Steps: four sites serve. Two sites that are not running yet are added, and the four go on serving, as a quorum of six.
One of the four is killed and started again at once, with its disk intact.
Expected: the change is refused, or the four serve again. Got: all four run, and no update or scan finishes.
Control: one site is added instead of two.
"""

from lib import *


def case():
    fleet = Fleet(4).start()
    founders = fleet.sites[:4]
    added = fleet.add(1 if CONTROL else 2)
    print("submit:", said(fleet.roster("submit", at=founders[0])))
    for site in founders:
        need(site.serves(), "the founders do not serve after the change")
    founders[1].kill(), founders[1].start()
    serves = founders[0].serves(25)
    status = need(founders[1].status(), "site 1 did not start")
    print("site 1:", status["summary"], *status["warnings"])
    return not serves, (
        f"with {len(added)} added sites not running, all 4 founders running and a quorum of {status['quorum']}, "
        f"the fleet serves within 25 s of one restart: {serves}"
    )


main(case)
