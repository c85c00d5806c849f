#!/usr/bin/env python3
"""A change that was never submitted keeps a healthy fleet down after a blackout, if it concerns the sites that hold it.

docs/roster.md says that nothing reaches the fleet until `submit`, and that a node takes no notice of `unsubmitted` changes.

Trigger: changes are signed, the file is copied to every site, nothing is submitted, and all sites restart with intact disks.
1. Three of seven are to be retired. Each exits with "has retired this node's key", which is untrue. A new key does the same.
2. The two public sites of four are to move to another port. Each listens there, while its peers dial the port that is in force.
Cause: `Folder::load` in crates/config/src/folder.rs takes the slot and the port from the file's last roster, whatever its fate.
Control: the changes are signed, but the file is not copied.
"""

from lib import CONTROL, Fleet, main, need


def retiring():
    fleet = Fleet(7).start()
    fleet.do("retire", 4, 5, 6)
    return fleet


def moving():
    fleet = Fleet(4, apart=True)
    for site in fleet.sites[2:]:
        site.hide()
    fleet.start()
    for site in fleet.sites[:2]:
        fleet.do("move", site.slot, "--address", f"{site.host}:23000")
    return fleet


def case():
    down = []
    for prepare in retiring, moving:
        fleet = prepare()
        for site in [] if CONTROL else fleet.sites:
            site.give(fleet.file)
        need(fleet.sites[0].serves(), "the fleet does not serve before the blackout")
        fleet.blackout()
        for site in fleet.sites:
            site.start()
        if not fleet.sites[0].serves(25):
            down.append(prepare.__name__)
            print(fleet.sites[-1].log().splitlines()[-1])
        fleet.blackout()
    return down, f"still down 25 s after the blackout: {down}"


main(case)
