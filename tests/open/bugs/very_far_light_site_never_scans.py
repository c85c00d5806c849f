"""A light site whose round trips take 3.5 s answers scans, given time.

Steps: it is that far from four voters. It starts, and scans for 80 s with a timeout of 40.
Got: no scan was answered. See journal/bugs/guest-takes-mark-back.md.
Control: the round trips take 2 s.
"""

from pathlib import Path

from harness.fleet import Site, need_running, on_lines, start
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, within


def case() -> Verdict:
    lines = [Line(it) for it in range(5)]
    delay(lines[4:], 2000 if CONTROL else 3500)
    Path("guests.csv").write_text(f"host\n{lines[4].address}")
    on_lines(lines[:4], "--light-hosts=guests.csv")
    *voters, guest = (Site(at, it.host) for at, it in enumerate(lines))
    start(voters)[0].save(b"near")
    guest.start()
    scans = within(75, lambda: guest.scan("slots=0&timeout_ms=40000"))
    saves = guest.ask("PUT", "/v1/slot?timeout_ms=45000", b"far")
    need_running([*voters, guest])
    return not scans, f"it scans: {bool(scans)}, and saves: {bool(saves)}"
