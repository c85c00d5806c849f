#!/usr/bin/env python3
"""After an upgrade from 0.2.0 the fleet stays down, though n-f members run with intact disks.

Trigger: under 0.2.0, site 3 is off while three of seven sites are retired. The fleet switches to
the new programs. Site 3 comes back, and site 2 does not. Site 3 never leaves roster 0, and no
round ends until site 2 returns. The control starts the same three sites on 0.2.0 again.

Cause: `is_borne_out` in crates/core/src/handover/news.rs follows a certificate of 0.2.0 only on
the word of more than the larger f of both rosters, and hears only voters of the old one. Fewer
than that need be running. It is the same after a growth from 5 sites to 7, with two founders down.

RELEASED is the folder of 0.2.0's programs.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "rosters"))

from lib import CONTROL, Fleet, main, need


def case():
    released = need(os.environ.get("RELEASED"), "RELEASED is not set")
    fleet = Fleet(7)
    new, fleet.program = fleet.program, f"{released}/stillframe"
    sites = fleet.start().sites
    sites[3].kill()
    fleet.do("retire", 4, 5, 6)
    fleet.submit(sites[0])
    need(all(it.serves() for it in sites[:3]), "roster 1 does not serve")
    time.sleep(1)
    fleet.blackout()
    if not CONTROL:
        fleet.program = new
    for slot in 0, 1, 3:
        sites[slot].start()
    if sites[0].serves(30):
        return False, "three of four sites serve"
    return True, f"three of four sites run, and: {sites[3].status().get('summary')}"


main(case)
