#!/usr/bin/env python3
"""A node that was off catches up by itself once it meets any correct member.

Steps: seven sites, and site 6 is switched off. The other six are re-keyed, so that it knows none of them. Forty more changes bring the
history to 1.2 MB. (Every other one gives a site a region of 60 KB, in place of some 4,000 keys and addresses.) Site 6 starts.
Expected: it serves. Got: it stays at roster 0, though the members dial it.
Control: the regions have 6 KB.
"""

from lib import *


def case():
    fleet = Fleet(7).start()
    *members, late = fleet.sites
    late.kill()
    for slot, old in enumerate(members):
        new = members[slot] = fleet.new_site(slot)
        fleet.do(
            "rekey", slot, "--key", new.dir + "/public.key", "--address", new.address
        )
        fleet.submit(members[slot - 1])
        old.kill(), new.give(fleet.file), fleet.start([new])
    for count in range(20):
        fleet.do(
            "move", 1, "--region", f"{count}" + "x" * (6_000 if CONTROL else 60_000)
        )
        fleet.do("move", 1, "--region", "default")
        fleet.submit(members[0])
    need(members[0].serves(), "the fleet does not serve")
    late.start()
    serves = late.serves(25)
    print("site 6:", late.log().splitlines()[-1][:300])
    return not serves, (
        f"after changes of {os.path.getsize(fleet.file) / 1e6:.1f} MB, site 6 serves within 25 s: {serves}; "
        f"it is at roster {need(late.status(), 'site 6 did not start')['roster']} and the fleet at {members[0].status()['roster']}"
    )


main(case)
