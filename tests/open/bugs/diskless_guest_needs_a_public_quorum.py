"""A light site is served as long as it can dial one correct voter.

Steps: two of four voters are behind NAT. A light site starts that can write to no disk.
Got: it answers no scan, since it cannot ask a quorum for marks. See journal/failing-closed.md.
Control: its folder takes files.
"""

from harness.fleet import need_running, on_lines, start
from harness.marks import boot_with_no_disk
from harness.network import Line
from harness.steps import CONTROL, SET_UP_SECONDS, Verdict, reach, within


def case() -> Verdict:
    lines = [Line(it, is_hidden=it >= 2) for it in range(4)]
    *voters, guest = on_lines(lines, light=[Line(4)])
    start(voters)[0].save(b"value")
    if CONTROL:
        guest.start()
    else:
        boot_with_no_disk(guest)
    reach(guest.status, "the guest answers")
    view = within(SET_UP_SECONDS if CONTROL else 20, guest.scan)
    need_running([*voters, guest])
    return not view, f"the guest's status: {guest.status().get('summary')}"
