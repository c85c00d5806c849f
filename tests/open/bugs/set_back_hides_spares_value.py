"""An update does not undo one that was begun later, even if the fleet has been set back behind its node's note.

Steps: a site saves 40 values, and every `data/` is then restored from before those. The site starts while it is cut off,
and gets an update. Its spare saves a later value, and the line comes back. See journal/bugs/note-hides-spares-value.md.
Control: the spare saves no more.
"""

import shutil

from harness.fleet import PROGRAM, kill, start
from harness.standbys import light_pair, update_beside_spare
from harness.steps import Verdict, must


def case() -> Verdict:
    voter, site, spare = light_pair()
    shutil.copytree(site.dir, spare.dir)
    both = start([voter, site])
    site.save(b"first")
    kill(both)
    for it in both:
        must("cp", "-a", "data", "backup", cwd=it.dir)
    start(both)
    for count in range(40):
        site.save(b"lost %d" % count)
    kill(both)
    for it in both:
        shutil.rmtree(it.dir / "data")
        must("cp", "-a", "backup", "data", cwd=it.dir)
    must(PROGRAM, "trust-copy", "--dir", voter.dir)
    start([voter, spare])[1].save(b"before")
    return update_beside_spare(voter, site, spare)
