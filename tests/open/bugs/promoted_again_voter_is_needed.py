"""A fleet serves once the line of a voter that it needs is back, though its roster has no certificate yet.

Steps: a voter's line passes nothing outward. It is demoted to a follower, and promoted again. Another voter dies as
the promotion is taken, so that the new roster has a hand-over and no quorum. The line comes back.
Control: the other voter is started again.
"""

import time

from harness.fleet import need_running, on_lines, roster, sign, start, submit
from harness.network import Line
from harness.steps import CONTROL, MissedRace, Verdict, background, reach, within


def case() -> Verdict:
    sites = first, *_, victim, site = start(on_lines([Line(it) for it in range(5)]))
    site.save(b"before")
    site.host.drop("ip daddr != 127.0.0.1")
    sign("demote", 4, "--follower")
    submit(first)
    reach(lambda: site.status().get("roster") == 1, "the site hears of its demotion")
    sign("promote", 4)

    # The fleet is idle, so a write shows that the change has been checked and taken.
    time.sleep(2)
    log = victim.dir / "data/log"
    written, end = log.stat().st_mtime_ns, time.monotonic() + 30
    background(lambda: roster("submit", at=first))
    while log.stat().st_mtime_ns == written and time.monotonic() < end:
        time.sleep(0.0005)
    victim.kill()
    if not within(20, lambda: first.status().get("roster") == 2):
        raise MissedRace("the change was not taken")
    site.host.drop()
    if CONTROL:
        victim.start()
    serves = within(40, site.serves)
    need_running([it for it in sites if it != victim])
    return not serves, f"it served: {serves}. {site.status().get('summary')}"
