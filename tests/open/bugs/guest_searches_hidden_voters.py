"""A guest whose gateway dies moves to another within a call's timeout.

Steps: 12 observers can dial three of 64 voters. Each of the three is killed in turn, and started again.
Got: some scans take over 5 s, since the guests try the hidden voters too.
Control: they can dial every voter.
"""

import time

from harness.fleet import Site, on_loopback, start, start_guests
from harness.steps import CONTROL, MissedRace, Verdict, each

VOTERS = 64


def time_scan(site: Site) -> float:
    began = time.monotonic()
    site.view("slots=0&timeout_ms=60000")
    return time.monotonic() - began


def case() -> Verdict:
    sites = on_loopback(VOTERS, observers=12)
    voters, guests = start(sites[:VOTERS]), sites[VOTERS:]
    start_guests(guests, hidden=[] if CONTROL else voters[3:])
    for voter in voters[:3]:
        time.sleep(10)
        before = max(each(time_scan, guests))
        voter.kill()
        at_voter, *at_guests = each(time_scan, [voters[-1], *guests])
        if max(before, at_voter) > 5:
            raise MissedRace("scans are slow where no gateway has died")
        if max(at_guests) > 5:
            return True, f"a guest's scan took {max(at_guests):.1f} s"
        start([voter])
    return False, "no scan took over 5 s"
