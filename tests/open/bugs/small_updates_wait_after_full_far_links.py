"""Small updates finish on far links from 5 s after those have stopped being full.

Steps: 13 sites on round trips of 300 ms write 64 KiB over uplinks of 1 Mbit/s.
Then the limit is lifted, and the values shrink to 100 bytes.
Got: updates time out, mostly while TCP still sends the old values at the rate that it has learnt.
Control: the links are never limited.
"""

import time

from harness.fleet import need_running, on_lines, start
from harness.load import Load
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    lines = [Line(it) for it in range(13)]
    limited = [] if CONTROL else lines
    delay(lines, 150)
    sites = start(on_lines(lines))
    load = Load(sites, value_bytes=100, pause=0.2, kinds=["updates"])
    for _ in range(3):
        load.value_bytes = 64 << 10
        time.sleep(1)
        for line in limited:
            line.limit_uplink(1000, queue_ms=300)
        time.sleep(19)
        for line in limited:
            line.free_uplink()
        load.value_bytes = 100
        if failed := load.failures(sites, after=5, seconds=12):
            break
    need_running(sites)
    # A stall that lasts would be another bug, and must not pass for this one.
    for site in sites:
        site.save(b"after")
    return bool(failed), f"{len(failed)} small updates failed"
