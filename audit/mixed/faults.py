"""Faults of processes, disks and links. Each lasts until a later one mends it, so they overlap."""

import multiprocessing
import time
from collections.abc import Callable
from multiprocessing.process import BaseProcess

from .load import serve
from .record import now
from .sites import Fleet, Mood, Site, must

SETTLE_SECONDS, JUDGED_SECONDS = 6, 6
RIGHTFUL_ENDS = "has retired this node", "puts wire version"


class Faults:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.plan, self.rng, self.record = fleet, fleet.plan, fleet.rng, fleet.record
        self.live, self.correct = fleet.live, fleet.correct
        self.loads: list[BaseProcess] = []
        self.thinned: list[Site] = []
        self.shelved: Site | None = None
        self.noted: set[str] = set()

    def load(self, site: Site) -> None:
        self.loads.append(multiprocessing.get_context("fork").Process(target=serve, args=(self.fleet, site)))
        self.loads[-1].start()

    def end(self) -> None:
        self.fleet.mood.value = Mood.OVER
        self.fleet.is_withdrawing.value = False
        for load in self.loads:
            load.join(20)
            load.kill()
        for site in self.fleet.sites:
            site.kill()
            site.kill_archive()

    def note(self, what: str, *sites: Site) -> None:
        self.noted.add(what)
        self.record.add("fault", what=what, sites=[site.name for site in sites])

    def f(self) -> int:
        return (len(self.live("voter")) - 1) // 3

    def spare(self) -> int:
        return self.f() - sum(bool(site.is_faulty or site.lie) for site in self.live("voter"))

    def some(self) -> list[Site]:
        """Up to f+1 voters, since only progress may depend on how many are down."""
        guests = [site for site in self.live("follower", "light", "observer") if self.rng.random() < 0.3]
        return self.rng.sample(self.live("voter"), self.rng.randint(1, self.f() + 1)) + guests

    def one(self, *roles: str) -> Site:
        return self.rng.choice(self.correct(*roles))

    def wait(self, seconds: float) -> None:
        self.until(lambda: False, seconds)

    def until(self, holds: Callable[[], bool], seconds: float) -> bool:
        end = now() + seconds
        while not (has_held := holds()) and now() < end:
            time.sleep(max(0, min(0.1, end - now())))
            for site in self.live():
                self.look_at(site)
        return has_held

    def look_at(self, site: Site) -> None:
        if site.process and site.process.poll() is not None:
            last_words, site.process = site.log.read_text(errors="replace")[-350:], None
            if not site.lie and not any(why in last_words for why in RIGHTFUL_ENDS):
                self.record.complain("crash", f"{site.name}: {last_words}")
        if site.archive and site.archive.poll() is not None:
            site.archive = None
            self.record.complain(
                "crash", f"{site.name}'s archive: {site.log.read_text(errors='replace')[-350:]}"
            )
        if site.is_faulty and site.process and not site.is_paused and now() > site.started_at + 6:
            site.is_faulty = not site.answers("/readyz")

    def split(self, side: list[Site], is_one_way: bool = False) -> None:
        links = {(a.number, b.number) for a in side for b in self.fleet.sites if b not in side}
        self.fleet.network.cut(links | {(b, a) for a, b in links if not is_one_way})

    def mend(self, sites: list[Site] | None = None) -> None:
        for site in sites or self.some():
            site.pause(False)
            site.pause_archive(False)
            site.start()

    def heal(self) -> None:
        self.split([])
        self.mend(self.live())

    def kill(self) -> list[Site]:
        self.note("kill", *(sites := self.some()))
        for site in sites:
            site.kill()
        return sites

    def restart(self) -> None:
        self.mend(self.kill())

    def restart_guests(self) -> None:
        self.note("restart_guests", *(sites := self.correct("follower", "light", "observer")))
        for site in sites:
            site.kill()
        self.mend(sites)

    def refile(self) -> None:
        """Sites restart with the operator's file, which may be ahead of their disks."""
        for site in self.kill():
            site.give(self.fleet.file)
            site.start()

    def pause(self) -> None:
        self.note("pause", *(sites := self.some()))
        for site in sites:
            site.pause()

    def cut(self) -> None:
        self.note("cut", *(sites := self.some()))
        self.split(sites, is_one_way=self.rng.random() < 0.3)

    def rebind(self) -> None:
        """Every NAT forgets its paths, so each flow gets a new port."""
        self.note("rebind")
        for site in self.live():
            if site.is_hidden:
                site.run("conntrack", "-F").check_returncode()

    def thin(self, starves: bool = False) -> None:
        """A voter's link becomes thin, or a slow one recovers. It takes a node seconds to notice either."""
        site = self.one("voter")
        if site in self.thinned:
            self.thinned.remove(site)
            site.recover()
        elif len(self.thinned) < self.f() - self.plan.liars:
            self.note("starve" if starves else "thin", site)
            self.thinned.append(site)
            site.starve() if starves else site.limit(self.plan.thin_kbit)
        self.heal()
        self.wait(4)

    def starve(self) -> None:
        self.thin(starves=True)

    def wipe(self) -> None:
        if self.spare() > 0:
            self.note("wipe", site := self.one("voter"))
            site.wipe()
            site.is_faulty = True
            site.start()

    def copy(self, is_trusted: bool = False) -> None:
        """Restores a voter's backup, if any has one, and backs another up."""
        backups = {site: site.log.with_suffix(".backup") for site in self.correct("voter")}
        if (saved := [site for site in backups if backups[site].exists()]) and self.spare() > 0:
            self.note("image" if is_trusted else "copy", site := self.rng.choice(saved))
            site.wipe()
            must("cp", "-a", backups[site], site.folder / "data")
            if is_trusted:
                site.run(site.program, "trust-copy", "--dir", site.folder)
            site.is_faulty = True
            site.start()
        if (site := self.one("voter")) not in saved and (site.folder / "data").exists():
            site.kill()
            must("cp", "-a", site.folder / "data", backups[site])
            site.start()

    def image(self) -> None:
        self.copy(is_trusted=True)

    def wipe_guest(self) -> None:
        self.note("wipe_guest", site := self.one("follower", "light"))
        site.wipe()
        site.start()

    def old_guest(self) -> None:
        """A guest starts again from the first file that it had."""
        if not (site := self.one("follower", "light", "observer")).is_demoted.value:
            self.note("old_guest", site)
            site.kill()
            (site.folder / "roster.proof").unlink(missing_ok=True)
            site.give(site.first_file)
            site.start()

    def archives(self) -> list[Site]:
        return [site for site in self.live() if site.has_archive]

    def kill_archive(self) -> Site:
        self.note("kill_archive", site := self.rng.choice(self.archives()))
        site.kill_archive()
        return site

    def pause_archive(self) -> None:
        self.note("pause_archive", site := self.rng.choice(self.archives()))
        site.pause_archive()

    def shelve_archive(self) -> None:
        """One archive stays away for so long that light sites forget what they have sold."""
        if len(self.archives()) == self.plan.archives:
            self.shelved = self.kill_archive()
            self.shelved.has_archive = False

    def drop_index(self) -> None:
        (self.kill_archive().folder / "history/index.redb").unlink(missing_ok=True)

    def blackout(self, sites: list[Site] | None = None) -> None:
        sites = sites or self.live()
        if self.rng.random() < 0.25:
            self.fleet.mood.value = Mood.AT_REST
            time.sleep(0.4)
        for site in sites:
            site.pause()
            site.pause_archive()
        self.note("power" if self.plan.own_disks else "blackout", *sites)
        for site in sites:
            site.cut_power()
        # A new update would hide the loss of the last.
        self.fleet.mood.value = self.rng.choice([Mood.USUAL, Mood.NO_UPDATES])
        for site in self.rng.sample(sites, len(sites)):
            time.sleep(self.rng.uniform(0, 0.05))
            site.start()
        self.wait(self.rng.uniform(0, 2))
        self.fleet.mood.value = Mood.USUAL

    def power(self) -> None:
        self.blackout(self.some() if self.rng.random() < 0.4 else None)

    def calm(self, has_victims: bool) -> None:
        """Mends everything, and may take out as many voters as may fail. Every call at the rest must end."""
        self.heal()
        if self.thinned:
            while self.thinned:
                self.thinned.pop().recover()
            self.wait(SETTLE_SECONDS)
        if not self.until(lambda: not any(site.is_faulty for site in self.live()), 60):
            self.record.complain("stall", f"not ready: {[it.name for it in self.live() if it.is_faulty]}")
        victims = self.rng.sample(self.correct("voter"), max(0, self.spare()) * has_victims)
        if all(site.is_hidden or site in victims for site in self.correct("voter")):
            victims = []
        how = self.rng.choice(["kill", "pause", "cut"])
        self.split(victims * (how == "cut"))
        for site in victims * (how != "cut"):
            getattr(site, how)()
        self.note(f"calm after {how}", *victims)
        self.wait(SETTLE_SECONDS)
        self.judge([site for site in self.correct() if site not in victims], JUDGED_SECONDS)

    def judge(self, sites: list[Site], seconds: float) -> None:
        start = now()
        self.wait(seconds)
        self.record.add("calm", start=start, sites=[site.name for site in sites])
