"""Fleets that grow under load, by keys that never run."""

import os

from ..market import RATING
from .changes import Changes
from .sites import BID_POOLS, Site, must

# The sites that join, and the slots that they get.
JOINING = {16_383: "light", 16_384: "light", 16_385: "follower"}
JOINING |= {65_535: "light", 65_536: "follower", 65_537: "light", 65_538: "voter"}
HOUR_MS = 3_600_000
# So many keys make a large change.
CROWD, ADMITTED_MAX = 4000, 16_384


class Growing(Changes):
    def make_keys(self, count: int) -> None:
        self.slots = self.next_slot()
        self.rate(*range(self.slots))
        must(self.fleet.program, "bench", "keys", count, "--dir", self.fleet.folder / "homes")

    def join(self, role: str) -> None:
        flags = ["--follower"] * (role == "follower") + ["--region=r0", "--key"]
        self.bring(role, self.slots, *(["admit", "--light"] if role == "light" else ["add", *flags]))
        self.rate(self.slots)
        self.slots += 1

    def rate(self, *slots: int) -> None:
        """Only sites that run are in the pools, as the manual advises for homes."""
        for pool in "line", *BID_POOLS:
            self.sign("pool", pool, *(f"--site={slot}={RATING}" for slot in slots))
        self.insist("submit")

    def sign_keys_up_to(self, slot: int) -> None:
        (keys := self.fleet.folder / f"homes/below-{slot}").mkdir()
        for number in range(self.slots, slot):
            os.link(self.fleet.folder / f"homes/public/home-{number}.key", keys / f"{number}.key")
        self.sign("admit", "--light", keys, f"--gap-ms={HOUR_MS}")
        self.slots = slot

    def load(self, site: Site) -> None:
        if site.role != "observer" and site.slot not in (owners := self.fleet.owners)[:]:
            owners[owners[:].index(-1)] = site.slot
        super().load(site)


class Wide(Growing):
    """Slots come to need over 14 and 16 bits."""

    def storms(self) -> None:
        self.make_keys(max(JOINING))
        for slot, role in JOINING.items():
            if slot > self.slots:
                self.sign_keys_up_to(slot)
                self.insist("submit", "--timeout-ms=30000")
            self.join(role)
        self.bring("observer", max(JOINING) + 1, "admit", "--observer")
        super().storms()


class Admission(Growing):
    """Faults strike while large changes go in, and while the light sites' total changes."""

    def storms(self) -> None:
        self.make_keys(ADMITTED_MAX)
        super().storms()

    def admit_crowd(self) -> None:
        if self.slots + CROWD < ADMITTED_MAX:
            self.note("crowd")
            self.sign_keys_up_to(self.slots + CROWD)
            self.submit()
            self.join(self.rng.choice(["light", "follower"]))

    def budget(self) -> None:
        """The lower total stretches the running sites' gaps to about half a second."""
        self.sign("limit", f"--total-bytes-per-second={self.rng.choice([25_000, 1_000_000])}")
        self.submit()
