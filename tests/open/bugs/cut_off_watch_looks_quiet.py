"""A watch shows an acknowledged update, or says that it cannot, and goes on after the outage.

Steps: a watched node is cut off, and another site saves a value.
Got: the watch sends only heartbeats. See journal/bugs/cut-off-watch-looks-quiet.md.
Control: the node is not cut off.
"""

from pathlib import Path

from harness.fleet import PROGRAM, on_lines, start
from harness.network import Line
from harness.steps import CONTROL, Verdict, reach, spawn, within


def has_printed(text: str) -> bool:
    return text in Path("watch.log").read_text()


def case() -> Verdict:
    lines = [Line(it) for it in range(4)]
    *others, site = start(on_lines(lines))
    command = *site.host.enter, PROGRAM, "watch", "--node", site.url
    first = spawn("watch", *command)
    others[0].save(b"earlier")
    reach(lambda: has_printed("earlier"), "the watch runs")
    if not CONTROL:
        site.host.drop("ip daddr != 127.0.0.1")
        for other in others:
            other.host.drop(f"ip daddr {lines[3].address}")
    others[0].save(b"newest")
    spawn("watch", *command)
    warnings = "may be stale", "No view has come"
    is_told = within(
        15, lambda: all(map(has_printed, warnings)) or has_printed("newest")
    )
    for it in *others, site:
        it.host.drop()
    goes_on = within(60, lambda: Path("watch.log").read_text().count("newest") > 1)
    goes_on = goes_on and first.poll() is None
    return not (is_told and goes_on), f"told: {bool(is_told)}, went on: {bool(goes_on)}"
