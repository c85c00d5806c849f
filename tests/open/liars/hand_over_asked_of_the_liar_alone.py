#!/usr/bin/env python3
"""One liar stops the fleet for good during a change of the roster, if other members are hidden.

Four members: the liar and node 1 are public, and nodes 2 and 3 can only dial out. Node 1 is cut off
while an update is saved and the roster changes. The liar (`tout`) votes for the hand-over, and for
nothing after it, so the new roster needs node 1. It offers node 1 the hand-over and never supplies
the values. It is then killed, and all links heal.

Expected: each correct node saves an update. Got: none does, and node 1 stays under the old roster.

Cause: `Site::ask_for_chunk` (crates/core/src/handover/fetch.rs) always picks the offer whose peer
has the fewest demerits, and an offer that times out is kept. A hidden peer has 15 (`HIDDEN_DEMERITS`),
while strikes and a dead link add up to 14. So node 1 never asks nodes 2 and 3.

CONTROL=1: the liar is killed before it can make its offer.
"""

import time

from lib import ALL, API, CONTROL, LIAR, between, main, need, wait

LATE, HIDDEN = 1, [2, 3]


def case(fleet):
    fleet.hide(HIDDEN)
    fleet.begin()
    is_known = wait(lambda: fleet.status(LATE).get("hidden") == HIDDEN, 20)
    need(is_known, "the hidden members were not found to be so")
    fleet.signal(8)
    fleet.cut(*between([LATE], ALL))
    for node in HIDDEN * 3:
        need(wait(lambda it=node: fleet.put(it), 10), "three members do not serve")
    fleet.run("roster", "operator", "--new-key", "new.key")
    submit = ["roster", "submit", "--node", f"http://127.0.0.1:{API + HIDDEN[0]}"]
    fleet.run(*submit, "--timeout-ms", 3000, check=False)
    need(all(fleet.status(it)["roster"] == 1 for it in HIDDEN), "no hand-over was made")
    if not CONTROL:
        fleet.cut(*between([LIAR, LATE], HIDDEN))
        need(wait(lambda: fleet.said("tout: offered to [1]"), 10), "no offer was made")
        time.sleep(0.2)
    fleet.stop(LIAR)
    fleet.cut()
    took = fleet.time_updates(40)
    late = fleet.status(LATE)
    print(late["summary"])
    return None in took, (
        f"with the liar dead and all links healed, updates at the correct nodes took {took} s "
        f"(None: over 40); node {LATE} is under roster {late['roster']}"
    )


main(case, "tout")
