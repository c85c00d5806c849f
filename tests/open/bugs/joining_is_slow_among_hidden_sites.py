"""A site that waits to join starts within about 20 s of being added, also if most voters are behind NAT.

Steps: seven of ten voters are hidden. Ten sites run `join`, and are then admitted as light sites.
The bug: some take longer, as they would if they waited for each hidden voter in turn.
Control: every voter is public.
"""

import os
import shutil

from harness.fleet import join, need_running, on_lines, sign, start, submit
from harness.network import Line
from harness.steps import CONTROL, Verdict, within


def case() -> Verdict:
    voters = start(
        on_lines([Line(it, is_hidden=it >= 3 and not CONTROL) for it in range(10)])
    )
    joiners = [join(it, Line(it).host) for it in range(10, 20)]
    os.mkdir("keys")
    for site in joiners:
        shutil.copy(site.dir / "public.key", f"keys/{site.number}.key")
    sign("admit", "--light", "../keys")
    submit(voters[0])
    have_started = within(
        25, lambda: all(it.call("GET", "/healthz")[0] == 200 for it in joiners)
    )
    need_running(joiners)
    return not have_started, f"all ten started within 25 s: {have_started}"
