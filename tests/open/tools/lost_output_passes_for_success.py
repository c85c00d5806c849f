#!/usr/bin/env python3
"""`roster show` and `--dry-run` exit 0 although their output, which is all that they do, could not be written.

Their output goes to a full disk. Expected: exit 1, as from `scan` and `roster salvage`. Got: exit 0, with no word.
Cause: `show` drops the error, and `--dry-run` prints by `say!`, which is for commands that act. CONTROL=1 sends it to /dev/null.
"""

from lib import *


def case(fleet):
    fleet.create(4)
    wrong = []
    for args in "roster show", "roster move 1 --region=north --dry-run":
        line = f"{PROGRAMS}/stillframe {args} >/dev/{'null' if CONTROL else 'full'}"
        status = subprocess.run(
            line, shell=True, cwd=fleet.root, check=False
        ).returncode
        if status != (0 if CONTROL else 1):
            wrong.append(f"`{args}` exited {status}")
    return wrong, ", ".join(wrong) or "each status told the truth"


main(case)
