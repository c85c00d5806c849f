#!/usr/bin/env python3
"""The fleet keeps running while a site is added, which may start after `submit`.

Steps: a fleet of one serves, and a second site is added. Two cases:
1. The new site is not running yet.
2. It runs, but both sites can only dial out, so they never meet.
Expected: a refusal, or the first site goes on serving. Got: the change is taken, nothing serves, and `withdraw` fails.
Control: the new site is public and runs before `submit`, which must then succeed.
"""

from lib import *


def case():
    stalled = []
    for name in "not running", "hidden":
        fleet = Fleet(1, apart=True)
        first = fleet.sites[0]
        if name == "hidden":
            first.hide()
        fleet.start()
        [second] = fleet.add(1)
        if name == "hidden" and not CONTROL:
            second.hide()
        if name == "hidden" or CONTROL:
            second.start()
            time.sleep(2)
        if CONTROL:
            fleet.submit(first)
        else:
            print(f"{name}, submit:", said(fleet.roster("submit", at=first)))
        if not first.serves(15):
            stalled.append(name)
            print(f"{name}, withdraw:", said(fleet.roster("withdraw", at=first)))
        fleet.blackout()
    return (
        stalled,
        f"the first site served before the change and not in the 15 s after it in {len(stalled)} of 2 cases: {stalled}",
    )


main(case)
