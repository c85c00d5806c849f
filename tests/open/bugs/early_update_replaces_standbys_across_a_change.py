"""An update does not undo one that was begun later, also if the roster has changed since.

Steps: a voter starts while it is cut off, and gets an update with a long timeout. Its standby saves a value and stops.
The roster changes, which clears the standby's take, and the line comes back. See journal/bugs/note-hides-spares-value.md.
Control: no standby runs, and the update must be saved.
"""

from harness.standbys import early_update
from harness.steps import Verdict


def case() -> Verdict:
    return early_update(is_light=False, roster_changes=True)
