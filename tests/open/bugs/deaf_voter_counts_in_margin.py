"""The margin is how many more voters can fail, and a failure shows in it within 5 s.

Steps: one of four quiet voters can send, and receives nothing. Its program writes every 15 s.
Got: from 10 s later, the others still give a margin of 1 for much of the time.
Control: its link fails both ways.
"""

import time

from harness.fleet import on_lines, start
from harness.load import Load
from harness.network import MIDDLE, Line
from harness.steps import CONTROL, Verdict, need


def case() -> Verdict:
    lines = [Line(it) for it in range(4)]
    *others, deaf = sites = start(on_lines(lines))
    for site in sites:
        site.save(b"first")
    time.sleep(6)  # They find out that all are public.
    MIDDLE.shell(f"ip route add blackhole {lines[-1].address}")
    if CONTROL:
        deaf.host.drop("oifname wan")
    Load(sites, value_bytes=100, pause=15, kinds=["updates"])
    time.sleep(10)
    margins = []
    for _ in range(30):
        margins += [it.status()["margin"] for it in others]
        time.sleep(1)
    need(not deaf.scan(), "the voter is cut off")
    hopeful = margins.count(1)
    return hopeful > len(
        margins
    ) / 10, f"{hopeful} of {len(margins)} statuses gave a margin of 1"
