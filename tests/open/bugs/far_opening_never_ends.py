"""An opening with `keep` ends if it is repeated, on links where an update takes well under its timeout.

Steps: four voters and a follower are 420 ms apart, and one voter writes. The follower scans and opens with `keep`
and the default timeout, ten times.
Got: ten 504s. See journal/bugs/far-opening-never-ends.md.
Control: the opening has no `keep`, and so no sweep.
"""

import time
from pathlib import Path

from harness.fleet import Site, need_running, on_lines, start
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, background

ROUND_TRIP_MS, TRIES = 420, 10


def case() -> Verdict:
    lines = [Line(it) for it in range(5)]
    Path("followers.csv").write_text(f"host\n{lines[4].address}\n")
    voters = on_lines(lines[:4], "--follower-hosts=followers.csv")
    follower = Site(4, lines[4].host)
    delay(lines, ROUND_TRIP_MS // 2)
    start([*voters, follower])
    follower.save(b"takes the slot")

    def write() -> None:
        while True:
            voters[0].update(b"value")

    background(write)
    began = time.monotonic()
    follower.save(b"plain")
    plain = f"a plain update took {time.monotonic() - began:.1f} s"
    follower.kill()
    start([follower])
    statuses = []
    while len(statuses) < TRIES and 200 not in statuses:
        seq = follower.view("slots=4")["slots"][0]["seq"]
        query = f"stamp={seq}.0" + ("" if CONTROL else "&keep=true")
        statuses.append(follower.call("PUT", f"/v1/slot?{query}", b"plain")[0])
    need_running([*voters, follower])
    return 200 not in statuses, f"{plain}, and the openings got {statuses}"
