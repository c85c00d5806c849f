#!/usr/bin/env python3
"""A site that waits to join starts within about 20 s of being added, also if most voters are behind NAT.

Steps: seven of ten voters can only dial out. Ten sites run `join` and start, and are then admitted as light sites.
Expected: all start within 25 s. Got: some take longer, since they ask one voter at a time, and wait 10 s for a hidden one.
Control: every voter is public.
"""

from lib import *


def case() -> tuple[bool, str]:
    fleet = Fleet(10, apart=True)
    for site in [] if CONTROL else fleet.sites[3:]:
        site.hide()
    fleet.start()
    keys = tempfile.mkdtemp(dir=fleet.top)
    joiners = [Site(fleet, slot, f"{fleet.dir}/node-{slot}") for slot in range(10, 20)]
    for site in joiners:
        must(
            fleet.program, "join", "--dir", site.dir, "--api-port", site.api, fleet.file
        )
        shutil.copy(site.dir + "/public.key", f"{keys}/{site.slot}.key")
        site.start()
    fleet.do("admit", "--light", keys)
    fleet.submit(fleet.sites[0])

    def waiting() -> int:
        return sum(site.call("GET", "/healthz")[0] != 200 for site in joiners)

    until(lambda: not waiting(), 25)
    left = waiting()
    return left > 0, f"{left} of {len(joiners)} sites had not started after 25 s"


main(case)
