"""No acknowledged update is lost, even if the operator is wrong about a copy.

Steps: a fleet of one is backed up, saves a value, and loses its folder. The operator runs `trust-copy` on the backup.
Got: the node serves the old value. See journal/bugs/words-that-nothing-can-check.md.
Control: the backup is made after the value.
"""

import shutil

from harness.fleet import PROGRAM, on_loopback, start, value
from harness.steps import CONTROL, Verdict, must


def case() -> Verdict:
    [site] = on_loopback(1)
    for name in "old", "new":
        start([site])[0].save(name.encode())
        site.kill()
        shutil.copytree(site.dir, name)
    shutil.rmtree(site.dir)
    shutil.copytree("new" if CONTROL else "old", site.dir)
    must(PROGRAM, "trust-copy", "--dir", site.dir)
    shown = value(start([site])[0].view(), 0)
    return shown != b"new", f"a scan showed {shown!r}"
