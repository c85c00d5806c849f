#!/usr/bin/env python3
"""Sites that share a private network take themselves for public, and the fleet stalls for good.

Seven sites: 0 to 2 are public, 3 to 5 share one network behind a NAT and have their private addresses in the roster, and 6 is
behind another NAT. All start, but for the public sites 1 and 2, which is f. CONTROL=1 gives 3 to 5 a NAT each.
Expected: the five serve. Got: no operation ever finishes, and status at site 0 names only site 6 as hidden.
"""

from lib import *


def case():
    hosts = [public(i) for i in range(3)]
    for i in 3, 4, 5:
        line = i if CONTROL else 3
        hidden(i, line)
        hosts.append(inner(line, i))
    init(hosts + [hidden(6)])
    up = 0, 3, 4, 5, 6
    start(*up)
    failed, seen = watch(up, 15, grace=25)
    need(all(can_dial(i, hosts[0]) for i in up), "a site cannot dial the public one")
    return (
        failed,
        f"25 s after the start, with 5 of 7 up and one of them public, {seen}; {views(0, 6)}",
    )


run(case)
