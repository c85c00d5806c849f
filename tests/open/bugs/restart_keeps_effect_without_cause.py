"""No scan shows an update beside a value that had been replaced before that update began.

Steps: one of four sites replaces its value with 10,000 bytes, and then another saves a short one.
Three lose their disks, which is beyond f.
The fleet is restarted from the fourth, which has only one shard of the long value.
Got: the view has the later update and the replaced value. See journal/bugs/restart-hides-known-loss.md.
Control: both values are short.
"""

import os
import shutil
import time

from harness.fleet import FOLDER, kill, on_loopback, roster, sign, start, value
from harness.steps import (
    CONTROL,
    Verdict,
    reach,
)


def case() -> Verdict:
    survivor, *lost = sites = start(on_loopback(4))
    cause = os.urandom(10 if CONTROL else 10_000)
    # Once views have mostly large values, the next is coded however slow the disks are.
    for site in sites:
        site.save(os.urandom(len(cause)))
    # A start ends with a checkpoint, which has those whole.
    survivor.kill()
    start([survivor])
    # The survivor is then in every quorum, so it holds a shard of a long value, and no more.
    sites[3].kill()
    sites[1].save(cause)
    sites[2].save(b"effect")
    survivor.view()
    time.sleep(0.5)  # The last round reaches its disk.
    kill(sites)
    for site in lost:
        shutil.rmtree(site.dir / "data")
    survivor.start()
    salvage = reach(
        lambda: roster("salvage", at=survivor).stdout, "the survivor gives its state"
    )
    (FOLDER / "salvage.json").write_text(salvage)
    survivor.kill()
    sign("restart", "salvage.json")
    for site in sites:
        site.give_roster()
        sign("begin", "--dir", site.dir, "salvage.json")
    view = start(sites)[0].view()
    kept = value(view, 1) == cause, value(view, 2) == b"effect"
    if CONTROL:
        return kept != (True, True), f"both updates were kept: {kept}"
    assert kept == (False, True), f"the earlier and the later update were kept: {kept}"
    assert view["slots"][1]["seq"], "the replaced value was not kept"
    shown = view["slots"][1]["value"], view.get("lost")
    return shown != (None, [1]), f"the lost slots and the value: {shown[::-1]}"[:100]
