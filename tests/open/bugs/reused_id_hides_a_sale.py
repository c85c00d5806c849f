"""The ledger has each claim that a kept view shows, or marks its row.

Steps: a site is granted 500 and gives it back. While the archive is off, the site's list fills and it forgets that id.
The id is used again, and is granted 300. The site's node restarts, and gives another bid back.
Got: the ledger has the 300 neither as kept nor as undecided, with no mark, and `verify` passes it.
Control: the second bid has a new id.
"""

from harness.reused_ids import ledger_after_reuse
from harness.steps import Verdict


def case() -> Verdict:
    seen = ledger_after_reuse(300, stays=True)
    return seen["kept"] + seen["undecided"] != 300 and not seen["partial"], str(seen)
