"""A guest never takes a mark back, even once it can write to its folder again.

Steps: a light site that can write to no disk shows a mark. It reboots with a folder that takes files.
Its gateway has meanwhile turned liar.
Got: the slot was shown unmarked. See journal/bugs/guest-takes-mark-back.md.
Control: the gateway stays correct.
"""

from harness.fleet import on_loopback, start
from harness.marks import boot_with_no_disk, convict, shows_mark, turn_forgetful
from harness.steps import CONTROL, Verdict, reach

# The voter that the second light site asks first.
GATEWAY = 1


def case() -> Verdict:
    *voters, light, guest = on_loopback(4, light=2)
    start(voters)
    convict(light, voters)
    boot_with_no_disk(guest)
    reach(lambda: shows_mark(guest), "the guest shows the mark")
    guest.kill()
    if not CONTROL:
        turn_forgetful(voters[GATEWAY])
        reach(voters[GATEWAY].is_ready, "the liar is ready")
    guest.start()
    is_marked = shows_mark(guest)
    return not is_marked, f"its first scan shows the mark: {is_marked}"
