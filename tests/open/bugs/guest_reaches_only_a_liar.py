"""A guest never takes a mark back, even if it can write to no disk.

Steps: such a guest shows a mark, and reboots. It then reaches only a voter that lies.
Got: after 10 s, the slot was shown unmarked. See journal/bugs/guest-takes-mark-back.md.
Control: it reaches the correct voters too.
"""

from harness.fleet import API_PORT, on_lines, start
from harness.marks import boot_with_no_disk, convict, shows_mark, turn_forgetful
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
    reach(lambda: shows_mark(guest), "the guest shows the mark")
    guest.kill()
    liar = voters.pop(1)
    liar.api_port = API_PORT
    turn_forgetful(liar)
    reach(liar.is_ready, "the liar is ready")
    if not CONTROL:
        guest.host.drop(*(f"ip daddr {lines[it.number].address}" for it in voters))
    boot_with_no_disk(guest)
    if within(30, guest.scan):
        is_marked = shows_mark(guest)
        return not is_marked, f"its first scan shows the mark: {is_marked}"
    summary = guest.status()["summary"]
    assert "a quorum of the voters" in summary, summary
    guest.host.drop()
    is_marked = shows_mark(guest)
    return not is_marked, f"it waited, and then showed the mark: {is_marked}"
