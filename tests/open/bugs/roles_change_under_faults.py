"""No fault in a change of roles takes a fleet down, and no restart loses what a disk holds.

Steps: seven sites take random steps. A demotion, a promotion or an `apply` meets kills, a blackout, cut links, full disks or
a lost disk, at a random write of that change. Once the fault has ended, the fleet must serve with no command.
In a disaster most voters lose their disks, and the manual's restart may carry out a change of roles too.
After each step, every site must serve in its role, and show each value that was acknowledged, or that a disk has kept.
Set SEED and ROUNDS for more.
Control: there is no fault, and no disaster.
"""

import itertools
import os
import random
import resource
import shutil
import signal
import subprocess
import time
from collections.abc import Callable

from harness.fleet import (
    FOLDER,
    PEER_PORT,
    PROGRAM,
    ROSTER,
    Site,
    kill,
    on_lines,
    roster,
    sign,
    start,
    value,
)
from harness.network import MIDDLE, Line
from harness.steps import (
    CONTROL,
    SET_UP_SECONDS,
    Done,
    Verdict,
    each,
    must,
    run,
    within,
)

RANDOM = random.Random(int(os.environ.get("SEED", "1")))
SITES = 7
# After so many rounds a log has each value whole, and not as a shard.
ROUNDS_TO_BE_WHOLE = 40


class Stuck(Exception):
    """A step has not ended as the manual says."""


def demand(test: Callable[[], object], what: Callable[[], str]) -> None:
    if not within(SET_UP_SECONDS, test):
        raise Stuck(what())


def succeed(command: Callable[[], Done]) -> None:
    demand(lambda: command().returncode == 0, lambda: command().stderr)


def faults_of(voters: set[int]) -> int:
    return (len(voters) - 1) // 3


def some(slots: set[int], count: int) -> set[int]:
    return set(RANDOM.sample(sorted(slots), min(count, len(slots))))


def limit_files(site: Site, size: int) -> None:
    if site.runs():
        limits = size, resource.RLIM_INFINITY
        resource.prlimit(site.process.pid, resource.RLIMIT_FSIZE, limits)


class Fleet:
    def __init__(self) -> None:
        self.lines = [Line(it) for it in range(SITES)]
        for line in self.lines:
            # A write past the limit then fails, as on a full disk.
            line.host.enter += ["env", "--ignore-signal=XFSZ"]
        self.sites = start(on_lines(self.lines))
        self.voters = set(range(SITES))
        self.counts = itertools.count(1)
        # Every slot has this count, and each site's log has the count from its last time as a voter.
        self.count, self.logged = 0, dict[int, int]()
        (FOLDER / "keys").mkdir()
        for site, line in zip(self.sites, self.lines, strict=True):
            shutil.copy(site.dir / "public.key", FOLDER / f"keys/{line.address}.key")

    def of(self, slots: set[int]) -> list[Site]:
        return [self.sites[it] for it in sorted(slots)]

    def followers(self) -> set[int]:
        return set(range(SITES)) - self.voters

    def sign_demotion(self) -> set[int]:
        """Returns the voters that stay. Often the others are a quorum by themselves."""
        most = len(self.voters) - 2
        leaving = some(self.voters, RANDOM.choice([most, RANDOM.randint(1, most)]))
        sign("demote", "--follower", *leaving)
        return self.voters - leaving

    def sign_promotion(self) -> set[int]:
        (slot,) = some(self.followers(), 1)
        sign("promote", slot)
        return self.voters | {slot}

    def sign_change(self) -> set[int]:
        may_demote = len(self.voters) > 2 and RANDOM.random() < 0.7
        if may_demote or not self.followers():
            return self.sign_demotion()
        return self.sign_promotion()

    def submit(self) -> None:
        self.carry_out(self.sign_change(), "submit")

    def apply(self) -> None:
        staying = some(self.voters, RANDOM.randint(2, len(self.voters)))
        voters = staying | some(self.followers(), RANDOM.randint(1, SITES))
        rows = (
            f"{line.address},{PEER_PORT},{'voter' if slot in voters else 'follower'}\n"
            for slot, line in enumerate(self.lines)
        )
        (FOLDER / "hosts.csv").write_text("host,port,role\n" + "".join(rows))
        self.carry_out(voters, "apply", "hosts.csv", "--keys=keys", "--wait=20")

    def carry_out(self, voters: set[int], *words: str) -> None:
        (at,) = self.of(some(self.voters, 1))
        (watched,) = self.of(some(self.voters, 1))
        writes, fault = RANDOM.randint(1, 8), self.choose_fault(voters)
        print(f"{words[0]}: {self.voters} to {voters} at {at.number}, write {writes}")
        command = [*at.host.enter, PROGRAM, "roster", *words, "--node", at.url]
        with subprocess.Popen(command, cwd=FOLDER, stdout=subprocess.DEVNULL) as first:
            await_writes(watched, writes, first)
            if not CONTROL:
                fault()
            first.kill()
        for site in self.sites:
            if not site.runs():
                site.start()
        (stayer,) = self.of(some(self.voters & voters, 1))
        demand(stayer.scan, lambda: f"the fleet stays down: {stayer.status()}")
        succeed(lambda: roster(*words, at=stayer))
        self.voters = voters

    def choose_fault(self, voters: set[int]) -> Callable[[], None]:
        """Most faults aim at those that stay, who then miss the hand-over."""
        among = RANDOM.choice([self.voters & voters, self.voters & voters, self.voters])
        victims = some(among, max(1, faults_of(self.voters)))
        faults = [self.crash, self.cut, self.fill, self.black_out, self.hand_out]
        if min(faults_of(self.voters), faults_of(voters)) > 0:
            faults.append(self.lose_disk)
        fault, seconds = RANDOM.choice(faults), RANDOM.uniform(1, 4)

        def strike() -> None:
            print(f"{fault.__name__} at {victims}")
            fault(victims, seconds)

        return strike

    def crash(self, victims: set[int], seconds: float) -> None:
        kill(self.of(victims))
        time.sleep(seconds)

    def cut(self, victims: set[int], seconds: float) -> None:
        devices = [self.lines[it].device for it in victims]
        # The cut takes a while to make, so the nodes stand still for that.
        self.signal(signal.SIGSTOP)
        MIDDLE.shell(*(f"ip link set {it} down" for it in devices))
        self.signal(signal.SIGCONT)
        time.sleep(seconds)
        MIDDLE.shell(*(f"ip link set {it} up" for it in devices))

    def fill(self, victims: set[int], seconds: float) -> None:
        for site in self.of(victims):
            limit_files(site, 0)
        time.sleep(seconds)
        for site in self.of(victims):
            limit_files(site, resource.RLIM_INFINITY)

    def black_out(self, victims: set[int], seconds: float) -> None:
        """The victims lose their power first."""
        self.crash(victims, seconds * (seconds > 2))
        self.signal(signal.SIGKILL)
        kill(self.sites)

    def hand_out(self, victims: set[int], seconds: float) -> None:
        """After a blackout, every site that is behind gets the operator's file."""
        self.black_out(victims, seconds)
        for site in self.sites:
            if number_in(site) < number_in(None):
                site.give_roster()

    def lose_disk(self, victims: set[int], seconds: float) -> None:
        slot = min(victims)
        self.crash({slot}, seconds)
        self.erase(slot)

    def erase(self, slot: int) -> None:
        shutil.rmtree(self.sites[slot].dir / "data", ignore_errors=True)
        self.logged.pop(slot, None)

    def signal(self, number: int) -> None:
        for site in self.sites:
            site.process.send_signal(number)

    def disaster(self) -> None:
        if CONTROL:
            return
        kill(self.sites)
        spared = some(self.voters, RANDOM.randint(0, faults_of(self.voters)))
        for slot in self.voters - spared:
            self.erase(slot)
        print(f"disaster: {self.voters} vote, and the logs have {self.logged}")
        views = [self.salvage(it) for it in self.of(set(self.logged))]
        voters = self.sign_change() if RANDOM.random() < 0.5 else self.voters
        stopped = "--stopped=" + ",".join(map(str, range(SITES)))
        summary = sign("restart", stopped, *views or ["--empty"])
        named = [FOLDER / it for it in views if f"restarts from {it}" in summary]
        for site in self.sites:
            site.give_roster()
            done = run(PROGRAM, "roster", "begin", "--dir", site.dir, *named)
            if done.returncode != 0:
                raise Stuck(done.stderr)
        for site in self.sites:
            site.start()
        self.voters, self.count = voters, max(self.logged.values(), default=0)
        succeed(lambda: roster("submit", at=self.sites[min(voters)]))

    def salvage(self, site: Site) -> str:
        """Returns the file's name. No two sites run at once, so none can add to another's disk."""
        site.start()
        succeed(lambda: roster("salvage", at=site))
        name = f"salvage-{site.number}.json"
        (FOLDER / name).write_text(roster("salvage", at=site).stdout)
        site.kill()
        return name

    def check(self) -> None:
        each(self.check_site, self.sites)
        self.count = next(self.counts)
        each(self.write, self.sites)
        for _ in range(ROUNDS_TO_BE_WHOLE):
            self.write(self.sites[min(self.voters)])
        # A voter that has seen this view may yet be writing it.
        each(Site.view, self.of(self.voters))
        self.logged |= dict.fromkeys(self.voters, self.count)

    def check_site(self, site: Site) -> None:
        kind = "voter" if site.number in self.voters else "follower"
        demand(
            lambda: site.status().get("kind", "voter") == kind and site.is_ready(),
            lambda: f"slot {site.number} is no {kind} that serves: {site.status()}",
        )
        view = site.view()
        counts = [int(value(view, it) or 0) for it in range(SITES)]
        if min(counts) < self.count:
            raise Stuck(f"slot {site.number} shows {counts} after {self.count}")

    def write(self, site: Site) -> None:
        demand(
            lambda: site.update(str(self.count).encode()),
            lambda: f"slot {site.number} saves nothing: {site.status()}",
        )


def number_in(site: Site | None) -> int:
    """That of the last roster in the site's file, or in the operator's."""
    path = site.dir / ROSTER.name if site else ROSTER
    return int(must(PROGRAM, "roster", "show", "--roster", path).split()[1])


def await_writes(site: Site, writes: int, command: subprocess.Popen[bytes]) -> None:
    """The fleet is idle, so each write of a log is a stage of the change: a bid, the closing, a vote, the next roster."""

    def stamp() -> tuple[int, int]:
        status = (site.dir / "data/log").stat()
        return status.st_ino, status.st_mtime_ns

    last = stamp()
    while writes > 0 and command.poll() is None:
        last, writes = (now := stamp()), writes - (now != last)
        time.sleep(0.0005)


def case() -> Verdict:
    fleet = Fleet()
    steps = [fleet.submit, fleet.submit, fleet.apply, fleet.disaster]
    steps *= int(os.environ.get("ROUNDS", "1"))
    RANDOM.shuffle(steps)
    for count, step in enumerate([lambda: None, *steps]):
        try:
            step()
            fleet.check()
        except Stuck as why:
            return True, f"step {count}, {step.__name__}: {why}"
    return False, f"the fleet served after each of {len(steps)} steps"
