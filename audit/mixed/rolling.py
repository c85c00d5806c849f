"""A rolling upgrade from `--program` to `--next`, a switch to its wire version, and the whole way back.

The fleet is then upgraded again, and uses what the old version cannot hold, so the way back must be refused.
There is no other fault, and only calls at a restarting node may fail. The clients stay those of `--program`.
So does one light site, until it is switched off: it misses the switch, with the power that it has sold.
While it is off again, the way back must be undone, since the old release would erase its claims.
"""

import re
from functools import partial

from .cases import expect
from .changes import Changes
from .faults import JUDGED_SECONDS, SETTLE_SECONDS
from .guards import call
from .record import now, period
from .sites import Site, must

READY_SECONDS = 120  # As long as deploy/upgrade waits.


def has_version_9(site: Site) -> bool:
    status, answer = call(site, "GET /v1/status")
    return status == 200 and answer["wire_version"] >= 9


class Rolling(Changes):
    def begin_calm(self) -> None:
        for site in self.live():
            self.await_ready(site)
        self.wait(SETTLE_SECONDS)
        self.ready_since = dict.fromkeys(self.live(), now())
        self.wait(JUDGED_SECONDS)

    def storms(self) -> None:
        self.begin_calm()
        kept = self.one("light")
        others = [site for site in self.live() if site is not kept]
        old = int(re.findall(r"Wire version: (\d+)", self.roster("show").stdout)[0])
        self.roll(others, is_next=True)
        refusal = self.roster("version", old + 1)
        assert refusal.returncode and "1 guest(s) would be left behind" in refusal.stderr, refusal
        expect(
            kept, "way-back", re.search(rf"cannot follow.*: {kept.slot}\b", refusal.stdout), refusal.stdout
        )
        self.switch_without(kept, old + 1)
        self.go_back_only_with(kept, old)
        self.roll([*others, kept], is_next=False)
        self.roll(first := [self.one("voter"), kept], is_next=True)
        self.roll([site for site in others if site not in first], is_next=True)
        self.insist("version", old + 1)
        self.close_the_way_back(old, kept)
        self.expect_sales()
        self.wait(JUDGED_SECONDS)
        for site in list(self.ready_since):
            self.end_calm(site)

    def close_the_way_back(self, old: int, seller: Site) -> None:
        def refuses(words: str) -> None:
            done = self.roster("version", old)
            expect(seller, "way-back", done.returncode and words in done.stderr, done)
            expect(
                seller, "way-back", f"Wire version: {old + 1}" in self.roster("show").stdout, "it was signed"
            )

        bid = {"id": "kept", "legs": [{"pool": "line", "from": period() + 100, "amounts": [1, 2]}]}
        status, answer = call(seller, "POST /v1/bids?timeout_ms=20000", bid)
        assert status == 200 and answer["granted"], answer
        refuses(f"cannot list: {seller.slot}.")
        assert call(seller, "POST /v1/bids/kept/give-back?timeout_ms=20000", {})[0] == 200
        must(seller.program, "keygen", "--dir", new := self.fleet.folder / "follower")
        self.sign(
            "add", "--follower", "--region=r0", "--key", new / "public.key", "--address=192.0.2.20:11400"
        )
        self.insist("submit")
        refuses("cannot go back")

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
        self.expect_sales()
        self.wait(JUDGED_SECONDS)

    def expect_sales(self) -> None:
        """Each light site must sell from when it shows wire version 9, until the way back begins."""
        for site in self.live():
            if site.role == "light":
                site.may_sell.value = self.until(partial(has_version_9, site), READY_SECONDS)
                expect(site, "way-back", site.may_sell.value, "it never showed the new version")

    def go_back_only_with(self, seller: Site, old: int) -> None:
        bid = {"id": "sold", "legs": [{"pool": "line", "from": period() + 100, "amounts": [1]}]}
        status, answer = call(seller, "POST /v1/bids?timeout_ms=20000", bid)
        assert status == 200 and answer["granted"], answer
        assert call(seller, "POST /v1/bids/sold/give-back?timeout_ms=20000", {})[0] == 200
        self.end_calm(seller)
        seller.kill()
        for site in self.fleet.sites:
            site.may_sell.value = False
        self.note("roster version")
        done = self.roster("version", old)
        expect(seller, "way-back", done.returncode and "has not gone back" in done.stderr, done)
        expect(seller, "way-back", f"Wire version: {old + 1}" in self.roster("show").stdout, "it stays")
        self.restart_on(seller, is_next=True)
        self.wait(JUDGED_SECONDS)
        self.insist("version", old)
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


class RollAndBack(Rolling):
    """Between two releases of one wire version: to the next, back, and to the next again."""

    def storms(self) -> None:
        self.begin_calm()
        for is_next in True, False, True:
            self.roll(self.rng.sample(self.live(), len(self.live())), is_next)
        for site in list(self.ready_since):
            self.end_calm(site)
        self.read_archives()

    def restart_on(self, site: Site, is_next: bool) -> None:
        """Its archive then starts on that release too."""
        site.kill_archive()
        super().restart_on(site, is_next)
