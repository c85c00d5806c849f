"""An update does not undo one that was begun later, even if the fleet has been set back behind its node's note.

Steps: a site saves 40 values, and every `data/` is then restored from before those. The site starts while it is cut off,
and gets an update. Its spare saves a later value, and the line comes back. See journal/bugs/note-hides-spares-value.md.
Control: the spare saves no more.
"""

from harness.set_back import set_back
from harness.standbys import update_beside_spare
from harness.steps import Verdict


def case() -> Verdict:
    return update_beside_spare(*set_back())
