"""No step of the manual takes a fleet down, even if it is interrupted.

Steps: a fleet with hidden sites and a light site takes each step in a random order. Its first command is killed
at a random moment, perhaps with a node or the whole fleet, and is then run again. Set SEED and ROUNDS for more.
After each step, every running member must be listed at its address, serve under the roster in force, and show each acknowledged value.
Control: nothing is interrupted.
"""

import itertools
import os
import random
import shutil
import subprocess
import time
from dataclasses import dataclass

from harness.fleet import (
    FOLDER,
    PEER_PORT,
    PROGRAM,
    Site,
    join,
    kill,
    on_lines,
    roster,
    sign,
    start,
    value,
)
from harness.network import Line
from harness.steps import CONTROL, SET_UP_SECONDS, Verdict, must, within

RANDOM = random.Random(int(os.environ.get("SEED", "1")))
# So many public voters stay where they are, so that no command waits for idle guests.
FOUNDERS = 3


class Stuck(Exception):
    """A step has not ended as the manual says."""


@dataclass
class Voter:
    site: Site
    line: Line


class Fleet:
    def __init__(self) -> None:
        lines = [Line(it, it >= FOUNDERS) for it in range(6)]
        *sites, self.light = start(on_lines(lines[:5], light=lines[5:]))
        self.voters = {it.number: Voter(it, lines[it.number]) for it in sites}
        self.numbers, self.slots = itertools.count(6), itertools.count(6)
        self.gaps = itertools.cycle(range(10, 19))
        self.saved: dict[int, bytes] = {}

    def sites(self) -> dict[int, Site]:
        return {slot: it.site for slot, it in self.voters.items()} | {5: self.light}

    def newcomer(self) -> Voter:
        number = next(self.numbers)
        line = Line(number, RANDOM.random() < 0.5)
        return Voter(Site(number, line.host), line)

    def pick(self) -> int:
        return RANDOM.choice([it for it in self.voters if it >= FOUNDERS])

    def carry_out(self, *words: str) -> None:
        at = self.voters[RANDOM.randrange(FOUNDERS)].site
        victims = RANDOM.choice([[], [at], [*self.sites().values()]])
        delay = RANDOM.random() ** 2 / 2
        if not CONTROL:
            command = [*at.host.enter, PROGRAM, "roster", *words, "--node", at.url]
            with subprocess.Popen(command, cwd=FOLDER) as first:
                time.sleep(delay)
                first.kill()
            kill(victims)
            for site in victims:
                site.start()

        def is_done() -> bool:
            done = roster(*words, at=at)
            # That is what `withdraw` says if its first run has ended.
            return (
                done.returncode == 0 or "nothing has been signed after" in done.stderr
            )

        if not within(SET_UP_SECONDS, is_done):
            raise Stuck(roster(*words, at=at).stderr)

    def apply(self, voters: list[Voter]) -> None:
        """The list gives no ports, so each site keeps its own."""
        known = self.voters.values()
        rows = (
            f"{it.line.address},{'' if it in known else PEER_PORT}\n" for it in voters
        )
        (FOLDER / "hosts.csv").write_text("host,port\n" + "".join(rows))
        (FOLDER / "keys").mkdir(exist_ok=True)
        for it in voters:
            shutil.copy(
                it.site.dir / "public.key", FOLDER / f"keys/{it.line.address}.key"
            )
        self.carry_out("apply", "hosts.csv", "--keys=keys", "--retire", "--wait=20")

    def add(self) -> None:
        if len(self.voters) < 3 * FOUNDERS:
            new = self.newcomer()
            new.site = join(new.site.number, new.line.host)
            self.apply([*self.voters.values(), new])
            self.voters[next(self.slots)] = new

    def retire(self) -> None:
        if len(self.voters) > FOUNDERS + 1:
            old = self.voters.pop(self.pick())
            self.apply([*self.voters.values()])
            old.site.kill()

    def rekey(self) -> None:
        slot = self.pick()
        old = self.voters[slot]
        new = Site(next(self.numbers), old.line.host)
        must(PROGRAM, "keygen", "--dir", new.dir)
        sign("rekey", slot, "--key", new.dir / "public.key")
        self.carry_out("submit")
        old.site.kill()
        self.seat(slot, Voter(new, old.line))

    def move(self) -> None:
        slot, new = self.pick(), self.newcomer()
        sign("move", slot, f"--address={new.line.address}:{PEER_PORT}")
        self.carry_out("submit")
        self.voters[slot].site.kill()
        shutil.copytree(self.voters[slot].site.dir, new.site.dir)
        self.seat(slot, new)

    def seat(self, slot: int, voter: Voter) -> None:
        voter.site.give_roster()
        voter.site.start()
        self.voters[slot] = voter

    def withdraw(self) -> None:
        sign("set", "poll_gap_ms=9")
        self.carry_out("withdraw")

    def change_while_one_is_off(self) -> None:
        slot = self.pick()
        off = self.voters.pop(slot)
        off.site.kill()
        sign("set", f"poll_gap_ms={next(self.gaps)}")
        self.carry_out("submit")
        off.site.start()
        self.voters[slot] = off

    def check(self, text: bytes) -> None:
        shown = sign("show")
        number = int(shown.split()[1])
        if any(
            f"{it.line.address}:{PEER_PORT}" not in shown for it in self.voters.values()
        ):
            raise Stuck(f"a voter is not listed where it runs: {shown}")
        for slot, site in self.sites().items():
            self.check_site(slot, site, number, text)

    def check_site(self, slot: int, site: Site, number: int, text: bytes) -> None:
        view = within(SET_UP_SECONDS, site.scan)
        if not view or not within(SET_UP_SECONDS, lambda: site.update(text)):
            raise Stuck(f"slot {slot} does not serve: {site.status()}")
        if any(value(view, at) != saved for at, saved in self.saved.items()):
            raise Stuck(f"slot {slot} shows {view} after {self.saved}")
        if not within(SET_UP_SECONDS, lambda: site.status().get("roster") == number):
            raise Stuck(f"slot {slot} is not under roster {number}")
        self.saved[slot] = text


def case() -> Verdict:
    fleet = Fleet()
    steps = [
        fleet.add,
        fleet.retire,
        fleet.rekey,
        fleet.move,
        fleet.withdraw,
        fleet.change_while_one_is_off,
    ]
    steps *= int(os.environ.get("ROUNDS", "1"))
    RANDOM.shuffle(steps)
    for count, step in enumerate(steps):
        try:
            step()
            fleet.check(f"after step {count}".encode())
        except Stuck as why:
            return True, f"step {count}, {step.__name__}: {why}"
    return False, f"the fleet served after each of {len(steps)} steps"
