"""An update does not undo one that was begun later, even if the wire version changes meanwhile.

Steps: under wire version 8, a voter starts while it is cut off, and gets an update with a long timeout.
Its standby saves a value and stops. The fleet goes to version 9, the peers restart, and the line comes back.
See journal/bugs/displaced-in-a-switch.md.
Control: no standby runs, and the update must be saved.
"""

from harness.standbys import early_update
from harness.steps import Verdict


def case() -> Verdict:
    return early_update(is_light=False, peers_restart=True, versions=(8, 9))
