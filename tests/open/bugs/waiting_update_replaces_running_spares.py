"""An update does not undo one that was begun later, even at a light spare that was running already.

Steps: a spare has the slot. The original starts, scans, is cut off, and gets an update with a long timeout.
The spare then saves a value, whose seq is below the original's floor. See journal/bugs/late-update-undoes-standbys.md.
Control: the spare saves no more, and the update must be saved.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness.fleet import Site, on_lines, start, value
from harness.network import Line
from harness.standbys import put
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    *lines, far = (Line(it) for it in range(3))
    voter, original = on_lines(lines[:1], light=lines[1:])
    spare = Site(2, far.host)
    shutil.copytree(original.dir, spare.dir)
    start([voter, spare])
    # After two entries it signs on its last view, with no poll.
    spare.save(b"first")
    spare.save(b"second")
    start([original])
    original.host.drop("ip daddr != 127.0.0.1")
    with ThreadPoolExecutor() as threads:
        early = threads.submit(put, original, "early")
        time.sleep(1)
        if not CONTROL:
            spare.save(b"later")
        spare.kill()
        original.host.drop()
    shown = value(voter.view(), 1)
    is_wrong = shown != (b"early" if CONTROL else b"later")
    return is_wrong, f"the update got {early.result()}, and the slot has {shown!r}"
