"""A follower that runs through its promotion votes at once, so the change outlasts another voter's fault.

Steps: a public light site becomes a follower. Later, four voters promote it while it runs. One of the four loses its
power and its disk just after `submit` has checked it, and is started again on an empty one.
Control: the site was a voter before it became a follower.
"""

import shutil
import time

from harness.fleet import FOLDER, need_running, on_loopback, roster, sign, start, submit
from harness.steps import CONTROL, MissedRace, Verdict, background, reach, within


def case() -> Verdict:
    sites = on_loopback(5) if CONTROL else on_loopback(4, light=1)
    *stayers, victim, new = start(sites)
    sign("demote", 4, "--follower")
    submit(stayers[0])
    reach(lambda: new.status().get("kind") == "follower", "the site is a follower")
    new.save(b"before")
    reach(lambda: all(it.is_ready() for it in sites), "the sites are ready")
    address = f"--address=127.0.0.1:{new.peer_port}"
    sign("promote", 4, "--key", new.dir / "public.key", address)
    time.sleep(2)

    # The fleet is idle, so a write shows that the change has been checked and taken.
    log = victim.dir / "data/log"
    written, end = log.stat().st_mtime_ns, time.monotonic() + 30
    background(lambda: roster("submit", at=stayers[0]))
    while log.stat().st_mtime_ns == written and time.monotonic() < end:
        time.sleep(0.0005)
    victim.kill()
    if not within(20, lambda: stayers[0].status().get("roster") == 2):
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
