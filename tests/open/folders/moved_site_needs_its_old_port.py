#!/usr/bin/env python3
"""A site that has moved exits with "cannot listen for peers" on its old port, though the move is in force.

Trigger: it is stopped and given the file before `submit`, and its old port is in use where it now starts,
as when it joins another site's host. Release 0.2.0 started at the new port.
Cause: `Folder::load` (crates/config/src/folder.rs) takes the port from the roster without the unsubmitted
changes, and `serve` (crates/node/src/daemon.rs) needs that port. Only the later one is optional.
CONTROL=1 copies the file after `submit`.
"""

import socket

from lib import *


def case(fleet):
    fleet.create(4)
    fleet.up(*range(4))
    fleet.write(3, b"first")
    fleet.kill(3)
    fleet.must("roster", "move", 3, "--address", f"127.0.0.1:{PEER + 100}")
    fleet.give_roster(3)
    fleet.submit()
    if CONTROL:
        fleet.give_roster(3)
    with socket.create_server(("127.0.0.1", PEER + 3)):
        fleet.start(3)
        if not fleet.listens(3):
            return True, "the moved site exits"
        serves = until(lambda: update(3, b"second"), 20)
    return not serves, f"the moved site serves: {bool(serves)}"


main(case)
