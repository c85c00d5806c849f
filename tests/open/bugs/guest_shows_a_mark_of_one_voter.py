"""A guest never takes a mark back, even if it can write to no disk.

Steps: only one voter has a proof, and passes it to no other, as a liar may. Such a guest reaches all four.
That voter then stops, and the guest reboots.
Got: the slot was shown marked, and then unmarked. See journal/bugs/guest-takes-mark-back.md.
Control: every voter has the proof.
"""

import time

from harness.fleet import API_PORT, kill, on_lines, start
from harness.marks import boot_with_no_disk, convict, shows_mark
from harness.network import Line
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    lines = [Line(it) for it in range(6)]
    *voters, light, guest = on_lines(lines[:4], light=lines[4:])
    start(voters)
    # A liar listens on the port that its folder names.
    light.api_port = API_PORT
    convict(light, voters)
    # It is the guest's first gateway.
    holder = voters.pop(1)
    kill(voters)
    if not CONTROL:
        holder.host.drop(*(f"ip daddr {lines[it.number].address}" for it in voters))
        for voter in voters:
            (voter.dir / "data/evidence").unlink()
    start(voters)
    boot_with_no_disk(guest)
    shows_mark(guest)
    time.sleep(3)
    before = shows_mark(guest)
    kill([holder, guest])
    boot_with_no_disk(guest)
    after = shows_mark(guest)
    return before and not after, f"it showed the mark: {before}, and then {after}"
