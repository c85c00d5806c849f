"""A voter's status names no follower as unheard that other voters hear.

Steps: one of four voters is cut off, and is asked for its status while both followers serve.
Control: it is not cut off.
"""

import time

from harness.roll_call import with_two_followers
from harness.steps import CONTROL, Verdict, need


def case() -> Verdict:
    voter, *_, follower, other = with_two_followers()
    if not CONTROL:
        voter.host.drop("ip saddr != 127.0.0.1")
    time.sleep(20)
    need(follower.view() and other.view(), "the followers serve")
    named = voter.status().get("unheard_followers", [])
    return bool(named), f"it names {named}"
