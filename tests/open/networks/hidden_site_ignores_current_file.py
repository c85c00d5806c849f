#!/usr/bin/env python3
"""A hidden site that missed the moves of the public sites never returns, even with the current roster.toml.

Seven sites: 0 to 2 are public, and 3 to 6 are hidden. While site 6 is off, the three public ones get new addresses, by `roster move`,
one at a time. Site 6 is given the current file, and starts on its own data. CONTROL=1 lets the old addresses go on working.
Expected: it catches up and serves. Got: it dials only the addresses of its disk's roster, for ever.
"""

import re
from pathlib import Path

from lib import *


def case():
    init([public(i) if i < 3 else hidden(i) for i in range(7)])
    start(*range(7))
    serve(*range(7))
    kill(6)
    for i in range(3):
        sh(
            f"sysctl -qw net.ipv4.conf.wan.promote_secondaries=1; ip addr add 10.88.{i}.3/24 dev wan",
            f"s{i}",
        )
        roster(f"move {i} --address 10.88.{i}.3:{PORT}")
        roster("submit")
        if not CONTROL:
            sh(f"ip addr del {outer(i)}/24 dev wan", f"s{i}")
        serve(*range(6), settle=1)
    # A file with its certificate works. One that 0.2.0 wrote has none.
    text, count = re.subn(
        r"(?m)^certificate = .*\n", "", Path("fleet/roster.toml").read_text()
    )
    need(count == 1, "the file has no certificate")
    Path("fleet/node-6/roster.toml").write_text(text)
    need(
        all(can_dial(6, f"10.88.{i}.3") for i in range(3)),
        "site 6 cannot dial the new addresses",
    )
    start(6)
    took = wait(lambda: is_ready(6), 30)
    failed, seen = watch((6,), 7, grace=4)
    need(call(0, "/v1/scan")[0] == 200, "the rest do not serve")
    ready = f"was ready after {took:.1f} s" if took else "was not ready after 30 s"
    return (
        not took or failed,
        f"site 6 {ready}, and is under roster {status(6)['roster']} of {status(0)['roster']}; {seen}",
    )


run(case)
