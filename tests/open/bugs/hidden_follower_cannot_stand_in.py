"""A follower that runs through its promotion votes at once, so the change outlasts another voter's fault.

Steps: four public voters promote a follower behind NAT, which runs throughout. One of the four loses its power and its
disk just after `submit` has checked it, and is started again on an empty one.
Control: the follower is public.
"""

import shutil
import time
from pathlib import Path

from harness.fleet import FOLDER, Site, init, need_running, roster, sign, start
from harness.network import Line
from harness.steps import CONTROL, MissedRace, Verdict, background, within


def case() -> Verdict:
    lines = [Line(it, is_hidden=it == 4 and not CONTROL) for it in range(5)]
    roles = zip(lines, ["voter"] * 4 + ["follower"], strict=True)
    rows = (f"{line.address},{role}\n" for line, role in roles)
    Path("hosts.csv").write_text("host,role\n" + "".join(rows))
    init("--hosts=hosts.csv")
    sites = *stayers, victim, new = [Site(at, it.host) for at, it in enumerate(lines)]
    start(sites)
    stayers[0].save(b"before")
    new.view()
    sign("promote", 4, "--key", new.dir / "public.key")
    time.sleep(2)

    # The fleet is idle, so a write shows that the change has been checked and taken.
    log = victim.dir / "data/log"
    written, end = log.stat().st_mtime_ns, time.monotonic() + 30
    background(lambda: roster("submit", at=stayers[0]))
    while log.stat().st_mtime_ns == written and time.monotonic() < end:
        time.sleep(0.0005)
    victim.kill()
    if not within(20, lambda: stayers[0].status().get("roster") == 1):
        raise MissedRace("the change was not taken")
    shutil.rmtree(victim.dir / "data")
    victim.start()
    if within(70, stayers[0].serves):
        return False, "the fleet served"

    # All that is left short of a restart: the newest file, and a start.
    shutil.copy(stayers[0].dir / "roster.toml", FOLDER)
    new.kill()
    new.give_roster()
    new.start()
    serves = within(30, stayers[0].serves)
    need_running(sites)
    return True, f"down for 70 s. After a start with the new file, it served: {serves}"
