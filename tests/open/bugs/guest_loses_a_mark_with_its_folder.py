"""A guest never takes a mark back, even if it has lost the file of its proofs.

Steps: a light site shows a mark, and restarts without that file. Its gateway has meanwhile turned liar.
Got: the slot was shown unmarked. See journal/bugs/guest-takes-mark-back.md.
Control: the gateway stays correct.
"""

from functools import partial

from harness.fleet import on_loopback, start
from harness.marks import LIGHT, convict, shows_mark, turn_forgetful
from harness.steps import CONTROL, Verdict, reach

# The voter that the second light site asks first.
GATEWAY = 1


def case() -> Verdict:
    *voters, light, guest = on_loopback(4, light=2)
    start(voters)
    convict(light, voters)
    guest.start()
    reach(lambda: shows_mark(guest), "the guest shows the mark")
    guest.kill()
    (guest.dir / "evidence").unlink()
    if not CONTROL:
        turn_forgetful(voters[GATEWAY])
        reach(voters[GATEWAY].is_ready, "the liar is ready")
    shown = []
    for call in [("GET", "/v1/scan"), ("POST", "/v1/update-then-scan", b"value")]:
        guest.start()
        view = reach(partial(guest.ask, *call), "the guest answers")
        shown.append(bool(view["slots"][LIGHT].get("equivocated")))
        guest.kill()
        (guest.dir / "evidence").unlink(missing_ok=True)
    return not all(shown), f"its first views show the mark: {shown}"
