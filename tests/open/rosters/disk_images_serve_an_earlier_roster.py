#!/usr/bin/env python3
"""With at most f faulty members, a correct node gives no stale scan and loses no acknowledged update.

Steps: five founders. The disks of sites 0 to 2 are imaged, and site 4 is switched off. The fleet grows to 10 (f = 3), and site 3 saves a value.
After a blackout, sites 0 to 2 are put back on their images. They and site 4, whose folder nobody has touched, start first.
Expected: site 4 refuses until it meets the fleet. Got: it answers a new client's scans of roster 0, and acknowledges an update that the fleet never sees.
Neither can tell this from a plain blackout of roster 0: see journal/bugs/earlier-roster-serves.md.
Control: the three get copies of their files, and not images.
"""

from lib import *


def move_to_own_disk(site: Site) -> None:
    must("mkfs.ext4", "-d", site.dir, site.dir + ".disk", "32M")
    must("mount", "-o", "loop", site.dir + ".disk", site.dir)


def copy_disk(site: Site, source: str, target: str) -> None:
    must("umount", site.dir)
    must("cp", "--remove-destination", site.dir + source, site.dir + target)
    must("mount", "-o", "loop", site.dir + ".disk", site.dir)


def case():
    fleet = Fleet(5)
    restored, witness, off = fleet.sites[:3], fleet.sites[3], fleet.sites[4]
    for site in [] if CONTROL else restored:
        move_to_own_disk(site)
    fleet.start().blackout()
    for site in restored:
        site.back_up() if CONTROL else copy_disk(site, ".disk", ".image")
    fleet.start(fleet.sites[:4]).grow(1, 1, 2, 1)
    saved = need(
        until(lambda: witness.put("saved"), 10), "no update in the grown fleet"
    )
    fleet.blackout()

    for site in restored:
        site.restore() if CONTROL else copy_disk(site, ".image", ".disk")
    for site in *restored, off:
        site.start()
    view = until(off.scan, 12)
    ack = view and until(lambda: off.put("lost"), 5)

    fleet.start([witness, *fleet.sites[5:]])
    final = need(witness.scan(), "no scan in the fleet")
    if not view:
        return False, "site 4 refused for 12 s, until the fleet was back"
    return view["slots"][3]["seq"] < saved["seq"] or (
        ack and value(final, 4) != "lost"
    ), (
        f"site 4 answered a scan of roster {number(view)} with {len(view['slots'])} of 10 slots and slot 3 at seq "
        f"{view['slots'][3]['seq']}, below the acknowledged {saved['seq']}; it acknowledged 'lost': {bool(ack)}, "
        f"and the fleet then shows {value(final, 4)!r}"
    )


main(case)
