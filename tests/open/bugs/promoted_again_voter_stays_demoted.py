"""A voter serves again once its line is back.

Steps: a voter's line passes nothing outward. It is demoted to a follower, and promoted again. The line comes back.
Control: it is only demoted.
"""

import time

from harness.fleet import need_running, on_lines, sign, start, submit
from harness.network import Line
from harness.steps import CONTROL, MissedRace, Verdict, within


def case() -> Verdict:
    sites = first, *_, site = start(on_lines([Line(it) for it in range(5)]))
    site.save(b"before")
    site.host.drop("ip daddr != 127.0.0.1")
    sign("demote", 4, "--follower")
    if not CONTROL:
        sign("promote", 4)
    submit(first)
    time.sleep(4)
    if site.status().get("roster") == 0:
        raise MissedRace("the site did not hear of its demotion")
    site.host.drop()
    if within(40, site.serves):
        return False, "it served"
    need_running(sites)
    summary = site.status().get("summary")
    site.kill()
    site.start()
    mended = within(20, site.serves)
    return True, f"nothing for 40 s: {summary} After a restart it served: {mended}"
