"""An update does not undo one that was begun later, even at a standby that no peer remembers.

Steps: a voter starts while it is cut off, and gets an update with a long timeout. Its standby saves a value and stops, and the peers restart.
The update must not be saved once the line comes back. See journal/bugs/late-update-undoes-standbys.md.
Control: no standby runs, and the update must be saved.
"""

from harness.standbys import early_update
from harness.steps import Verdict


def case() -> Verdict:
    return early_update(is_light=False, peers_restart=True)
