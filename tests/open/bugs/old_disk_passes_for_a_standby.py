"""A node says that another process has written its slot only if one has.

Steps: a voter's `data/` is backed up. It restarts, saves a value, and is put back on the backup. No copy ever runs.
It warned of another process, and voided its tickets and writers. See journal/bugs/old-disk-passes-for-standby.md.
Control: it restarts on its own disk.
"""

from harness.old_disks import warns_on_a_backup
from harness.steps import Verdict


def case() -> Verdict:
    return warns_on_a_backup(has_booted=False)
