"""Steps for the scripts in which a voter loses its disk while a follower is promoted."""

import shutil
import time

from harness.fleet import FOLDER, Site, need_running, roster
from harness.steps import MissedRace, Verdict, background, within


def lose_disk_in_submit(victim: Site, at: Site, number: int) -> None:
    """Submits roster `number`, kills `victim` once that has checked it, and starts it on an empty disk."""
    time.sleep(2)
    # The fleet is idle, so a write shows that the change has been checked and taken.
    log = victim.dir / "data/log"
    written, end = log.stat().st_mtime_ns, time.monotonic() + 30
    background(lambda: roster("submit", at=at))
    while log.stat().st_mtime_ns == written and time.monotonic() < end:
        time.sleep(0.0005)
    victim.kill()
    if not within(20, lambda: at.status().get("roster") == number):
        raise MissedRace("the change was not taken")
    shutil.rmtree(victim.dir / "data")
    victim.start()


def serves_after_a_start(sites: list[Site]) -> bool:
    """Starts the last site with the newest file, which is all that is left short of a restart."""
    first, *_, new = sites
    shutil.copy(first.dir / "roster.toml", FOLDER)
    new.kill()
    new.give_roster()
    new.start()
    serves = within(30, first.serves)
    need_running(sites)
    return serves


def stayed_down(sites: list[Site]) -> Verdict:
    """The bug's verdict, which says whether a start of the promoted site helps."""
    return (
        True,
        f"down for 70 s. After a start with the new file, it served: {serves_after_a_start(sites)}",
    )
