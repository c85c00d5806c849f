"""A site that can write only to `data/` begins a restart, whatever role it has had.

Steps: four voters sign the promotion of such a follower. Before it is submitted, two lose their disks and one dies for good.
The restart carries the promotion out, so it needs the other four.
Control: its folder can be written to.
"""

import shutil

from harness.fleet import FOLDER, PROGRAM, Site, init, kill, roster, sign, start
from harness.steps import CONTROL, Verdict, must, reach, run, within


def case() -> Verdict:
    init("--nodes=4", "--followers=1")
    survivor, *lost, dead, promoted = sites = start([Site(it) for it in range(5)])
    survivor.save(b"kept")
    sign("promote", 4, "--key", promoted.dir / "public.key")
    kill([*lost, dead])
    salvage = reach(lambda: roster("salvage", at=survivor).stdout, "it gives its state")
    (FOLDER / "salvage.json").write_text(salvage)
    kill(sites)
    sign("restart", "salvage.json", "--stopped=0,1,2,3")
    for site in lost:
        shutil.rmtree(site.dir / "data")
    for site in survivor, *lost:
        site.give_roster()
        sign("begin", "--dir", site.dir, "salvage.json")
    promoted.give_roster()
    if not CONTROL:
        data = promoted.dir / "data"
        must("mount", "--bind", data, data)
        must("mount", "--rbind", promoted.dir, promoted.dir)
        must("mount", "-o", "remount,bind,ro", promoted.dir)
    begin = run(
        PROGRAM, "roster", "begin", "--dir", promoted.dir, FOLDER / "salvage.json"
    )
    for site in survivor, *lost, promoted:
        site.start()
    serves = within(45, survivor.serves)
    return (
        not serves,
        f"the fleet serves: {serves}. `begin` said: {begin.stdout}{begin.stderr}",
    )
