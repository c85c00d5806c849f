"""An update does not undo one that was begun later, even if its node's folder is new and it catches up at once.

Steps: a site starts for the first time while it is cut off, and gets an update. Its spare saves a later value, and
the line comes back within 3 s of that start. See journal/bugs/note-hides-spares-value.md.
Control: the spare saves no more.
"""

import shutil

from harness.fleet import start
from harness.standbys import light_pair, update_beside_spare
from harness.steps import Verdict


def case() -> Verdict:
    voter, site, spare = light_pair()
    shutil.copytree(site.dir, spare.dir)
    start([voter, spare])[1].save(b"before")
    return update_beside_spare(voter, site, spare)
