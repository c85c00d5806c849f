"""The ledger has each claim that a kept view shows, or marks its row.

Steps: a site is granted 500 and gives it back. While the archive is off, the site's list fills and it forgets that id.
The id is used again for 500, which is given back too.
Got: the ledger has 500 claimed and given back of the 1,000, with no mark, and `verify` passes it.
Control: the second bid has a new id.
"""

from harness.reused_ids import ledger_after_reuse
from harness.steps import Verdict


def case() -> Verdict:
    seen = ledger_after_reuse(500, stays=False)
    return seen["claimed"] != 1000 and not seen["partial"], str(seen)
