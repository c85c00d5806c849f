"""What an operator does: changes of the roster, restarts after a disaster, and upgrades."""

import re
import shutil
import threading
import time
from collections.abc import Sequence

from ..market import LIMIT, RATING
from .archivist import read_ledgers
from .faults import SETTLE_SECONDS, Faults
from .record import OPEN_PERIODS, now, period
from .sites import BID_POOLS, Done, Mood, Site, must

QUICK_FAULTS = {"kill", "restart", "pause", "cut", "wipe", "blackout", "power", "image", "rebind"}
OVERTIME_SECONDS, CATCH_UP_SECONDS = 120, 30


class Changes(Faults):
    has_switched = False

    def storms(self) -> None:
        faults = [*self.plan.faults.split(), "mend", "heal", "heal"]
        deck: list[str] = []
        if self.plan.full_lists:
            for pool in BID_POOLS:
                self.sign("pool", pool, f"--periods={OPEN_PERIODS + 2}")
            self.submit()
        drawn = 0
        for left in reversed(range(self.plan.storms)):
            end = now() + self.plan.storm_seconds
            # A slow machine draws fewer faults in that time, so the last storm goes on until it has had all.
            while now() < end or (
                not left and now() < end + OVERTIME_SECONDS and (drawn < len(faults) or self.has_cases_left())
            ):
                deck, drawn = deck or self.rng.sample(faults, len(faults)), drawn + 1
                getattr(self, deck.pop())()
                self.wait(self.rng.choice([0.02, 0.1, 0.3, 0.6, 1.2, 2]))
            self.calm(has_victims=left > 0)
        if self.shelved:
            self.shelved.has_archive = True
            self.shelved.start()
        self.read_archives()

    def read_archives(self) -> None:
        if self.archives():
            self.fleet.mood.value = Mood.AT_REST
            self.wait(SETTLE_SECONDS)
            for site in self.archives():
                end = now() + CATCH_UP_SECONDS
                while not (is_current := read_ledgers(site)) and now() < end:
                    self.wait(SETTLE_SECONDS)
                if not is_current:
                    self.record.complain("stall", f"{site.name}'s archive stays behind")

    def has_cases_left(self) -> bool:
        """Whether a fault that the run needs has found no site to strike so far."""
        return False

    def roster(self, *words: object, but: Sequence[Site] = ()) -> Done:
        site = self.rng.choice([site for site in self.correct("voter") if site not in but])
        # Each --free-from is true, and as early as that allows.
        trust = ["--trust-free-from"] * (words[0] in ("submit", "restart"))
        return site.run(self.fleet.next or self.fleet.program, "roster", *words, *trust)

    def sign(self, *words: object) -> str:
        self.note(f"roster {words[0]}")
        done = self.roster(*words)
        assert done.returncode == 0, f"{words}: {done.stderr}"
        return done.stdout

    def insist(self, *words: object, but: Sequence[Site] = ()) -> None:
        end = now() + 60
        while (done := self.roster(*words, but=but)).returncode:
            self.heal()
            self.wait(0.5)
            if now() > end:
                self.record.complain("stall", f"roster {words}: {done.stderr}")
                raise TimeoutError(words)

    def submit(self, but: Sequence[Site] = (), first: str = "submit") -> None:
        """A fault strikes while the change goes in. Once that is mended, the change must come into force."""
        attempt = threading.Thread(target=lambda: self.roster(*first.split(), "--timeout-ms=3000", but=but))
        attempt.start()
        time.sleep(self.rng.uniform(0, 0.15))
        getattr(self, self.rng.choice([it for it in self.plan.faults.split() if it in QUICK_FAULTS]))()
        self.wait(self.rng.random())
        self.heal()
        attempt.join()
        self.insist("submit", but=but)

    def next_slot(self) -> int:
        return 1 + max(site.slot for site in self.fleet.sites if site.role != "observer")

    def bring(self, role: str, slot: int | None, *words: object, but: Sequence[Site] = ()) -> None:
        """Makes a site, signs `words` with its key, and starts it."""
        site = Site(self.fleet, self.next_slot() if slot is None else slot, role)
        site.is_gone.value = True
        if joins := self.rng.random() < 0.5:
            self.note("join", site)
            must(site.program, "join", "--dir", site.folder, self.fleet.file)
            site.start()
        else:
            must(site.program, "keygen", "--dir", site.folder)
        listens = role == "voter" or "--follower" in words
        self.sign(*words, site.folder / "public.key", *[f"--address={site.ip}:11400"] * listens)
        self.submit(but)
        for old in but:
            self.record.add("shut-out", site=old.name)
        if not joins:
            site.give(self.fleet.file)
        site.is_gone.value, site.is_faulty = False, role == "voter"
        site.start()
        self.load(site)
        for old in but:
            self.remove(old)
        if not self.until(lambda: site.answers("/healthz"), 40):
            self.record.complain("stall", f"{site.name} does not start")
        shutil.copy(self.fleet.file, site.first_file)

    def remove(self, site: Site) -> None:
        """Its process runs on under load for a while."""
        time.sleep(self.rng.random())
        site.is_gone.value = True
        site.kill()
        self.sign("settle", "--free-from", period() + OPEN_PERIODS + 1)
        self.insist("submit")

    def add(self) -> None:
        if self.spare() > len(self.thinned):
            self.one("voter").is_faulty = True  # It keeps the new site's place among the f.
            self.bring("voter", None, "add", "--region=r0", "--key")

    def admit(self) -> None:
        self.bring("light", None, "admit", "--light")

    def rekey(self) -> None:
        if self.spare() > len(self.thinned):
            (old := self.one("voter")).is_faulty = True
            self.bring("voter", old.slot, "rekey", old.slot, "--key", but=[old])

    def rekey_light(self) -> None:
        old = self.one("light")
        self.bring("light", old.slot, "rekey", old.slot, "--key", but=[old])

    def can_do_with_fewer(self) -> bool:
        return (len(self.live("voter")) - 2) // 3 > self.f() - self.spare() + len(self.thinned)

    def retire(self, role: str = "voter") -> None:
        if self.can_do_with_fewer() if role == "voter" else len(self.correct(role)) > 1:
            (site := self.one(role)).is_faulty = True
            self.sign("retire", site.slot)
            self.submit([site])
            self.record.add("shut-out", site=site.name)
            self.remove(site)

    def retire_light(self) -> None:
        self.retire("light")

    def demote(self) -> None:
        if self.can_do_with_fewer():
            site = self.one("voter")
            site.is_demoted.value = site.is_faulty = True
            self.sign("demote", site.slot)
            self.submit([site])
            site.kill()
            site.role, site.is_faulty = "light", False
            site.give(self.fleet.file)
            site.start()

    def move(self) -> None:
        self.sign("move", self.one("voter").slot, f"--region=r{self.rng.randrange(10**6)}")
        self.submit()

    def readdress(self) -> None:
        site = self.one("voter")
        self.sign("move", site.slot, f"--address={site.ip}:{self.rng.randrange(12000, 30000)}")
        self.submit([site])
        site.kill()
        site.give(self.fleet.file)
        site.start()

    def pool(self) -> None:
        self.sign(
            "pool", f"p{self.rng.randrange(10**6)}", "--limit=50", f"--site={self.one('voter').slot}=40"
        )
        self.submit()

    def lower_terms(self) -> None:
        """Lowers the pool's limit and ratings while their periods are on sale, and raises them again."""
        limit, rating = self.rng.choice([LIMIT // 2, LIMIT]), self.rng.choice([RATING // 4, RATING // 2])
        self.sign("pool", "line", f"--limit={limit}", f"--rating={rating}")
        self.submit()
        start = now()
        self.sign("settle", "--free-from", period() + OPEN_PERIODS)
        self.submit()
        self.wait(3)
        self.record.add("terms", start=start, limit=limit, rating=rating)
        self.sign("pool", "line", f"--limit={LIMIT}", f"--rating={RATING}", f"--free-from={period()}")
        self.submit()

    def periods(self) -> None:
        """Sites list fewer periods than are on sale, for a while."""
        for count in self.rng.randint(1, 3), 100:
            self.sign("pool", "line", f"--periods={count}")
            self.submit()
            self.wait(2)

    def operator(self) -> None:
        self.sign("operator", "--new-key=new.key")
        self.submit()
        self.fleet.file.with_name("new.key").replace(self.fleet.file.with_name("operator.key"))

    def apply(self) -> None:
        """A host list adds two sites that have run `join`, and retires one."""
        if not self.can_do_with_fewer() or len(self.live("voter")) > 10:
            return
        (old := self.one("voter")).is_faulty = True
        (keys := self.fleet.folder / f"keys-{now()}").mkdir()
        for site in (new := [Site(self.fleet, self.next_slot(), "voter") for _ in range(2)]):
            must(site.program, "join", "--dir", site.folder, self.fleet.file)
            shutil.copy(site.folder / "public.key", keys / f"{site.ip}.key")
            site.is_faulty = True
            site.start()
            self.load(site)
        rows = [f"{site.ip},r{site.slot % 2}\n" for site in self.live("voter") if site is not old]
        self.fleet.file.with_name("hosts.csv").write_text("".join(rows))
        self.note("roster apply", old, *new)
        command = f"apply hosts.csv --keys={keys} --retire --wait=40"
        self.submit([old, *new], first=command)
        self.insist(*command.split(), but=[old, *new])
        self.record.add("shut-out", site=old.name)
        self.remove(old)

    def change_while_away(self) -> None:
        """The voters change while one on a thin link has stopped voting."""
        self.calm(has_victims=False)
        self.thinned.append(site := self.one("voter"))
        said = len(site.log.read_text())
        site.limit(self.plan.thin_kbit)
        if self.until(lambda: "stops voting" in site.log.read_text()[said:], 30):
            for change in self.rng.sample([self.add, self.rekey, self.retire, self.demote], 2):
                before = self.fleet.file.read_text()
                change()
                if self.fleet.file.read_text() != before:
                    self.note("change while away", site)

    def limit(self) -> None:
        self.sign("limit", self.one("light").slot, "--value-bytes", self.rng.randint(257, 2048))
        self.submit()

    def tune(self) -> None:
        rounds = self.rng.choice([1, 10**9]) + self.rng.randrange(100)
        self.sign("set", f"poll_block={self.rng.choice([4, 5, 1000])}", f"cutter_rounds={rounds}")
        self.submit()

    def withdraw(self) -> None:
        self.fleet.is_withdrawing.value = True
        self.sign("move", self.one("voter").slot, "--region=withdrawn")
        self.refile()
        self.note("roster withdraw")
        self.insist("withdraw")
        self.fleet.is_withdrawing.value = False

    def disaster(self) -> None:
        """Every voter is salvaged at rest, so the restart may lose nothing."""
        self.heal()
        self.fleet.mood.value = Mood.AT_REST
        self.wait(10)
        views = []
        for site in self.correct("voter"):
            if not (done := site.run(site.program, "roster", "salvage")).returncode:
                views.append(site.log.with_suffix(".json"))
                views[-1].write_text(done.stdout)
        for site in self.live("voter"):
            site.kill()
        said = self.sign("restart", *views, "--free-from", period() + OPEN_PERIODS)
        view = next(view for view in views if str(view) in said)
        late = self.rng.sample(self.correct("voter"), max(0, self.spare()))
        for site in self.live("voter"):
            if self.rng.random() < 0.5:
                site.wipe()
            site.is_faulty |= site in late
            if site not in late:
                site.give(self.fleet.file)
                must(site.program, "roster", "begin", "--dir", site.folder, view)
        self.fleet.mood.value = Mood.USUAL
        self.heal()
        self.insist("submit")

    def install(self, sites: list[Site], is_next: bool) -> None:
        for site in sites:
            self.note("upgrade" if is_next else "downgrade", site)
            site.kill()
            site.is_upgraded.value = is_next
            site.program = self.fleet.next if is_next and self.fleet.next else self.fleet.program
            site.start()

    def running(self, is_next: bool, *roles: str) -> list[Site]:
        sites = [site for site in self.live(*roles) if (site.program == self.fleet.next) == is_next]
        return self.rng.sample(sites, len(sites))

    def upgrade(self) -> None:
        self.install(self.running(False)[:1], True)

    def downgrade(self) -> None:
        if not self.has_switched:
            self.install(self.running(True)[:1], False)

    def switch(self) -> None:
        """Puts the next wire version in force, with up to f voters left behind, and then upgrades those."""
        if self.has_switched or now() < self.plan.storm_seconds:
            return
        self.has_switched = True
        self.heal()
        self.install(self.running(False, "voter")[max(0, self.spare() - len(self.thinned)) :], True)
        self.wait(3)
        version = int(re.findall(r"Wire version: (\d+)", self.roster("show").stdout)[0]) + 1
        behind, command = self.running(False, "voter"), f"version {version} --leave-behind={self.f()}"
        self.submit(behind, first=command)
        if f"Wire version: {version}" not in self.roster("show").stdout:
            self.insist(*command.split(), but=behind)
        self.note("roster version", *behind)
        self.wait(3)
        self.install(behind, True)
