"""An operator who takes the steps of docs/roster.md in a random order, and is interrupted in each.

Up to f voters may be down meanwhile. After each step, every member that runs must serve under the roster in
force, and that roster must have just the changes that were not refused.
"""

import re
import shutil
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from .changes import Changes
from .record import OPEN_PERIODS, Tail, now, period
from .sites import Fleet, Site, must

# Far more than a step needs, so that a busy machine fails none.
PATIENCE_SECONDS = 150
REFUSALS = "could not form a quorum", "takes no call"
WITHDRAWN_ALREADY = "nothing has been signed after it"
DEFAULT_PORT = 11400


class Manual(Changes):
    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self.tail = Tail(fleet.folder / "record")
        self.ports: dict[Site, int] = {}
        self.down: list[Site] = []

    def storms(self) -> None:
        self.check()
        steps = self.plan.faults.split() * self.plan.storms
        for step in self.rng.sample(steps, len(steps)):
            self.take_down()
            getattr(self, step)()
            self.check()
            self.bring_up()
        self.calm(has_victims=False)

    def up(self, *roles: str) -> list[Site]:
        return [site for site in self.live(*roles) if site not in self.down]

    def take_down(self) -> None:
        down = self.rng.sample(
            self.live("voter"), self.rng.choice([0, self.rng.randint(0, self.f()), self.f()])
        )
        if any(not site.is_hidden and site not in down for site in self.live("voter")):
            self.note("down", *down)
            self.down = down
            for site in down:
                site.kill()

    def bring_up(self) -> None:
        self.down = []
        self.heal()
        self.check()

    def fail(self, rule: str, what: object) -> None:
        self.record.complain(rule, str(what))
        raise AssertionError(what)

    def address(self, site: Site) -> str:
        return f"{site.ip}:{self.ports.get(site, DEFAULT_PORT)}"

    def listing(self, file: Path) -> tuple[int, dict[int, str]]:
        """A file's last roster: its number, and each member's address, or `light`."""
        shown = must(self.fleet.program, "roster", "show", "--roster", file)
        rows = re.findall(r"^  slot (\d+): (?:a )?(light|[\d.]+:\d+)", shown, re.MULTILINE)
        return int(shown.split()[1]), {int(slot): where for slot, where in rows}

    def check(self) -> None:
        """Every member that runs updates and scans, under the roster that the operator has made."""
        start, lacking = now(), {(site.name, kind) for site in self.up() for kind in ("scan", "update")}
        lacking -= {(site.name, "update") for site in self.up("observer")}

        def all_serve() -> bool:
            served = (it for it in self.tail.read() if it.get("status") == 200 and it["start"] > start)
            lacking.difference_update((it["site"], it["kind"]) for it in served)
            return not lacking

        if not self.until(all_serve, PATIENCE_SECONDS):
            self.fail("stall", f"these calls never end: {sorted(lacking)}")
        members = {it.slot: self.address(it) for it in self.live("voter")}
        members |= {it.slot: "light" for it in self.live("light")}
        expected = self.listing(self.fleet.file)[0], members

        def astray() -> dict[str, object]:
            saved = {site.name: self.listing(site.folder / "roster.toml") for site in self.up()}
            return {name: it for name, it in saved.items() if it != expected}

        if not self.until(lambda: not astray(), PATIENCE_SECONDS):
            self.fail("roster", f"expected {expected}, and got {astray()}")

    def interrupt(self, *words: object) -> None:
        """Begins the command, and kills it, the node that it talks to, or every node."""
        site, victim = self.rng.choice(self.up("voter")), self.rng.choice(["command", "node", "fleet"])
        self.note(f"interrupted {victim}", site)
        with site.host.entered():
            command = subprocess.Popen(
                [self.fleet.program, "roster", *map(str, words)],
                cwd=self.fleet.file.parent,
                env=site.environment,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        time.sleep(10 ** self.rng.uniform(-2, 0.5))
        for it in (killed := {"command": [], "node": [site], "fleet": self.up()}[victim]):
            it.kill()
        for it in killed:
            it.start()
        self.wait(self.rng.random() * bool(killed))
        command.kill()
        command.wait()

    def is_taken(self, *words: object, but: Sequence[Site]) -> bool:
        """Repeats the command until it succeeds, or is refused."""
        end = now() + PATIENCE_SECONDS
        while (done := self.roster(*words, but=[*but, *self.down])).returncode:
            if WITHDRAWN_ALREADY in done.stderr:
                break
            if any(it in done.stderr for it in REFUSALS):
                self.note("refused")
                return False
            if now() > end:
                self.fail("stall", f"roster {words}: {done.stderr}")
            self.wait(0.5)
        return True

    def change(self, *words: object, but: Sequence[Site] = ()) -> bool:
        """Signs a change, and submits it. A refused one is withdrawn. Says whether it came into force."""
        self.sign(*words)
        signed = self.roster("show").stdout
        self.fleet.is_withdrawing.value = True
        self.interrupt("submit")
        if not self.is_taken("submit", but=but):
            # The interrupted attempt may have been taken, in which case the change stays.
            self.insist("withdraw", but=[*but, *self.down])
        self.fleet.is_withdrawing.value = False
        return self.roster("show").stdout == signed

    def insist(self, *words: object, but: Sequence[Site] = ()) -> None:
        if not self.until(lambda: self.is_taken(*words, but=but), PATIENCE_SECONDS):
            self.fail("stall", f"roster {words} is refused")

    def new_site(self, role: str, slot: int, command: Sequence[object] = ("keygen",)) -> Site:
        """A site that is not yet listed."""
        site = Site(self.fleet, slot, role)
        site.is_gone.value = True
        if self.rng.random() < 0.3:
            site.hide()
        must(site.program, *command, "--dir", site.folder)
        return site

    def next_slot(self) -> int:
        """A site whose change was withdrawn never started, and took no slot."""
        return 1 + max(it.slot for it in self.fleet.sites if it.started_at and it.role != "observer")

    def welcome(self, site: Site) -> None:
        site.is_gone.value = False
        site.start()
        self.load(site)

    def restart_with_file(self, site: Site) -> None:
        site.kill()
        site.give(self.fleet.file)
        site.start()
        self.down = [it for it in self.down if it is not site]

    def remove(self, site: Site) -> None:
        self.record.add("shut-out", site=site.name)
        site.is_gone.value = True
        site.kill()

    def by_hand(self, site: Site, *words: object, old: Sequence[Site] = ()) -> None:
        address = [f"--address={self.address(site)}"] * (site.role == "voter")
        if self.change(*words, site.folder / "public.key", *address, but=old):
            for it in old:
                self.remove(it)
            site.give(self.fleet.file)
            self.welcome(site)

    def add(self) -> None:
        self.by_hand(self.new_site("voter", self.next_slot()), "add", "--region=r0", "--key")

    def admit(self) -> None:
        self.by_hand(self.new_site("light", self.next_slot()), "admit", "--light")

    def rekey(self) -> None:
        old = self.one("voter", "light")
        self.by_hand(self.new_site(old.role, old.slot), "rekey", old.slot, "--key", old=[old])

    def retire(self, role: str = "voter") -> None:
        site = self.one(role)
        if self.change("retire", site.slot, but=[site]):
            self.remove(site)

    def demote(self) -> None:
        (site := self.one("voter")).is_demoted.value = True
        if self.change("demote", site.slot, but=[site]):
            site.role = "light"
            self.restart_with_file(site)

    def readdress(self) -> None:
        site, port = self.one("voter"), self.rng.randrange(12000, 30000)
        if self.change("move", site.slot, f"--address={site.ip}:{port}", but=[site]):
            self.ports[site] = port
            self.restart_with_file(site)

    def operator(self) -> None:
        new = self.fleet.file.with_name(f"key-{now()}")
        if self.change("operator", f"--new-key={new}"):
            new.replace(new.with_name("operator.key"))

    def withdraw(self) -> None:
        self.fleet.is_withdrawing.value = True
        self.sign("retire", self.one("voter").slot)
        self.interrupt("withdraw")
        self.insist("withdraw")
        self.fleet.is_withdrawing.value = False

    def apply(self) -> None:
        """A host list with no ports adds a site that has run `join`, and retires those that are down."""
        (keys := self.fleet.folder / f"keys-{now()}").mkdir()
        site = self.new_site("voter", self.next_slot(), ("join", self.fleet.file))
        shutil.copy(site.folder / "public.key", keys / f"{site.ip}.key")
        self.welcome(site)
        rows = [f"{it.ip},r{it.slot % 2}\n" for it in self.up("voter")]
        self.fleet.file.with_name("hosts.csv").write_text("".join(rows))
        self.note("roster apply", site, *self.down)
        # No bid can reach this period before the step has ended, and it is a pool's 200 periods past them.
        free_from = f"--free-from={period() + OPEN_PERIODS + PATIENCE_SECONDS + 200}"
        command = "apply", "hosts.csv", f"--keys={keys}", "--retire", free_from, f"--wait={PATIENCE_SECONDS}"
        self.interrupt(*command)
        self.insist(*command, but=[site])
        for old in self.down:
            self.remove(old)
