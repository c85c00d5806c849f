#!/usr/bin/env python3
"""A site that was off, and knows no member's key, never catches up on a link on which it could serve.

Trigger: the three others are re-keyed, and it misses 360 KB of changes. It receives at 0.5 Mbit/s, so those take 6 s.
Cause: every visit carries the same part of up to 128 KiB (crates/node/src/transport/history.rs), and many run at once.
They share the link, so each is cut off before its part is whole, and the next begins it again.
CONTROL=1 gives the site the current roster.toml, on the same link.
"""

from lib import CONTROL, Fleet, main, must, need


def case():
    fleet = Fleet(4, apart=True).start()
    *members, late = fleet.sites
    late.kill()
    late.back_up()
    fleet.start([late])
    for slot, old in enumerate(members):
        new = fleet.new_site(slot)
        new.ns, new.enter = old.ns, old.enter
        fleet.do("rekey", slot, "--key", new.dir + "/public.key")
        fleet.submit(late)
        old.kill()
        new.give(fleet.file)
        fleet.start([new])
        members[slot] = new
    late.kill()
    late.restore()
    for count in range(6):
        fleet.do("move", 1, "--region", f"{count}" + "x" * 60_000)
    fleet.do("move", 1, "--region", "default")
    fleet.submit(members[0])
    need(members[0].serves(), "the fleet does not serve")
    shape = "root", "tbf", "rate", "500kbit", "burst", "8k", "latency", "200ms"
    must("tc", "qdisc", "add", "dev", late.ns, *shape)
    if CONTROL:
        late.give(fleet.file)
    late.start()
    serves = late.serves(60)
    roster = need(late.status(), "the site did not start")["roster"]
    print(must("tc", "-s", "qdisc", "show", "dev", late.ns).stdout)
    return not serves, f"it serves within 60 s: {serves}; it is at roster {roster}"


main(case)
