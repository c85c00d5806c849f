"""An update does not undo one that was begun later, even at a light site's spare.

Steps: a light site starts while it is cut off, and gets an update with a long timeout. Its spare then saves a value, and stops.
The update must not be saved once the line comes back. See journal/bugs/late-update-undoes-standbys.md.
Control: no spare runs, and the update must be saved.
"""

from harness.standbys import early_update
from harness.steps import Verdict


def case() -> Verdict:
    return early_update(is_light=True)
