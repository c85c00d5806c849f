#!/usr/bin/env python3
"""Old `data/` with the current file or `roster.proof` does not revive an earlier roster.

Steps: four founders are backed up, and the fleet grows to 13 (f = 4). Site 12 saves a value, and so does site 3. After a blackout,
sites 0 to 2 are restored whole. Site 3 is restored too, and given a member's current roster.toml, as the runbook says. These four start first.
Expected: site 3 refuses until it meets the fleet. Got: it answers scans of roster 0, and acknowledges an update that the fleet never sees.
VARIANT=proof leaves site 3 its roster.proof and the old roster.toml instead. That holds.
Control: sites 0 to 2 get the current file too.
"""

from lib import *


def case():
    fleet = Fleet(4).start()
    founders = fleet.sites[:4]
    fleet.blackout()
    for site in founders:
        site.back_up()
    fleet.start().grow(2, 3, 4)
    site, newest = founders[3], fleet.sites[12]
    saved = need(until(lambda: site.put("saved"), 10), "no update in the grown fleet")
    fleet.blackout()

    proof = open(site.dir + "/roster.proof").read()  # noqa: SIM115
    for founder in founders:
        founder.restore()
    if os.environ.get("VARIANT") == "proof":
        open(site.dir + "/roster.proof", "w").write(proof)  # noqa: SIM115
    else:
        for founder in founders if CONTROL else [site]:
            founder.give(newest.file)
    for founder in founders:
        founder.start()
    view = until(site.scan, 12)
    ack = view and until(lambda: site.put("lost"), 5)

    fleet.start(fleet.sites[4:])
    final = need(newest.scan(), "no scan in the fleet")
    is_stale = view and view["slots"][3]["seq"] < saved["seq"]
    is_lost = ack and value(final, 3) != "lost"
    if not view:
        return False, "site 3 refused for 12 s, until the fleet was back"
    return is_stale or is_lost, (
        f"site 3 answered a scan of roster {number(view)} with {len(view['slots'])} of 13 slots and its own at seq "
        f"{view['slots'][3]['seq']}, below the acknowledged {saved['seq']}; it acknowledged 'lost': {bool(ack)}, "
        f"and the fleet then shows {value(final, 3)!r}"
    )


main(case)
