"""A copy that has never written does not stop its original, which is older and has written since the copy was made.

Steps: a voter writes, and its folder is copied. It writes again, the roster changes, and it is restarted. Before its
next write, the copy is started by mistake. No client calls the copy.
Got: the original exits with 4, and the copy goes on.
Control: the roster stays as it is.
"""

import shutil

from harness.fleet import Site, on_lines, sign, start, submit
from harness.network import Line
from harness.steps import CONTROL, Verdict, need, within


def case() -> Verdict:
    *lines, spare = (Line(it) for it in range(5))
    sites = start(on_lines(lines))
    original, copy = sites[3], Site(4, spare.host)
    original.save(b"first")
    original.kill()
    shutil.copytree(original.dir, copy.dir)
    start([original])[0].save(b"second")
    if not CONTROL:
        sign("label", 0, "feeder=9")
        submit(sites[0])
    original.view()
    original.kill()
    start([original])
    copy.start()
    need(within(30, lambda: not (copy.runs() and original.runs())), "one stops")
    within(3, lambda: False)
    exits = [it.process.poll() for it in (original, copy)]
    return not original.runs(), f"the original's and the copy's exits: {exits}"
