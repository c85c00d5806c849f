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
    # The survivor is then in every quorum, so it holds a shard of a long value, and no more.
    sites[3].kill()
    cause = os.urandom(10 if CONTROL else 10_000)
    sites[1].save(b"replaced")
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
    if value(view, 1) == cause or value(view, 2) != b"effect":
        return False, "the later update was not kept without the earlier"
    shown = view["slots"][1]["value"], view.get("lost")
    return shown != (None, [1]), f"the slot's value and the list of lost slots: {shown}"
