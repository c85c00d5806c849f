"""A node says that another process has written its slot only if one has.

Steps: a voter's `data/` is backed up. It restarts, saves a value, and is put back on the backup. No copy ever runs.
Got: it warns of another process, and voids its tickets and writers. See journal/bugs/old-disk-passes-for-standby.md.
Control: it restarts on its own disk.
"""

import shutil
from pathlib import Path

from harness.fleet import on_loopback, start
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    site = start(on_loopback(4))[3]
    site.save(b"first")
    site.kill()
    shutil.copytree(site.dir / "data", "backup")
    start([site])[0].save(b"second")
    site.kill()
    if not CONTROL:
        shutil.rmtree(site.dir / "data")
        shutil.copytree("backup", site.dir / "data")
    start([site])[0].save(b"third")
    log = Path(f"{site.dir.name}.log").read_text()
    has_warned = "another process has written" in log
    return has_warned, f"it warned of another process: {has_warned}"
