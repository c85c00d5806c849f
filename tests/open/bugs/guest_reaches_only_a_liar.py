"""A guest never takes a mark back, even if it can write to no disk.

Steps: such a guest learns of a liar, and reboots. It then reaches only a voter that lies.
Got: the slot was shown marked, and after 10 s unmarked. See journal/bugs/guest-takes-mark-back.md.
Control: it reaches the correct voters too.
"""

from harness.fleet import API_PORT, on_lines, start
from harness.marks import (
    boot_with_no_disk,
    convict,
    mark_once_it_knows,
    shows_mark,
    turn_forgetful,
)
from harness.network import Line
from harness.steps import CONTROL, Verdict, reach, within


def case() -> Verdict:
    lines = [Line(it) for it in range(6)]
    *voters, light, guest = on_lines(lines[:4], light=lines[4:])
    start(voters)
    # A liar listens on the port that its folder names.
    light.api_port = API_PORT
    convict(light, voters)
    boot_with_no_disk(guest)
    before = mark_once_it_knows(guest)
    guest.kill()
    liar = voters.pop(1)
    liar.api_port = API_PORT
    turn_forgetful(liar)
    reach(liar.is_ready, "the liar is ready")
    if not CONTROL:
        guest.host.drop(*(f"ip daddr {lines[it.number].address}" for it in voters))
    boot_with_no_disk(guest)
    assert within(30, guest.scan), "a guest with no disk serves through any gateway"
    after = shows_mark(guest)
    return before and not after, f"it showed the mark: {before}, and then {after}"
