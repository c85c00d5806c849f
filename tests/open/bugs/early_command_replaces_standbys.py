"""A command's update does not undo a standby's, although its floor holds it back in the server.

Steps: a voter starts while it is cut off, and gets a `stillframe update`. Its standby then saves a value, and stops.
Control: no standby runs, and the update must be saved. See journal/bugs/late-update-undoes-standbys.md.
"""

from harness.fleet import PROGRAM, Site
from harness.standbys import early_update
from harness.steps import Verdict, run


def command(site: Site, text: str) -> int:
    flags = f"--node={site.url}", "--timeout-ms=60000"
    return run(*site.host.enter, PROGRAM, "update", text, *flags).returncode


def case() -> Verdict:
    return early_update(is_light=False, update=command)
