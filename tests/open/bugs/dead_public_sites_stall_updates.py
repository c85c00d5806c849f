"""A fleet behind NAT with f+1 public sites tolerates the death of f of them.

Steps: of 40 sites in three regions, on round trips of 40 ms, 14 are public. 13 of those are killed.
Got: on a busy machine, updates time out.
See journal/bugs/public-sites-die-together.md.
Control: 13 hidden sites are killed.
"""

import time

from harness.fleet import kill, need_running, on_lines, start
from harness.load import Load
from harness.network import Line, delay
from harness.steps import CONTROL, MissedRace, Verdict

SITES, FAULTS = 40, 13


def case() -> Verdict:
    lines = [Line(it, is_hidden=it > FAULTS) for it in range(SITES)]
    delay(lines, 20)
    sites = start(on_lines(lines, regions=3))
    time.sleep(6)  # They find out which are hidden.
    load = Load(sites)
    if load.failures(sites, after=0, seconds=6):
        raise MissedRace("calls failed with no fault")
    dead = sites[-FAULTS:] if CONTROL else sites[:FAULTS]
    left = [it for it in sites if it not in dead]
    died_at = time.monotonic()
    kill(dead)
    # A call that was under way then began at most one timeout earlier.
    failures = load.failures(left, after=-6, seconds=27)
    failed = [it for it in failures if it.ended > died_at]
    need_running(left)
    # A stall that lasts would be another bug, and must not pass for this one.
    for site in left:
        site.save(b"after")
    return bool(failed), f"{len(failed)} calls failed after the deaths"
