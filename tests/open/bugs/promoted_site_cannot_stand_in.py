"""A fleet outlasts the loss of one voter's disk, also as it grows.

Steps: four voters promote a follower, which runs throughout. One of the four loses its power and its disk just after
`submit` has checked it, and is started again on an empty one.
Control: the fifth site is added as a voter, and runs throughout.
"""

import shutil
import time
from pathlib import Path

from harness.fleet import (
    FOLDER,
    PROGRAM,
    Site,
    init,
    need_running,
    roster,
    sign,
    start,
)
from harness.steps import (
    CONTROL,
    MissedRace,
    Verdict,
    background,
    must,
    within,
)


def case() -> Verdict:
    init("--nodes", 4, "--followers", int(not CONTROL))
    sites = *stayers, victim, new = [Site(it) for it in range(5)]
    start(sites[: 4 if CONTROL else 5])
    stayers[0].save(b"before")
    key = "--key", new.dir / "public.key"
    if CONTROL:
        must(PROGRAM, "keygen", "--dir", new.dir)
        sign("add", *key, f"--address=127.0.0.1:{new.peer_port}")
        new.give_roster()
        new.start()
    else:
        sign("promote", 4, *key)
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
    if within(30, stayers[0].serves):
        return False, "the fleet served"

    # All that is left short of a restart: the newest file, and a start.
    shutil.copy(stayers[0].dir / "roster.toml", FOLDER)
    new.kill()
    new.give_roster()
    new.start()
    serves = within(30, stayers[0].serves)
    need_running(sites)
    last = Path(f"{new.dir.name}.log").read_text().splitlines()[-2:]
    return not serves, f"after a start with the new file, it served: {serves}; {last}"
