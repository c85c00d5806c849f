"""Light sites may write once a gap, however few of the voters they can dial.

Steps: 30 light sites can dial two of 25 voters. The gap is 3.2 s, as among 9,400 sites, and each writes every 5 s.
Got: many updates time out.
Control: they can dial every voter.
"""

import time

from harness.fleet import (
    Site,
    need_running,
    on_loopback,
    sign,
    start,
    start_guests,
    submit,
)
from harness.steps import CONTROL, Verdict, each

VOTERS, LIGHT, GAP, EVERY, WRITES = 25, 30, 3.2, 5, 6
# What the roster's total counts for a light site's largest update.
ENTRY_BYTES = 256 + 86


def case() -> Verdict:
    sites = on_loopback(VOTERS, light=LIGHT)
    voters, light = start(sites[:VOTERS]), sites[VOTERS:]
    sign("limit", "--total-bytes-per-second", int(LIGHT * ENTRY_BYTES / GAP))
    submit(voters[0])
    for site in light:
        site.give_roster()
    start_guests(light, hidden=[] if CONTROL else voters[2:])
    for site in light:
        site.save(b"charge")
    began = time.monotonic() + EVERY

    def count_failures(site: Site) -> int:
        first, failed = began + EVERY * light.index(site) / LIGHT, 0
        for turn in range(WRITES):
            time.sleep(max(0, first + EVERY * turn - time.monotonic()))
            failed += not site.update(b"charge")
        return failed

    failed = sum(each(count_failures, light))
    need_running(sites)
    return failed > 0, f"{failed} of {LIGHT * WRITES} updates failed"
