"""`submit` says that a change is in force, or refuses it with no effect.

Steps: a pair's public site is retired by way of itself, and the hidden one stays.
Got: the change is in force, but that node cannot learn of it, and says "not in force yet" for ever.
Control: both are public.
"""

from harness.fleet import on_lines, roster, sign, start, submit
from harness.network import Line
from harness.steps import CONTROL, Verdict, reach, within


def case() -> Verdict:
    stays, leaves = start(on_lines([Line(0, not CONTROL), Line(1)]))
    leaves.save(b"it serves")
    sign("retire", 1)

    def has_ended() -> bool:
        done = roster("submit", at=leaves)
        return done.returncode == 0 or "Submit it at that site" in done.stderr

    is_ended = within(60, has_ended)
    submit(stays)
    reach(stays.serves, "the site that stays serves")
    return not is_ended, f"`submit` ended within 60 s: {is_ended}"
