"""A total with an age adds no value that is older than that, also after a restart from a disaster.

Steps: a site writes 400, which a saved scan has. Once that is stale, it writes 0 and dies. Three of four voters lose
their disks, and the fleet is restarted from that scan. An observer and the fourth voter run throughout.
Control: the site does not write the 0.
"""

import shutil
import time

from harness.fleet import FOLDER, PROGRAM, Site, init, kill, sign, start, submit
from harness.steps import CONTROL, Verdict, must, reach

AGE_MS = 30_000


def case() -> Verdict:
    init("--nodes=4", "--followers=1", "--observers=1")
    *lost, voter, battery, observer = start([Site(it) for it in range(6)])
    readers = voter, observer

    def total(site: Site) -> dict[str, int]:
        path = f"/v1/total?field=/free_kw&slots=4&max_age_ms={AGE_MS}"
        return reach(lambda: site.ask("GET", path), "a total is answered")

    battery.save(b'{"free_kw": 400}')
    written = time.monotonic()
    scan = must(PROGRAM, "scan", "--proof", "--node", voter.url)
    (FOLDER / "scan.json").write_text(scan)
    reach(lambda: min(total(it).get("stale", 0) for it in readers), "it is stale")
    if not CONTROL:
        battery.save(b'{"free_kw": 0}')
        reach(lambda: all(total(it)["counted"] for it in readers), "the 0 is added")
    battery.kill()
    kill(lost)
    sign("restart", "scan.json")
    for site in lost:
        shutil.rmtree(site.dir / "data")
        site.give_roster()
        sign("begin", "--dir", site.dir, "scan.json")
    start(lost)
    submit(lost[0])
    totals = [total(it) for it in readers]
    age = time.monotonic() - written
    seen = f"{age:.0f} s after the 400, with an age of {AGE_MS} ms: {totals}"
    return any(it["counted"] for it in totals), seen
