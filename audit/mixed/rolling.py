"""A rolling upgrade from `--program` to `--next`, the way back, and the upgrade again, with no other fault.

The clients stay those of `--program`, and so does one light site. Only calls at a restarting node may fail.
"""

from functools import partial

from .changes import Changes
from .faults import JUDGED_SECONDS, SETTLE_SECONDS
from .record import now
from .sites import Site

READY_SECONDS = 120  # As long as deploy/upgrade waits.


class Rolling(Changes):
    def storms(self) -> None:
        for site in self.live():
            self.await_ready(site)
        self.wait(SETTLE_SECONDS)
        ready_since = dict.fromkeys(self.live(), now())
        self.wait(JUDGED_SECONDS)
        kept = self.one("light")
        for is_next in True, False, True:
            # The order stays the same, so that each site serves for a while between its restarts.
            for site in (it for it in self.live() if it is not kept):
                self.record.add("calm", start=ready_since[site], sites=[site.name])
                self.install([site], is_next)
                self.await_ready(site)
                ready_since[site] = now()
            self.wait(JUDGED_SECONDS)
        for site, start in ready_since.items():
            self.record.add("calm", start=start, sites=[site.name])

    def await_ready(self, site: Site) -> None:
        if not self.until(partial(site.answers, "/readyz"), READY_SECONDS):
            self.record.complain("stall", f"{site.name} is not ready")
