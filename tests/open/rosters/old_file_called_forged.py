#!/usr/bin/env python3
"""An old file gets 409 `is old or was never in force`. 403 is for a file that was edited, or is another cluster's.

Steps: roster 1 is put in force, and the file is copied. Roster 2 replaces the operator's key. The copy is submitted.
Expected: 409, or success since its change is in force. Got: 403, "roster 1 is not signed by this cluster's operator key".
Control: roster 2 moves a site instead.
"""

from lib import *


def case():
    fleet = Fleet(4).start()
    node = fleet.sites[0]
    fleet.do("move", 1, "--region", "west")
    fleet.submit(node)
    old = fleet.copy_of_file("old.toml")
    fleet.do(
        *(
            ["move", 2, "--region", "east"]
            if CONTROL
            else ["operator", "--new-key", "new.key"]
        )
    )
    fleet.submit(node)
    done = fleet.roster("submit", "--roster", old, at=node)
    is_called_forged = "not signed" in done.stderr
    need(is_called_forged or done.returncode == 0 or "old" in done.stderr, said(done))
    return (
        is_called_forged,
        f"submit of the genuine roster 1 under roster 2: {said(done)}",
    )


main(case)
