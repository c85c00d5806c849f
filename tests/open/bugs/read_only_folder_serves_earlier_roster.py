"""One old disk among four gives no stale scan, also where only `data/` is writable.

Steps: a fleet of one moves its `data/` to a volume, and the rest of its folder and `/var/tmp` are read-only.
The fleet grows to four. The operator copies the roster to the founder only if `submit` asks for that.
After a blackout the volume is not mounted, and the founder starts first.
Got: it serves its first roster from the `data/` beneath. See journal/bugs/locked-folder-forgets-roster.md.
Control: the folder is writable.
"""

import shutil
from pathlib import Path

from harness.fleet import (
    FOLDER,
    PROGRAM,
    Site,
    add_voters,
    kill,
    on_loopback,
    roster,
    start,
    submit,
    value,
)
from harness.steps import CONTROL, SET_UP_SECONDS, Verdict, must, within


def case() -> Verdict:
    [founder] = start(on_loopback(1))
    data = founder.dir / "data"
    founder.save(b"old")
    founder.kill()
    writable = Path("writable")
    writable.mkdir()
    must("mount", "--bind", founder.dir, writable)
    if not CONTROL:
        must("mount", "--bind", founder.dir, founder.dir)
        must("mount", "--bind", data, data)
        must("mount", "-o", "remount,bind,ro", founder.dir)
        must("mount", "-o", "remount,ro", "/var/tmp")
    shutil.copytree(data, "volume")
    must("mount", "--bind", "volume", data)
    must(PROGRAM, "trust-copy", "--dir", founder.dir)
    start([founder])

    def give_roster_if_asked(at: Site) -> None:
        if "cannot save it" in roster("submit", at=at).stderr:
            shutil.copy(FOLDER / "roster.toml", writable)
        submit(at)

    added = [
        add_voters(it, at=founder, submit=give_roster_if_asked)[0] for it in (1, 2, 3)
    ]
    founder.save(b"new")
    kill([founder, *added])
    must("umount", data)
    must("mount", "-t", "tmpfs", "none", "/dev/shm")  # As a boot leaves it.
    founder.start()
    if view := within(SET_UP_SECONDS, founder.scan):
        return value(view, 0) != b"new", f"a scan showed {value(view, 0)!r}"
    return False, "the founder refused to scan"
