"""Of two processes with one key, one goes on.

Steps: two voters of seven are cut off together. The standby of one saves a value, and is restarted. The cut heals before the standby's next write.
Got: the standby gives way to the older process, which stops at the standby's entry.
Control: the standby is not restarted.
"""

import shutil

from harness.fleet import Site, on_lines, start
from harness.network import MIDDLE, Line
from harness.steps import CONTROL, Verdict, reach, within

CUT = """table ip cut {
    chain through {
        type filter hook forward priority 0
        iifname { "line2", "line3" } oifname != { "line2", "line3" } drop
        oifname { "line2", "line3" } iifname != { "line2", "line3" } drop
    }
}"""


def case() -> Verdict:
    lines = [Line(it) for it in range(8)]
    original, standby = start(on_lines(lines[:7]))[3], Site(7, lines[7].host)
    original.save(b"before")
    shutil.copytree(original.dir, standby.dir, ignore=shutil.ignore_patterns("data"))
    MIDDLE.filter(CUT)
    start([standby])[0].save(b"later")
    if not CONTROL:
        standby.kill()
        start([standby])
    MIDDLE.filter("delete table ip cut")
    reach(lambda: not original.runs(), "the original stops")
    return bool(
        within(5, lambda: not standby.runs())
    ), f"the standby runs: {standby.runs()}"
