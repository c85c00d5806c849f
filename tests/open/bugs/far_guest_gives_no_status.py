"""A guest that hears a quorum and finishes its calls says that it is ready, and gives its status.

Steps: four voters, a follower and a light site are 1.1 s apart, and idle. Each guest serves a scan, and is then asked
for `/readyz` and `/v1/status` in turn, every 6 s.
Control: they are 100 ms apart.
"""

import time
from pathlib import Path

from harness.fleet import Site, on_lines, start
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, each, need

ROUND_TRIP_MS = 100 if CONTROL else 1100


def case() -> Verdict:
    lines = [Line(it) for it in range(6)]
    Path("followers.csv").write_text(f"host\n{lines[4].address}\n")
    on_lines(lines[:4], "--follower-hosts=followers.csv", light=lines[5:])
    sites = [Site(at, it.host) for at, it in enumerate(lines)]
    delay(lines, ROUND_TRIP_MS // 2)
    start(sites[:4])

    def probe(guest: Site) -> list[tuple[int, bytes]]:
        guest.start()
        guest.view()
        answers = []
        for path in ["/readyz", "/v1/status"] * 2:
            time.sleep(6)
            answers.append(guest.call("GET", path))
        need(guest.scan(), "the guest serves a scan in the default time")
        return answers

    answers = [it for of_guest in each(probe, sites[4:]) for it in of_guest]
    statuses = [status for status, _ in answers]
    return set(statuses) != {
        200
    }, f"the calls got {statuses}: {max(answers)[1][:130]!r}"
