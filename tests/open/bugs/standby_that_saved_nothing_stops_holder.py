"""A standby that has saved nothing does not stop the process that holds the slot.

Steps: while a voter is cut off, its standby starts, loses its own line, and gets an update that times out.
The standby is stopped, and the voter returns and saves a value. The standby then starts again, and gets no call.
Got: the voter stops. See journal/bugs/unlanded-take-stops-holder.md.
Control: the standby gets no update.
"""

import shutil

from harness.fleet import Site, on_lines, start
from harness.network import Line
from harness.steps import CONTROL, Verdict, need, reach


def case() -> Verdict:
    *lines, spare = (Line(it) for it in range(5))
    holder, standby = start(on_lines(lines))[3], Site(4, spare.host)
    holder.save(b"before")
    shutil.copytree(holder.dir, standby.dir, ignore=shutil.ignore_patterns("data"))
    holder.host.drop("ip daddr != 127.0.0.1")
    start([standby])[0].view()
    standby.host.drop("ip daddr != 127.0.0.1")
    if not CONTROL:
        need(not standby.update(b"never"), "the standby's update times out")
    standby.kill()
    holder.host.drop()
    holder.save(b"after")
    standby.host.drop()
    standby.start()
    reach(lambda: not (holder.runs() and standby.runs()), "one of them stops")
    return not holder.runs(), f"the holder runs: {holder.runs()}"
