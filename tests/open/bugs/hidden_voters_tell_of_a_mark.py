"""A guest never takes a mark back, even if it can dial only a liar and one correct voter.

Steps: two of four voters are behind NAT, and one of the others withholds proofs. A guest starts with no disk, and then with an
empty folder.
Got: with no disk it never served. See journal/bugs/diskless-guest-needs-public-quorum.md.
Control: no voter is behind NAT.
"""

from harness.fleet import API_PORT, on_lines, start
from harness.marks import boot_with_no_disk, convict, shows_mark, turn_forgetful
from harness.network import Line
from harness.steps import CONTROL, Verdict, reach, within


def case() -> Verdict:
    lines = [Line(it, is_hidden=it in (2, 3) and not CONTROL) for it in range(6)]
    *voters, light, guest = on_lines(lines[:4], light=lines[4:])
    start(voters)
    # A liar listens on the port that its folder names.
    light.api_port = API_PORT
    convict(light, voters)
    # It is the guest's first gateway.
    liar = voters[1]
    liar.api_port = API_PORT
    turn_forgetful(liar)
    reach(liar.is_ready, "the liar is ready")
    shown = []
    for boot in [lambda: boot_with_no_disk(guest), guest.start]:
        boot()
        shown.append(bool(within(60, guest.scan)) and shows_mark(guest))
        guest.kill()
    return not all(shown), f"its first scans show the mark: {shown}"
