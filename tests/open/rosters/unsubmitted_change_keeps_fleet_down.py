#!/usr/bin/env python3
"""After a blackout the fleet serves once n-f intact disks are in touch, and nothing reaches the fleet before `submit`.

Steps: four sites. Changes are signed and the file is copied to the sites, but nothing is submitted. Then a blackout. Two cases:
1. Three changes add six sites that do not exist yet. All four sites start again.
2. One change re-keys slot 3. Sites 0, 1 and 3 start again, which is n-f.
Expected: the fleet serves. Got: no update or scan finishes.
Control: the changes are signed, but the file is not copied.
"""

from lib import *


def case():
    down = []
    for name in "six additions", "one rekey":
        fleet = Fleet(4).start()
        sites = fleet.sites[:4]
        if name == "six additions":
            fleet.add(2), fleet.add(3), fleet.add(1)
            given, back = sites, sites
        else:
            fleet.do("rekey", 3, "--key", fleet.new_site(3).dir + "/public.key")
            given, back = sites[:3], [sites[0], sites[1], sites[3]]
        for site in [] if CONTROL else given:
            site.give(fleet.file)
        need(sites[0].serves(), "the fleet does not serve before the blackout")
        fleet.blackout()
        for site in back:
            site.start()
        if not sites[0].serves(20):
            need(all(site.status() for site in back), "a node did not start")
            down.append(f"{name}, {len(back)} of 4 running")
            print(f"{name}:", sites[0].call("GET", "/readyz")[1].decode())
        fleet.blackout()
    return (
        down,
        f"the fleet was still down 20 s after the blackout in {len(down)} of 2 cases: {down}",
    )


main(case)
