#!/usr/bin/env python3
"""A site whose port is opened after its start goes on taking itself for hidden.

Four sites: 0 is public, and 1 to 3 are each behind a router. After 42 s under load, site 1's router begins to forward the peer
port, as the warning in status advises. That makes f+1 public sites. 20 s later site 0 stops. CONTROL=1 forwards the port from the start.
Expected: status drops site 1 from `hidden`, and the three serve. Got: it is still listed, and the fleet stalls for half a minute or more.
"""

from lib import *


def case():
    hosts = [public(0), hidden(1), hidden(2), hidden(3)]
    init(hosts)
    if CONTROL:
        forward_port(1)
    start(0, 1, 2, 3)
    serve(0, 1, 2, 3)
    load(0, 1, 2, 3)
    time.sleep(35)
    if not CONTROL:
        forward_port(1)
    need(all(can_dial(i, hosts[1]) for i in (0, 2, 3)), "site 1 cannot be dialled")
    time.sleep(20)
    before = status(0)
    kill(0)
    failed, seen = watch((1, 2, 3), 12, grace=5)
    return (
        failed or 1 in before["hidden"],
        f"20 s after the port was opened, hidden was {before['hidden']} and the margin {before['margin']}; then, with site 0 down, {seen}",
    )


run(case)
