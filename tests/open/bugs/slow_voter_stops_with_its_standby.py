"""Of two processes with one key, one goes on.

Steps: a voter is cut off. Its standby saves a large value, and is restarted. The voter returns on a thin line.
The standby must not give way before the voter has seen that value, at which the voter stops too. See journal/bugs/wrong-twin-stops.md.
Control: the line is not thin.
"""

import os
import shutil

from harness.fleet import Site, on_lines, start
from harness.network import MIDDLE, Line, shaping
from harness.steps import CONTROL, MissedRace, Verdict, within

CUT = """table ip cut {
    chain through { type filter hook forward priority 0; iifname "line3" drop; oifname "line3" drop; }
}"""


def case() -> Verdict:
    lines = [Line(it) for it in range(5)]
    *others, original = start(on_lines(lines[:4]))
    standby = Site(4, lines[4].host)
    original.save(b"before")
    shutil.copytree(original.dir, standby.dir, ignore=shutil.ignore_patterns("data"))
    MIDDLE.filter(CUT)
    for site in [*start([standby]), *others]:
        site.save(os.urandom(65_536))
    standby.kill()
    start([standby])
    if not CONTROL:
        MIDDLE.shell(shaping(lines[3].device, 100, 400))
    MIDDLE.filter("delete table ip cut")
    has_stopped = within(30, lambda: not standby.runs())
    if not CONTROL:
        MIDDLE.shell(f"tc qdisc del dev {lines[3].device} root")
    if not within(30, lambda: not original.runs()):
        raise MissedRace("the voter has not fetched a view")
    return has_stopped, f"the standby stopped too: {has_stopped}"
