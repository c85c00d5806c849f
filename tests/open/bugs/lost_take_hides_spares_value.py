"""An update does not undo one that was begun later, even if its folder's last take never landed.

Steps: in an idle fleet a site loses its line, and its first update times out. It is restarted, still cut off, and gets
another update. Its spare then takes the slot at the same seq, and saves a later value. The line comes back.
See journal/bugs/note-hides-spares-value.md.
Control: the spare saves nothing.
"""

import shutil

from harness.fleet import start
from harness.standbys import light_pair, update_beside_spare
from harness.steps import Verdict, need, reach


def case() -> Verdict:
    voter, site, spare = light_pair()
    shutil.copytree(site.dir, spare.dir)
    start([voter, site, spare])[0].save(b"other")
    site.view()
    spare.view()
    site.host.drop("ip daddr != 127.0.0.1")
    need(not site.ask("PUT", "/v1/slot?timeout_ms=2000", b"lost"), "its update fails")
    reach((site.dir / "data/holder").exists, "the site notes its take")
    site.kill()
    return update_beside_spare(voter, site, spare)
