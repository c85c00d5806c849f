"""A node can tell that its `data/` was restored, and a restored fleet waits for `trust-copy`.

Steps: a running fleet of one is backed up, saves a value, and loses power.
The backup is written into the same files, with its extended attributes, and `chown -R` follows.
Got: the node serves the old value, unless a checkpoint came between. See journal/bugs/restore-keeps-anchor.md.
Control: the attributes are not restored.
"""

import time

from harness.fleet import on_loopback, start, value
from harness.steps import CONTROL, SET_UP_SECONDS, Verdict, must, reach, within


def case() -> Verdict:
    [site] = start(on_loopback(1))
    site.save(b"old")
    time.sleep(2)  # The log comes to rest.
    must("rsync", "-aX", f"{site.dir}/", "backup")
    site.save(b"new")
    site.kill()
    must("mount", "-t", "tmpfs", "none", "/dev/shm")  # As a boot leaves it.
    must("rsync", "-a" if CONTROL else "-aX", "--inplace", "backup/", site.dir)
    must("chown", "-R", "root", site.dir)
    site.start()
    reach(site.status, "the node answers")
    if view := within(SET_UP_SECONDS, site.scan):
        return value(view, 0) != b"new", f"a scan showed {value(view, 0)!r}"
    return False, "the node refused to scan"
