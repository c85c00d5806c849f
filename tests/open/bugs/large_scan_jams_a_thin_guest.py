"""A light site's updates succeed from 10 s after it has given up a large scan.

Steps: four voters write 64 KiB each. A light site on 64 kbit/s scans them, and gives up after 5 s.
Got: its updates time out for over a minute, since it has asked one voter after another for those values.
Control: it scans only its own slot.
"""

import os
import time

from harness.fleet import need_running, on_lines, start
from harness.network import Line
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    line = Line(4)
    *voters, light = sites = start(
        on_lines([Line(it) for it in range(4)], light=[line])
    )
    for site in voters:
        site.save(os.urandom(64 << 10))
    light.save(b"first")
    line.limit(64)
    light.scan("slots=4" if CONTROL else "")
    time.sleep(10)
    are_saved = all(light.update(b"later") for _ in range(10))
    need_running(sites)
    return not are_saved, f"ten updates were acknowledged: {are_saved}"
