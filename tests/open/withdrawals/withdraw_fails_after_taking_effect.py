#!/usr/bin/env python3
"""`roster withdraw` fails, though it has put its roster in force and replaced the file.

docs/roster.md says: "If it fails, the file is as it was." A second run fails too.

Trigger: the operator's key and operator.signed are on a read-only medium, which signing allows.
The control leaves the medium writable.

Cause: src/commands/roster/withdraw.rs fails if `Signed::forget` does, after `replace_roster`.
On such a medium that fails even for a note that is not there.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "rosters"))

from lib import CONTROL, Fleet, main, must, said


def case():
    fleet = Fleet(4).start()
    first, medium = fleet.sites[0], f"{fleet.top}/medium"
    os.makedirs(f"{medium}/operator.signed")
    key = ["--operator-key", f"{medium}/operator.key"]
    os.rename(f"{fleet.dir}/operator.key", key[1])
    must("mount", "--bind", "-o", "rw" if CONTROL else "ro", medium, medium)
    try:
        fleet.do("retire", 3, *key)
        before = Path(fleet.file).read_text()
        done = fleet.roster("withdraw", *key, at=first)
    finally:
        must("umount", medium)
    has_changed = Path(fleet.file).read_text() != before
    seen = f"the file changed: {has_changed}. withdraw: {said(done)}"
    return has_changed and done.returncode != 0, seen


main(case)
