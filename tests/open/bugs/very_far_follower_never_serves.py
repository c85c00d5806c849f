"""A follower whose round trips take 2.7 s scans and saves, given time.

Steps: it is that far from four voters. It starts, and scans for 75 s with a timeout of 40.
See journal/bugs/far-follower-never-serves.md.
Control: the round trips take 1.5 s.
"""

from pathlib import Path

from harness.fleet import Site, need_running, on_lines, start
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, within


def case() -> Verdict:
    lines = [Line(it) for it in range(5)]
    delay(lines[4:], 1500 if CONTROL else 2700)
    Path("followers.csv").write_text(f"host\n{lines[4].address}")
    on_lines(lines[:4], "--follower-hosts=followers.csv")
    *voters, follower = (Site(at, it.host) for at, it in enumerate(lines))
    start(voters)[0].save(b"near")
    follower.start()
    scans = within(75, lambda: follower.scan("slots=0&timeout_ms=40000"))
    saves = follower.ask("PUT", "/v1/slot?timeout_ms=60000", b"far")
    need_running([*voters, follower])
    return not (scans and saves), f"it scans: {bool(scans)}, and saves: {bool(saves)}"
