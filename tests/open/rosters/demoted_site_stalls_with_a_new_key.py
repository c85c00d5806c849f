#!/usr/bin/env python3
"""A light site serves with a new key, also if its slot was once a voter's.

Steps: one of five voters is demoted, and then re-keyed. Its new key starts as a light site.
Expected: it saves an update and scans. Got: it never hears from a quorum.
"""

from lib import *


def case() -> tuple[bool, str]:
    fleet = Fleet(5).start()
    *voters, old = fleet.sites
    fleet.do("demote", old.slot)
    fleet.submit(voters[0])
    old.kill()
    old.give(fleet.file)
    fleet.start([old])
    new = fleet.new_site(old.slot)
    fleet.do("rekey", old.slot, "--key", new.dir + "/public.key")
    fleet.submit(voters[0])
    old.kill()
    new.give(fleet.file)
    new.start()
    return not new.serves(10), new.status().get("summary", "no status")


main(case)
