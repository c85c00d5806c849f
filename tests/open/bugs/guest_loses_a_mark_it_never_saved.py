"""A guest never takes a mark back, even once it can write to its folder again.

Steps: an observer that can write to no disk shows a mark. It reboots with a folder that takes files, and
so asks no quorum. Its gateway has meanwhile turned liar.
Got: the slot was shown unmarked. See journal/bugs/guest-takes-mark-back.md.
Control: the gateway stays correct.
"""

from harness.fleet import on_loopback, start
from harness.marks import boot_with_no_disk, convict, shows_mark, turn_forgetful
from harness.steps import CONTROL, Verdict, reach

# The voter that the first observer asks first.
GATEWAY = 1


def case() -> Verdict:
    *voters, light, observer = on_loopback(4, light=1, observers=1)
    start(voters)
    convict(light, voters)
    boot_with_no_disk(observer)
    reach(lambda: shows_mark(observer), "the observer shows the mark")
    observer.kill()
    if not CONTROL:
        turn_forgetful(voters[GATEWAY])
        reach(voters[GATEWAY].is_ready, "the liar is ready")
    observer.start()
    is_marked = shows_mark(observer)
    return not is_marked, f"its first scan shows the mark: {is_marked}"
