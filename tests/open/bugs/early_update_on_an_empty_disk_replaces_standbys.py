"""An update does not undo one that was begun later, also at a voter that has lost its disk.

Steps: under wire version 8, a voter starts on an empty disk while it is cut off, and gets an update with a
long timeout. Its standby saves a value and stops. The peers restart, and the line comes back.
See journal/bugs/late-update-undoes-standbys.md.
Control: no standby runs, and the update must be saved.
"""

from harness.standbys import early_update
from harness.steps import Verdict


def case() -> Verdict:
    return early_update(
        is_light=False, peers_restart=True, versions=(8, 8), loses_disk=True
    )
