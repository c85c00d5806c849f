#!/usr/bin/env python3
"""A fleet serves when its members run and every acknowledged update is on a disk.

Steps: four sites are backed up, and the roster changes. After a blackout, `data/` is restored at two.
Expected: the fleet serves. Got: nothing serves until a restart after a disaster. It is beyond f.
Control: only one site is restored.
"""

from lib import *


def case():
    fleet = Fleet(4).start()
    fleet.blackout()
    restored = fleet.sites[: 1 if CONTROL else 2]
    for site in restored:
        site.back_up()
    fleet.start().grow(1)
    need(until(lambda: fleet.sites[3].put("saved"), 10), "no update after the change")
    fleet.blackout()
    for site in restored:
        site.restore("/data")
        must(fleet.program, "trust-copy", "--dir", site.dir)
    for site in fleet.sites:
        site.start()
    serves = fleet.sites[3].serves()
    return (
        not serves,
        f"with {len(restored)} of 5 disks restored, it serves: {bool(serves)}",
    )


main(case)
