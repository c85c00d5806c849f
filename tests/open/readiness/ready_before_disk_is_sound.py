#!/usr/bin/env python3
"""A node with an empty disk says that it is ready while its disk is still empty.

What a user sees: a site whose disk was replaced is ready, so it no longer counts among the f. In a
blackout one other site of the four loses its disk, and the fleet stays down for good.

Trigger: the roster changes while the node catches up, and the blackout comes before the node's
next checkpoint is synced. A slow disk, here 2 s for a rename, widens that gap. CONTROL=1 leaves
the change out.

Cause: `Recovery::begin_in_service` sets the standing to `Voting`, but `Kernel::succeed` does not
note its checkpoint in `Recovery::before`, as `become_` does. So `saved_standing` takes write 0,
which counts as synced, and reports `Voting` at once.
"""

import time

from lib import CONTROL, Fleet, call, main, scan, until


def case(fleet: Fleet) -> tuple[bool, str]:
    fleet.create(4)
    fleet.up(0, 1, 2, 3)
    fleet.write(0, b"saved")
    fleet.kill(3)
    fleet.lose_data(3)
    strace = ["strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", "/dev/null"]
    slow = ["-e", "trace=renameat2", "-e", "inject=renameat2:delay_enter=2000000"]
    fleet.start(3, under=[*strace, *slow])
    fleet.listens(3)
    time.sleep(0.7)
    if not CONTROL:
        fleet.must("roster", "move", 0, "--region", "north")
        fleet.submit()
    fleet.ready(3)
    fleet.kill()
    fleet.lose_data(2)
    fleet.start(0, 1, 2, 3)
    if until(lambda: scan(0), 15):
        return False, "the fleet came back"
    error = call(3, "GET", "/readyz")[1].get("error")
    return True, f"no scan in 15 s, and node 3, which had been ready, says {error}"


main(case)
