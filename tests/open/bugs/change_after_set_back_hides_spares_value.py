"""An update does not undo one that was begun later, even if the fleet was set back and has changed its roster.

Steps: as in set_back_hides_spares_value.py, but the operator changes a label before the site's line comes back.
Control: the roster stays.
"""

from harness.fleet import Site, sign, submit
from harness.set_back import update_while
from harness.steps import CONTROL, Verdict


def change(voter: Site) -> None:
    if not CONTROL:
        sign("label", 0, "kind=voter")
        submit(voter)


def case() -> Verdict:
    return update_while(change)
