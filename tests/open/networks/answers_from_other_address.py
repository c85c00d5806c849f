#!/usr/bin/env python3
"""Public hosts with two addresses answer datagrams from the wrong one, and f failures then break scans at hidden sites.

Seven sites: 0 to 2 are public, and 3 to 6 are hidden. Each public host has two addresses, and the roster lists its second, as with a
floating address. Sites 0 and 1 stop, which is f. CONTROL=1 lists the first.
Expected: the five go on serving. Got: the NATs drop every answer by UDP, and scans at the hidden sites fail for about a minute.
"""

from lib import *


def case():
    hosts = [public(i) if i < 3 else hidden(i) for i in range(7)]
    for i in range(3):
        sh(f"ip addr add 10.88.{i}.3/24 dev wan", f"s{i}")
        hosts[i] = hosts[i] if CONTROL else f"10.88.{i}.3"
    init(hosts)
    start(*range(7))
    serve(*range(7), settle=10)
    silent = [
        line.split()[1]
        for line in call(3, "/metrics")[1].splitlines()
        if line.startswith("stillframe_members_without_datagrams")
    ]
    kill(0, 1)
    failed, seen = watch((2, 3, 4, 5, 6), 25, grace=8)
    return (
        failed,
        f"site 3 had {''.join(silent)} members without datagrams; from 8 s after two of three public sites stopped, {seen}",
    )


run(case)
