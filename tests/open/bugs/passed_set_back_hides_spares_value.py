"""An update does not undo one that was begun later, even if the fleet was set back and has passed its node's note.

Steps: as in set_back_hides_spares_value.py, but the voter saves 80 values before the site's line comes back.
Control: it saves none.
"""

from harness.set_back import update_while
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    count = 0 if CONTROL else 80
    return update_while(lambda voter: [voter.save(b"other") for _ in range(count)])
