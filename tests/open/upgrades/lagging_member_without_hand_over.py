#!/usr/bin/env python3
"""After an upgrade from 0.2.0 the fleet stays down, though five of seven run with sound disks.

Trigger: under 0.2.0, site 3 is off while five sites grow to seven. Sites 0 and 4 then get new
disks, in turn, and catch up. The fleet switches to the new programs. Site 3 comes back, and sites
1 and 2 do not. Site 3 never leaves its roster. The control starts the same five on 0.2.0 again.

Cause: `tell` in crates/core/src/handover/news.rs has a hand-over to send only if this site
entered on one. Without it `is_borne_out` needs three claims, and site 3 lists only two who run.

RELEASED is the folder of 0.2.0's programs.
"""

import os
import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "rosters"))

from lib import CONTROL, Fleet, main, need


def case():
    new = os.path.abspath(f"{sys.argv[1]}/stillframe")
    sys.argv[1] = need(os.environ.get("RELEASED"), "RELEASED is not set")
    fleet = Fleet(5).start()
    sites = fleet.sites
    sites[3].kill()
    fleet.grow(1, 1)
    for site in sites[0], sites[4]:
        site.kill()
        shutil.rmtree(f"{site.dir}/data")
        fleet.start([site])
    need(all(it.serves() for it in sites if it.process), "roster 2 does not serve")
    time.sleep(1)
    fleet.blackout()
    if not CONTROL:
        fleet.program = new
    for slot in 0, 3, 4, 5, 6:
        sites[slot].start()
    if sites[0].serves(30):
        return False, "five of seven sites serve"
    return True, f"five of seven sites run, and: {sites[3].status().get('summary')}"


main(case)
