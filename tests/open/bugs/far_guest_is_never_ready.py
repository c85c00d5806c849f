"""A guest that hears a quorum and finishes its calls says that it is ready.

Steps: four voters, a follower and a light site are 500 ms apart, and idle. Each guest is asked for `/readyz` every
10 s, as by a probe, and then serves a scan.
Control: they are 100 ms apart.
"""

import time
from pathlib import Path

from harness.fleet import Site, on_lines, start
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, each, need

ROUND_TRIP_MS = 100 if CONTROL else 500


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
        for _ in range(4):
            time.sleep(10)
            answers.append(guest.call("GET", "/readyz"))
        need(guest.scan(), "the guest serves")
        return answers

    answers = [it for of_guest in each(probe, sites[4:]) for it in of_guest]
    statuses = [status for status, _ in answers]
    return set(statuses) != {200}, f"the probes got {statuses}: {max(answers)[1]!r}"
