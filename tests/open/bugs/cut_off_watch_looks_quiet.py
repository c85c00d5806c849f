"""A watch shows an acknowledged update, or ends.

Steps: a watched node is cut off, and another site saves a value.
Got: the watch sends only heartbeats. See journal/bugs/cut-off-watch-looks-quiet.md.
Control: the node is not cut off.
"""

from pathlib import Path

from harness.fleet import PROGRAM, on_lines, start
from harness.network import Line
from harness.steps import CONTROL, Verdict, reach, spawn, within


def case() -> Verdict:
    lines = [Line(it) for it in range(4)]
    *others, site = start(on_lines(lines))
    command = *site.host.enter, PROGRAM, "watch", "--node", site.url
    watch = spawn("watch", *command)
    others[0].save(b"earlier")
    reach(lambda: "earlier" in Path("watch.log").read_text(), "the watch runs")
    if not CONTROL:
        site.host.drop("ip daddr != 127.0.0.1")
        for other in others:
            other.host.drop(f"ip daddr {lines[3].address}")
    others[0].save(b"newest")
    is_told = within(
        15,
        lambda: watch.poll() is not None or "newest" in Path("watch.log").read_text(),
    )
    return not is_told, f"the watch showed the value or ended: {bool(is_told)}"
