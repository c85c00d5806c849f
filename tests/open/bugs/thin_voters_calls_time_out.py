"""A voter serves within the default timeout from 5 s after its link has become thin.

Steps: 16 voters write 300 bytes and scan, with pauses of 0.6 s. Five of their links shrink to 200 kbit/s.
Got: calls there time out for 20 s or so.
Control: no link shrinks.
"""

from harness.fleet import need_running, on_lines, start
from harness.load import Load
from harness.network import Line
from harness.steps import CONTROL, MissedRace, Verdict


def case() -> Verdict:
    lines = [Line(it) for it in range(16)]
    sites = start(on_lines(lines))
    load = Load(sites, value_bytes=300, pause=0.6)
    if load.failures(sites, after=0, seconds=5):
        raise MissedRace("calls failed with no fault")
    for line in [] if CONTROL else lines[-5:]:
        line.limit(200)
    failed = load.failures(sites[-5:], after=5, seconds=25)
    need_running(sites)
    return bool(failed), f"{len(failed)} calls failed at the thin voters"
