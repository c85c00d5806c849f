"""A guest never takes a mark back, even if it has lost the file of its proofs.

Steps: an observer shows a mark, and restarts without that file. Its gateway has meanwhile turned liar.
Got: the slot was shown unmarked. See journal/bugs/guest-takes-mark-back.md.
Control: the gateway stays correct.
"""

from harness.fleet import on_loopback, start
from harness.marks import convict, shows_mark, turn_forgetful
from harness.steps import CONTROL, Verdict, reach

# The voter that the first observer asks first.
GATEWAY = 1


def case() -> Verdict:
    *voters, light, observer = on_loopback(4, light=1, observers=1)
    start(voters)
    convict(light, voters)
    observer.start()
    reach(lambda: shows_mark(observer), "the observer shows the mark")
    observer.kill()
    (observer.dir / "evidence").unlink()
    if not CONTROL:
        turn_forgetful(voters[GATEWAY])
        reach(voters[GATEWAY].is_ready, "the liar is ready")
    observer.start()
    is_marked = shows_mark(observer)
    return not is_marked, f"its first scan shows the mark: {is_marked}"
