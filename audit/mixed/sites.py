"""The sites of one run: their hosts, disks and processes."""

import ctypes
import enum
import fcntl
import multiprocessing
import os
import random
import shutil
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from ..fleet import Network, SlowNetwork
from ..market import LIMIT, POOL_FLAGS
from .plans import Plan
from .record import Record, now

Done = subprocess.CompletedProcess[str]

SPARE_HOSTS = 24
BID_POOLS = ["east", "west"]
EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004_587D, 2
LOOP_DEVICES = 7
NAT = """table ip nat {
    chain inward { type filter hook input priority 0; iifname "eth0" ct state new drop; }
    chain outward { type nat hook postrouting priority 100; oifname "eth0" masquerade fully-random; }
}
"""
FIREWALL = """table ip firewall {
    chain inward { type filter hook prerouting priority -450; iifname "eth0" %s drop; }
}
"""
# Each start is like a boot of a machine that can write to no disk.
WITH_NO_DISK = """mount -t tmpfs none /dev/shm && mount -t tmpfs -o ro none /var/tmp &&
    mount -o bind,ro "$0" "$0" && exec "$@"
"""


class Mood(enum.IntEnum):
    USUAL = 0
    NO_UPDATES = 1
    AT_REST = 2  # Nor any claims.
    OVER = 3


def must(*words: object, text: str = "") -> str:
    done = subprocess.run(list(map(str, words)), input=text, capture_output=True, text=True)
    assert done.returncode == 0, f"{words}: {done.stderr}"
    return done.stdout


class Site:
    """One key. Its clients run in another process, and see only what is shared with them."""

    def __init__(self, fleet: "Fleet", slot: int, role: str) -> None:
        self.fleet, self.slot, self.role, self.number = fleet, slot, role, len(fleet.sites)
        fleet.sites.append(self)
        self.name, self.program = f"node-{self.number}", fleet.program
        self.host, self.ip = fleet.network.hosts[self.number], Network.ip(self.number)
        self.folder = fleet.folder / "fleet" / self.name
        self.log, self.disk = fleet.folder / f"{self.name}.log", fleet.folder / f"{self.name}.disk"
        self.first_file = fleet.folder / f"{self.name}.first"
        # All sites have one client address, so each needs its own floors.
        self.environment = os.environ | {"XDG_STATE_HOME": str(fleet.folder / f"{self.name}.state")}
        self.process: subprocess.Popen[bytes] | None = None
        self.has_archive = False
        self.archive: subprocess.Popen[bytes] | None = None
        self.lie: list[str] = []  # The liar's arguments.
        self.started_at = 0.0
        self.is_hidden = self.is_paused = self.is_starved = self.has_no_disk = False
        self.is_faulty = False  # It counts among the f until it is ready.
        self.is_gone, self.is_demoted = (multiprocessing.RawValue(ctypes.c_bool) for _ in range(2))
        self.may_sell = multiprocessing.RawValue(ctypes.c_bool)  # It has surely seen wire version 9.
        self.is_upgraded = multiprocessing.RawValue(ctypes.c_bool)
        self.mute_until = multiprocessing.RawValue(ctypes.c_double)

    def run(self, *words: object) -> Done:
        """Runs a command on this site's host, in the operator's folder."""
        with self.host.entered():
            command, folder = list(map(str, words)), self.fleet.file.parent
            return subprocess.run(command, cwd=folder, env=self.environment, capture_output=True, text=True)

    def answers(self, path: str) -> bool:
        return not self.run("curl", "-sfm", 0.3, f"http://127.0.0.1:7400{path}").returncode

    def start(self) -> None:
        if self.has_archive and not self.archive:
            self.archive = self.spawn([str(self.program), "archive", f"--dir={self.folder}/history"])
        if self.process:
            return
        if not self.first_file.exists():
            shutil.copy(self.folder / "roster.toml", self.first_file)
        # Half of the time it reserves before it is given a value, so that its claims go to the annex.
        self.mute_until.value = now() + self.fleet.rng.uniform(-4, 4)
        liar = self.program.with_name("stillframe-liar")
        command = [str(liar), *self.lie] if self.lie else [str(self.program), "node"]
        if self.has_no_disk:
            command = ["unshare", "--mount", "sh", "-c", WITH_NO_DISK, str(self.folder), *command]
        self.process, self.started_at = self.spawn([*command, f"--dir={self.folder}"]), now()

    def spawn(self, command: list[str]) -> subprocess.Popen[bytes]:
        with self.log.open("a") as log, self.host.entered():
            print(f"== started at {now()}", file=log, flush=True)
            return subprocess.Popen(command, env=self.environment, stdout=log, stderr=log)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process, self.is_paused = None, False

    def kill_archive(self) -> None:
        if self.archive:
            self.archive.kill()
            self.archive.wait()
        self.archive = None

    def pause_archive(self, is_paused: bool = True) -> None:
        if self.archive:
            self.archive.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def pause(self, is_paused: bool = True) -> None:
        if self.process:
            self.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
            self.is_paused = is_paused

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.folder / "data", ignore_errors=True)

    def give(self, file: Path) -> None:
        """`init` links the copies of the roster, so this never writes in place."""
        shutil.copy(file, self.folder / "given")
        os.replace(self.folder / "given", self.folder / "roster.toml")
        if self.disk.exists():
            must("sync", "-f", self.folder)

    def hide(self) -> None:
        self.is_hidden = True
        with self.host.entered():
            must("nft", "-f", "-", text=NAT)

    def drop(self, packets: str) -> None:
        """Loses them in silence, before any fragments are joined."""
        with self.host.entered():
            must(*["ip", "link", "set", "eth0", "mtu", "1500"])
            must("nft", "-f", "-", text=FIREWALL % packets)

    def limit(self, kbit: int) -> None:
        """Caps its link each way, or with 0 lifts the cap."""
        for end, device in (self.host, "eth0"), (self.fleet.network.bridge, f"v{self.number}"):
            with end.entered():
                cap = f"rate {kbit}kbit burst 3000" if kbit else "rate 10gbit burst 1000000"
                must(*f"tc qdisc replace dev {device} root tbf {cap} latency 300ms".split())

    def starve(self) -> None:
        """Lets it run for 4 ms in every 200, for as long as `is_starved`."""

        def ration() -> None:
            while self.is_starved:
                for number, seconds in (signal.SIGSTOP, 0.196), (signal.SIGCONT, 0.004):
                    if (process := self.process) and not self.is_paused:
                        process.send_signal(number)
                    time.sleep(seconds)

        self.is_starved = True
        threading.Thread(target=ration, daemon=True).start()

    def recover(self) -> None:
        self.is_starved = False
        self.limit(0)

    def move_to_own_disk(self) -> None:
        must("truncate", "-s", "200M", self.disk)
        must("mkfs.ext4", "-q", "-d", self.folder, self.disk)
        self.mount()
        if self.role == "voter":
            must(self.program, "first-start", "--dir", self.folder)
        must("sync", "-f", self.folder)

    def mount(self) -> None:
        must("mount", "-o", "loop,commit=600", self.disk, self.folder)

    def cut_power(self) -> None:
        """Its file system loses all that was not synced."""
        if not self.disk.exists():
            self.kill_archive()
            return self.kill()
        folder = os.open(self.folder, os.O_RDONLY)
        assert self.folder.is_mount() and os.major(os.fstat(folder).st_dev) == LOOP_DEVICES
        fcntl.ioctl(folder, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(folder)
        self.kill()
        self.kill_archive()
        must("umount", self.folder)
        self.mount()


class Fleet:
    def __init__(self, plan: Plan, seed: int, program: Path, next_: Path | None, folder: Path) -> None:
        self.plan, self.seed, self.program, self.folder = plan, seed, program, folder
        self.next = next_ if plan.upgrades else None
        self.rng, self.record = random.Random(f"{seed} {plan.faults}"), Record(folder / "record")
        self.file, self.mood = folder / "fleet/roster.toml", multiprocessing.RawValue(ctypes.c_int)
        # Until `withdraw` returns, that file has a rival of the roster that comes into force.
        self.is_withdrawing = multiprocessing.RawValue(ctypes.c_bool)
        roles = ["voter"] * plan.voters + ["follower"] * plan.followers
        roles += ["light"] * plan.light + ["observer"] * plan.observers
        # The slots that calls may name, and then room for more.
        count = len(roles) - plan.observers
        self.owners = multiprocessing.RawArray(ctypes.c_int, [*range(count), *[-1] * SPARE_HOSTS])
        self.network = (SlowNetwork if plan.round_trip_ms else Network)(len(roles) + SPARE_HOSTS)
        if isinstance(self.network, SlowNetwork):
            self.network.usual, self.network.repeated = plan.round_trip_ms / 1000, plan.repeated
            self.network.slow_down({})
        self.sites: list[Site] = []
        for slot, role in enumerate(roles):
            Site(self, slot, role)
        self.make_cluster()
        self.cast_liars()
        for role in ["observer", "follower", "voter", "light"][: plan.archives]:
            self.rng.choice(self.correct(role)).has_archive = True
        for site in self.rng.sample(self.live("voter"), plan.hidden) + self.live("follower")[2::3]:
            site.hide()
        for role in ["follower", "light", "observer"] * plan.no_disks:
            for site in self.correct(role)[:1]:
                site.has_no_disk = True
        for site in self.sites * bool(plan.tcp_only):
            site.drop("ip length > 1280")
        for site in self.rng.sample(self.live("voter"), plan.tcp_only):
            site.drop("ip protocol udp")
        for site in self.sites * plan.own_disks:
            site.move_to_own_disk()

    def live(self, *roles: str) -> list[Site]:
        return [it for it in self.sites if not it.is_gone.value and (not roles or it.role in roles)]

    def correct(self, *roles: str) -> list[Site]:
        return [site for site in self.live(*roles) if not site.lie]

    def make_cluster(self) -> None:
        flags: list[object] = [POOL_FLAGS[0], "--rating=0"] if self.plan.wide else [*POOL_FLAGS]
        flags += [f"--pool={name}={LIMIT}" for name in BID_POOLS if self.plan.bidders]
        for role in "voter", "follower", "light", "observer":
            if rows := [f"{site.ip},r{site.slot % 2}\n" for site in self.live(role)]:
                (hosts := self.folder / f"{role}.csv").write_text("".join(["host,region\n", *rows]))
                flags += ["--hosts" if role == "voter" else f"--{role}-hosts", hosts]
        must(self.program, "init", "--dir", self.file.parent, *flags)

    def cast_liars(self) -> None:
        plan, liar = self.plan, self.program.with_name("stillframe-liar")
        if plan.lie == "gateway":
            for site in self.rng.sample(self.live("voter"), plan.liars):
                site.lie = ["--lying-gateway"]
        elif plan.liars:
            lie = [f"--lie={plan.lie}", f"--liars={plan.liars}", f"--seed={self.seed}"]
            # A voter is handed its saved proofs as it starts.
            lie += ["--at-once"] * (plan.lie == "forget")
            if plan.feed_lie:
                lie += [f"--feed-lie={plan.feed_lie}", f"--lying-followers={plan.lying_followers}"]
            for slot in must(liar, *lie, "--dir", self.sites[0].folder, "--print-liars").split(","):
                self.sites[int(slot)].lie = lie
        for site, name in zip(reversed(self.live("light")), plan.hostile.split(), strict=False):
            site.lie = [f"--guest-lie={name}"]
        self.record.add("cast", liars=[site.slot for site in self.sites if site.lie], is_rated=not plan.wide)
