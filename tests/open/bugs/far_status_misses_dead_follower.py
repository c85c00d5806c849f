"""A voter's status names a follower that has been dead for 20 s.

Steps: four voters and two followers are 1.1 s apart. One follower is killed, and a voter is asked once.
Control: they are 100 ms apart.
"""

import time

from harness.roll_call import with_two_followers
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    sites = with_two_followers(100 if CONTROL else 1100)
    sites[4].kill()
    time.sleep(20)
    named = sites[0].status().get("unheard_followers", [])
    return named != [4], f"it names {named}"
