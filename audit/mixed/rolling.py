"""A rolling upgrade from `--program` to `--next`, a switch to its wire version, and the whole way back.

A voter and a light site are then upgraded again. There is no other fault, and only calls at a restarting
node may fail. The clients stay those of `--program`. So does one light site, until it is switched off: it
misses both switches, with the power that it has sold.
"""

import re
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
        self.ready_since = dict.fromkeys(self.live(), now())
        self.wait(JUDGED_SECONDS)
        kept = self.one("light")
        others = [site for site in self.live() if site is not kept]
        old = int(re.findall(r"Wire version: (\d+)", self.roster("show").stdout)[0])
        self.roll(others, is_next=True)
        refusal = self.roster("version", old + 1)
        assert refusal.returncode and "1 guest(s) would be left behind" in refusal.stderr, refusal
        self.switch_without(kept, old + 1)
        self.switch_without(kept, old)
        self.roll([*others, kept], is_next=False)
        self.roll([self.one("voter"), kept], is_next=True)
        for site in list(self.ready_since):
            self.end_calm(site)

    def roll(self, sites: list[Site], is_next: bool) -> None:
        for site in sites:
            self.end_calm(site)
            self.restart_on(site, is_next)
        self.wait(JUDGED_SECONDS)

    def switch_without(self, site: Site, version: int) -> None:
        self.end_calm(site)
        site.kill()
        self.note("roster version")
        # Its gateway may take a moment to see that it has gone.
        self.insist("version", version)
        self.wait(JUDGED_SECONDS)
        self.restart_on(site, is_next=True)
        self.wait(JUDGED_SECONDS)

    def end_calm(self, site: Site) -> None:
        self.record.add("calm", start=self.ready_since.pop(site), sites=[site.name])

    def restart_on(self, site: Site, is_next: bool) -> None:
        self.install([site], is_next)
        self.await_ready(site)
        self.ready_since[site] = now()

    def await_ready(self, site: Site) -> None:
        if not self.until(partial(site.answers, "/readyz"), READY_SECONDS):
            self.record.complain("stall", f"{site.name} is not ready")
