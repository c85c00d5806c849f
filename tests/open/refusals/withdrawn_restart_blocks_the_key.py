#!/usr/bin/env python3
"""After a restart that left out a refused change is withdrawn, the operator's key signs no change and no new restart.

Trigger: `add` is refused with 503 in an outage. A restart is signed, the sites come back, and `withdraw` succeeds.
Got: "this key has already signed another roster 2", though `withdraw` said that nothing could come into force. A second one clears it.
Cause: the restart (src/commands/roster/change.rs) and `withdraw` sign the same empty roster 1. So the withdrawn restart
still follows from the roster in force, and its note in `operator.signed` binds the key.
CONTROL=1 never submits the change.
"""

from lib import *


def case(fleet):
    fleet.create(4)
    fleet.up(*range(4))
    fleet.write(1, b"first")
    fleet.kill(2, 3)
    need(until(lambda: not is_ready(0), 15), "the quorum is not gone")
    fleet.sign_add()
    if not CONTROL:
        need("quorum" in fleet.run("roster", "submit").stderr, "it was not refused")
    fleet.sign_restart(fleet.salvage(1))
    fleet.up(2, 3)
    fleet.ready(*range(4))
    print(fleet.must("roster", "withdraw"))
    fleet.write(1, b"second")
    tries = [
        fleet.run("roster", "move", 3, "--region", "north", "--dry-run"),
        fleet.run("roster", "restart", *fleet.salvage(1), "--dry-run"),
    ]
    said = [(it.returncode, it.stderr[:70]) for it in tries]
    return any(it.returncode for it in tries), f"move and restart: {said}"


main(case)
