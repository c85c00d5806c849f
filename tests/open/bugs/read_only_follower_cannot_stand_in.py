"""A follower that runs through its promotion votes at once, so the change outlasts another voter's fault.

Steps: four voters promote a public follower, which runs throughout and can write only to its `data/`. One of the four
loses its power and its disk just after `submit` has checked it, and is started again on an empty one.
Control: the follower can write to its whole folder.
"""

import shutil
import time

from harness.fleet import FOLDER, Site, init, need_running, roster, sign, start
from harness.network import Space
from harness.steps import CONTROL, MissedRace, Verdict, background, within

READ_ONLY = (
    'mount --bind "$0/data" "$0/data" && mount --rbind "$0" "$0" && '
    'mount -o remount,bind,ro "$0" && exec "$@"'
)


def case() -> Verdict:
    init("--nodes", 4, "--followers", 1)
    sites = *stayers, victim, new = [Site(it, Space()) for it in range(5)]
    (new.dir / "data").mkdir(exist_ok=True)
    if not CONTROL:
        new.host.enter = ["unshare", "--mount", "sh", "-c", READ_ONLY, str(new.dir)]
    start(sites)
    new.save(b"before")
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
    new.give_roster()
    if within(10, stayers[0].serves):
        return False, "the fleet served once the follower had the file"
    new.kill()
    new.start()
    serves = within(30, stayers[0].serves)
    need_running(sites)
    return True, f"down for 70 s. After a start with the new file, it served: {serves}"
