"""With at most f faulty members, a correct node gives no stale scan.

Steps: of five founders, three have their disks imaged, and one is switched off. The fleet grows to ten (f = 3),
and saves a value. After a blackout the three are put back on their images. They and the one that was off start first.
Got: that one, whose folder nobody has touched, answers a scan that lacks the value.
It cannot tell this from a plain blackout: see journal/bugs/earlier-roster-serves.md.
Control: the three lose `data/` as they are restored.
"""

import shutil

from harness.fleet import Site, add_voters, kill, on_loopback, start, value
from harness.steps import CONTROL, SET_UP_SECONDS, Verdict, must, within


def mount(site: Site, disk: str) -> None:
    must("mount", "-o", "loop", f"{site.dir}.{disk}", site.dir)


def case() -> Verdict:
    *restored, witness, off = sites = on_loopback(5)
    for site in restored:
        must("mkfs.ext4", "-d", site.dir, f"{site.dir}.disk", "32M")
        mount(site, "disk")
    for site in start(sites):
        site.save(b"first")
    kill(sites)
    for site in restored:
        must("umount", site.dir)
        must("cp", f"{site.dir}.disk", f"{site.dir}.image")
        mount(site, "disk")
    start([*restored, witness])
    for numbers in [5], [6], [7, 8], [9]:
        sites += add_voters(*numbers, at=witness)
    witness.save(b"saved")
    kill(sites)

    for site in restored:
        must("umount", site.dir)
        mount(site, "image")
        if CONTROL:
            shutil.rmtree(site.dir / "data")
    for site in *restored, off:
        site.start()
    if view := within(SET_UP_SECONDS, off.scan):
        shown = value(view, witness.number)
        return shown != b"saved", f"a scan showed {shown!r}"
    return False, "the site that was off refused to scan"
