#!/usr/bin/env python3
"""After a disaster restart, a restored site that is given the operator's file answers a stale scan of the ended roster.

The runbook says to give a restored site the current roster.toml. The operator's copy lists the restart, and `roster show`
prints the same for it as for a member's. But it never gets the restart's certificate, since `submit` refuses a restart.

Trigger: four sites restart, and save an update. Three are later restored whole from before, and one of them gets that file.
Cause: src/commands/roster/submit.rs is the only way to a certificate but `withdraw`, so the site is only in doubt (H6).
Control: it gets a member's file.
"""

import shutil
from pathlib import Path

from lib import CONTROL, Fleet, main, need, number, said, until, value


def case():
    fleet = Fleet(4).start()
    sites = fleet.sites
    Path(fleet.dir, "view.json").write_text(fleet.do("salvage", at=sites[3]).stdout)
    fleet.blackout()
    for site in sites[:3]:
        site.back_up()
    for site in sites[:2]:
        shutil.rmtree(site.dir + "/data")
    fleet.do("restart", "view.json")
    for site in sites:
        site.give(fleet.file)
        fleet.do("begin", "--dir", site.dir, "view.json")
    fleet.start()
    print("submit:", said(fleet.roster("submit", at=sites[3])))
    need(sites[3].put("newer"), "the restarted fleet saves nothing")
    need(
        until(lambda: "certificate" in Path(sites[3].file).read_text(), 5),
        "no member's file is current",
    )
    fleet.blackout()
    for site in sites[:3]:
        site.restore()
    sites[0].give(sites[3].file if CONTROL else fleet.file)
    for site in sites[:3]:
        site.start()
    view = until(sites[0].scan, 15)
    if not view:
        return False, "site 0 refuses"
    return value(
        view, 3
    ) != "newer", f"site 0 shows {value(view, 3)!r} under roster {number(view)}"


main(case)
