"""An update does not undo one that was begun later, even if its node starts from an image of its spare's disk.

Steps: a spare holds the slot, and its disk is imaged while it runs. The site starts from that image while it is cut off,
and gets an update. The spare saves a later value, and the line comes back. See journal/bugs/note-hides-spares-value.md.
Control: the spare saves no more.
"""

import shutil

from harness.fleet import start
from harness.standbys import light_pair, update_beside_spare
from harness.steps import Verdict, must, reach


def case() -> Verdict:
    voter, site, spare = light_pair()
    shutil.copytree(site.dir, spare.dir)
    must("mkfs.ext4", "-d", spare.dir, "disk", "32M")
    must("mount", "-o", "loop", "disk", spare.dir)
    start([voter, spare])[1].save(b"before")
    reach((spare.dir / "data/holder").exists, "the spare notes its take")
    must("fsfreeze", "--freeze", spare.dir)
    try:
        shutil.copy("disk", "image")
    finally:
        must("fsfreeze", "--unfreeze", spare.dir)
    must("mount", "-o", "loop", "image", site.dir)
    return update_beside_spare(voter, site, spare)
