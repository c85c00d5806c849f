"""A site behind a tunnel that silently loses packets of 1,280 bytes serves as soon as it is ready.

Steps: the last of four sites is behind NAT and such a tunnel. It starts, and scans for another site's large value.
Got: the scan timed out, after every start.
See journal/bugs/narrow-tunnel.md.
Control: no packet is lost.
"""

import os

from harness.fleet import need_running, on_lines, start
from harness.network import MIDDLE, Line
from harness.steps import CONTROL, Verdict

STARTS = 3


def case() -> Verdict:
    lines = [Line(it, is_hidden=it == 3) for it in range(4)]
    if not CONTROL:
        rules = "".join(
            f"{way} {lines[3].device} meta length gt 1240 drop; "
            for way in ("iifname", "oifname")
        )
        chain = f"chain passed {{ type filter hook forward priority 0; {rules}}}"
        MIDDLE.filter(f"table ip tunnel {{ {chain}; }}")
    writer, *_, narrow = sites = start(on_lines(lines))
    # A busy machine may spoil one start, and the bug spoils all.
    for number in range(STARTS):
        writer.save(os.urandom(6000))
        if narrow.scan():
            return False, f"the scan was answered after start {number + 1}"
        need_running(sites)
        narrow.kill()
        # Or the site would meet the tunnel while it catches up.
        writer.save(b"small")
        start([narrow])
    return True, f"the scan timed out after each of {STARTS} starts"
