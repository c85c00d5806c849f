"""A fleet that grows under load, by keys that never run, until slots need over 14 and 16 bits."""

import os

from ..market import RATING
from .changes import Changes
from .sites import BID_POOLS, Site, must

# The sites that join, and the slots that they get.
JOINING = {16_383: "light", 16_384: "light", 16_385: "follower"}
JOINING |= {65_535: "light", 65_536: "follower", 65_537: "light", 65_538: "voter"}
HOUR_MS = 3_600_000


class Wide(Changes):
    def storms(self) -> None:
        self.slots = super().next_slot()
        self.rate(*range(self.slots))
        must(self.fleet.program, "bench", "keys", max(JOINING), "--dir", self.fleet.folder / "homes")
        for slot, role in JOINING.items():
            self.fill_up_to(slot)
            flags = ["--follower"] * (role == "follower") + ["--region=r0", "--key"]
            self.bring(role, slot, *(["admit", "--light"] if role == "light" else ["add", *flags]))
            self.rate(slot)
            self.slots += 1
        self.bring("observer", max(JOINING) + 1, "admit", "--observer")
        super().storms()

    def rate(self, *slots: int) -> None:
        """Only sites that run are in the pools, as the manual advises for homes."""
        for pool in "line", *BID_POOLS:
            self.sign("pool", pool, *(f"--site={slot}={RATING}" for slot in slots))
        self.insist("submit")

    def fill_up_to(self, slot: int) -> None:
        if slot > self.slots:
            (keys := self.fleet.folder / f"homes/below-{slot}").mkdir()
            for number in range(self.slots, slot):
                os.link(self.fleet.folder / f"homes/public/home-{number}.key", keys / f"{number}.key")
            self.sign("admit", "--light", keys, f"--gap-ms={HOUR_MS}")
            self.insist("submit", "--timeout-ms=30000")
            self.slots = slot

    def load(self, site: Site) -> None:
        if site.role != "observer" and site.slot not in (owners := self.fleet.owners)[:]:
            owners[owners[:].index(-1)] = site.slot
        super().load(site)
