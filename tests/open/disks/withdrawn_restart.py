#!/usr/bin/env python3
"""A restart that is called off is harmless, and `withdraw` takes it back.

The operator signs a restart, and site 3 runs `begin`. The other three turn out to be serving, so the operator runs
`roster withdraw`, and gives site 3 the roster that is in force, as "Delete any later copies" asks. Site 3 starts.
Expected: it catches up and answers, and its `roster.toml` stays. It is as good if it exits, leaves the file alone,
and comes back once `data/` is moved away.
Got: it writes the withdrawn restart over `roster.toml`, and never answers. CONTROL=1 leaves out `begin`.
"""

import time

from lib import *

NODES = range(4)


def case(fleet):
    fleet.create(4)
    fleet.up(*NODES)
    for node in NODES:
        fleet.write(node, b"site %d" % node)
    named = fleet.sign_restart(need(fleet.salvage(3), "no salvage"))
    fleet.kill(3)
    if not CONTROL:
        fleet.begin(named, 3)
    seq = fleet.write(0, b"still serving")
    print(fleet.must("roster", "withdraw", "--node", f"http://127.0.0.1:{API}"))
    fleet.give_roster(3)
    fleet.start(3)
    began = time.monotonic()
    until(lambda: scan(3) or fleet.running[3].poll() is not None, 25)
    if fleet.running[3].poll() is not None:
        fleet.data(3).rename(fleet.root / "set-aside")
        fleet.start(3)
        until(lambda: scan(3), 25)
    view, took = scan(3), time.monotonic() - began
    is_back = bool(view) and seqs(view)[0] >= seq
    shown = fleet.must("roster", "show", "--roster", fleet.folder(3) / "roster.toml")
    is_kept = shown == fleet.must("roster", "show")
    return not (is_back and is_kept), (
        f"after {took:.0f} s site 3 {'answers' if is_back else 'answers no scan'}; the fleet is under roster "
        f"{call(0, 'GET', '/v1/status')[1].get('roster')}, and site 3's roster.toml ends at roster {shown.split()[1]}"
    )


main(case)
