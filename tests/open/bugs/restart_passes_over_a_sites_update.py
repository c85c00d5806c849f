"""A restart loses no acknowledged update that a surviving disk holds.

Steps: one of four sites saves a value while another is off. Two lose their disks, and only the one that was off is salvaged.
Got: the first site follows the restarted fleet, and drops its value. See journal/bugs/restart-passes-over-a-site.md.
Control: the first site is salvaged in place of the other.
"""

import shutil

from harness.fleet import FOLDER, kill, on_loopback, roster, sign, start, value
from harness.steps import CONTROL, Verdict, reach


def case() -> Verdict:
    *others, last = sites = start(on_loopback(4))
    last.save(b"before")
    others[0].kill()
    last.save(b"after")
    kill(sites)
    for site in others[1:]:
        shutil.rmtree(site.dir / "data")
    asked = last if CONTROL else others[0]
    asked.start()
    salvage = reach(lambda: roster("salvage", at=asked).stdout, "it gives its state")
    (FOLDER / "salvage.json").write_text(salvage)
    asked.kill()
    sign("restart", "salvage.json")
    for site in others:
        site.give_roster()
        sign("begin", "--dir", site.dir, "salvage.json")
    shown = value(start(sites)[3].view(), 3)
    return shown != b"after", f"a scan showed {shown!r}"
