"""An update does not undo one that was begun later, even if that was the first in a light site's slot.

Steps: a light site that has never written starts while it is cut off, and gets an update with a long timeout.
Its spare then starts, saves a value and stops. See journal/bugs/late-update-undoes-standbys.md.
Control: no spare runs, and the update must be saved.
"""

from harness.standbys import early_update
from harness.steps import Verdict


def case() -> Verdict:
    return early_update(is_light=True, has_written=False)
