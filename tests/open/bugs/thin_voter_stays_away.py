"""A voter takes part in the rounds again soon after its link has recovered.

Steps: seven voters write 1 KB and scan, with pauses of 0.3 s. One link has 200 kbit/s for a minute, and is then free.
Got: each time that a probe brings it back, it leaves again on what trains had shown of the thin link.
Control: it is thin for only 5 s, which ends before any train.
"""

import re
import time
from datetime import datetime
from pathlib import Path

from harness.fleet import need_running, on_lines, start
from harness.load import Load
from harness.network import MIDDLE, Line
from harness.steps import CONTROL, Verdict, within


def moves(log: Path) -> list[tuple[float, bool]]:
    """When the voter left or came back, and whether it left."""
    return [
        (datetime.fromisoformat(it.split()[0]).timestamp(), "stops voting" in it)
        for it in log.read_text().splitlines()
        if re.search("stops voting|rounds again", it)
    ]


def is_back(log: Path) -> bool:
    return all(not left and time.time() > at + 4 for at, left in moves(log)[-1:])


def case() -> Verdict:
    lines = [Line(it) for it in range(7)]
    sites = start(on_lines(lines))
    line, log = lines[-1], Path(f"{sites[-1].dir.name}.log")
    Load(sites, value_bytes=1000, pause=0.3)
    time.sleep(6)
    line.limit(200)
    time.sleep(5 if CONTROL else 68)
    within(5, lambda: any(left for _, left in moves(log)[-1:]))
    line.free_uplink()
    MIDDLE.shell(f"tc qdisc del dev {line.device} root")
    freed = time.time()
    back = within(34, lambda: is_back(log))
    need_running(sites)
    course = [(round(at - freed, 1), left) for at, left in moves(log)]
    return not back, f"back within 30 s: {back}. Seconds, and whether it left: {course}"
