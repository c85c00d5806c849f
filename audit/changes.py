"""Changes of the roster, made as docs/roster.md says, and each struck by a fault while it is submitted."""

import asyncio
import random
import re
import shutil
import signal
from collections.abc import Sequence
from pathlib import Path

from .faults import Faults, StallError, between
from .fleet import SPARE_HOSTS, Fleet
from .record import now
from .recorder import STALL_SECONDS, Client, Recorder

MOST_ADDED = 3
LOST_TO_RIVAL = ["came into force first", "was never in force"]


class Changes(Faults):
    """The roster never gets smaller than it began, so the liars stay within f."""

    def __init__(self, fleet: Fleet, recorder: Recorder, liars: set[int], rng: random.Random) -> None:
        super().__init__(fleet, recorder, liars, rng)
        self.number, self.slots, self.retired = 0, fleet.size, list[int]()
        self.shut_out: dict[int, Client] = {}  # Old keys that still run under load, as a thief's would.
        self.out.event("roster", 0, self.slots, [], [], 0)

    def free_host(self) -> int:
        taken = {site.host for site in self.fleet.sites.values()}
        return self.rng.choice([host for host in range(self.fleet.size + SPARE_HOSTS) if host not in taken])

    def sign(self, *arguments: object, shut_out: Sequence[int] = ()) -> None:
        shutil.copy(self.fleet.roster, self.fleet.folder / "previous.toml")
        self.number += 1
        self.out.event("roster", self.number, self.slots, sorted(self.retired), list(shut_out), now())
        self.fleet.run("roster", *arguments, "--roster", self.fleet.roster)

    async def offer(self, node: int, roster: Path, action: str = "submit") -> bool:
        url = f"http://127.0.0.1:{self.fleet.sites[node].api_port}"
        command = [str(self.fleet.program), "roster", action, "--roster", str(roster), "--node", url]
        process = self.fleet.spawn(node, command, roster.with_suffix(".log"))
        while process.poll() is None:
            await asyncio.sleep(0.005)
        return process.returncode == 0

    async def operate(self, action: str, staying: Sequence[int]) -> None:
        """Repeats the command until it succeeds, at any correct node that stays."""
        deadline = now() + STALL_SECONDS * 1_000_000
        while not await self.offer(self.rng.choice(staying), self.fleet.roster, action):
            if now() > deadline:
                self.out.event("complaint", staying[0], "stall", f"`roster {action}` fails, in {self.doing}")
                raise StallError([await self.recorder.clients[node].status() for node in staying[:3]])
            await asyncio.sleep(0.05)

    async def submit(self, staying: Sequence[int]) -> None:
        await self.operate("submit", staying)
        self.out.event("in-force", self.number, now())

    async def strike(self) -> None:
        """A brief fault that keeps disks whole, aimed at the moments of the hand-over."""
        running = [node for node in self.all if node in self.fleet.processes]
        some = [node for node in await self.pick(self.f) if node in running]
        kinds = ["none", "kill", "pause", "blackout", *["split"] * bool(self.fleet.network)]
        kind, pause = self.rng.choice(kinds), self.rng.uniform(0, 1)
        self.doing += f", with {kind}"
        await self.wait(0, 0.06)
        if kind == "pause":
            self.fleet.send(some, signal.SIGSTOP)
        elif kind == "split":
            half = self.rng.sample(self.all, self.rng.randint(1, len(self.all) // 2))
            self.cut(between(half, self.others(half)))
        elif kind != "none":
            self.stop(some if kind == "kill" else running)
        await asyncio.sleep(pause)
        self.fleet.send(some, signal.SIGCONT)
        self.fleet.start(running)
        if kind == "split":
            self.cut(set())

    async def put_in_force(self, leaving: Sequence[int] = ()) -> None:
        staying = [node for node in self.correct if node not in leaving and node in self.fleet.processes]
        await asyncio.gather(self.submit(staying), self.strike())

    def leave_running(self, node: int) -> None:
        """Keeps an old key's process under load, until another has been shut out."""
        name = min(self.shut_out, default=0) - 1
        self.fleet.set_aside(node, name)
        self.shut_out[name] = self.recorder.clients[node]
        if len(self.shut_out) > 1:
            self.discard(oldest := max(self.shut_out), self.shut_out.pop(oldest))

    def discard(self, node: int, client: Client) -> None:
        self.stop([node])
        self.recorder.drop(client)
        del self.fleet.sites[node]

    def bring_up(self, node: int) -> None:
        self.fleet.copy_roster(node)
        self.fleet.start([node])

    async def add(self) -> None:
        if len(self.all) >= self.fleet.size + MOST_ADDED:
            return await self.retire()
        await self.grow()

    async def grow(self) -> None:
        node, self.slots = self.slots, self.slots + 1
        site = self.fleet.sites[node] = self.fleet.new_site(f"node-{node}", self.free_host())
        place = [
            "--address",
            self.fleet.new_address(site.host),
            *["--region", "r0"] * bool(self.fleet.network),
        ]
        self.sign("add", "--key", site.folder / "public.key", *place)
        self.recorder.add(node, self.number, self.fleet.address(node))
        if early := self.rng.random() < 0.5:
            self.bring_up(node)
            await self.wait(0, 0.5)
        await self.put_in_force()
        self.all.append(node)
        if not early:
            self.bring_up(node)

    async def retire(self) -> None:
        """More often than not, the cutter. A liar too may be retired, and lies on."""
        if len(self.all) == self.fleet.size:
            await self.add()
            await self.served()
        node = self.rng.choice([*await self.pick(1) * 3, self.rng.choice(self.all)])
        self.retired.append(node)
        self.sign("retire", node, shut_out=[node])
        await self.put_in_force(leaving=[node])
        self.all.remove(node)
        self.leave_running(node)

    async def rekey(self) -> None:
        """Either the new key replaces the old at its address, or both run at once."""
        [node], beside = await self.pick(1), self.rng.random() < 0.6
        host = self.free_host() if beside else self.fleet.sites[node].host
        site = self.fleet.new_site(f"node-{node}-key-{self.number + 1}", host)
        place = ["--address", self.fleet.new_address(host)] * beside
        self.sign("rekey", node, "--key", site.folder / "public.key", *place, shut_out=[node])
        await self.put_in_force(leaving=[node])
        if beside:
            self.leave_running(node)
        else:
            await self.wait(0, 0.5)
            self.discard(node, self.recorder.clients[node])
        self.fleet.sites[node] = site
        self.recorder.add(node, self.number, self.fleet.address(node))
        self.bring_up(node)

    async def move(self) -> None:
        [node], host = await self.pick(1), self.free_host()
        self.sign("move", node, "--address", self.fleet.new_address(host))
        await self.put_in_force(leaving=[node])
        self.stop([node])
        self.fleet.sites[node].host = host
        self.recorder.clients[node].pool.address = self.fleet.address(node)
        self.bring_up(node)

    async def sleeper(self) -> None:
        """A node misses two changes, and wakes with its old roster and a whole, empty or old disk."""
        if not self.spare:
            return
        nodes = await self.pick(1)
        if (disk := self.rng.choice(["whole", "empty", "old"])) == "old":
            self.back_up(nodes)
            await self.served()
        self.stop(nodes)
        self.doing += f", with a sleeper whose disk is {disk}"
        for _ in range(2):
            self.sign("move", self.rng.choice(self.all), "--region", f"r{self.number + 2}")
            await self.put_in_force()
            await self.served(without=nodes)
        if disk != "whole":
            self.erase(nodes, restore=disk == "old")
        self.fleet.start(nodes)

    async def reshape(self, absent: Sequence[int] = ()) -> None:
        """Two changes that every running node follows."""
        for _ in range(2):
            self.sign("move", self.rng.choice(self.all), "--region", f"r{self.number + 2}")
            await self.submit([node for node in self.correct if node not in absent])
            await self.served(without=absent)

    async def stranded(self) -> None:
        """A minority is cut off while the roster changes twice, and is restarted there."""
        nodes = await self.pick(self.spare)
        self.cut(between(nodes, self.others(nodes)))
        start = now()
        await self.reshape(absent=nodes)
        self.stop(nodes)
        self.fleet.start(nodes)
        await self.wait(1, 2)
        self.out.event("window", "cut", nodes, start, now(), self.doing)
        self.cut(set())

    async def throwback(self) -> None:
        """After changes and a blackout, f nodes start first: on old or empty data, or a copied folder."""
        self.stop(nodes := await self.pick(self.spare))
        copies = {node: self.fleet.folder / f"copy-{node}-{now()}" for node in nodes}
        for node, copy in copies.items():
            shutil.copytree(self.fleet.site(node), copy)
        self.fleet.start(nodes)
        await self.served()
        await self.reshape()
        self.stop(self.all)
        for node, copy in copies.items():
            part = self.rng.choice(["data", ".", ""])
            self.doing += f", restoring {part!r} at {node}"
            shutil.rmtree(self.fleet.site(node) / (part or "data"))
            if part:
                shutil.copytree(copy / part, self.fleet.site(node) / part)
                self.fleet.trust_copy(node)
        self.fleet.start(nodes)
        await self.unserved(nodes, 1.5)
        self.fleet.start(self.rng.sample(self.all, len(self.all)))

    async def revival(self) -> None:
        """Four sites grow to ten. After a blackout, three founders start first, on data from before."""
        assert len(self.all) == self.fleet.size == 4 and not self.liars, "this needs a new cluster of four"
        self.back_up(founders := await self.pick(3))
        await self.served()
        for _ in range(6):
            await self.grow()
            await self.served()
        self.stop(self.all)
        self.erase(founders, restore=True)
        for node in founders if self.rng.random() < 0.5 else ():
            (self.fleet.site(node) / "roster.proof").unlink()  # The current file alone must stop them.
        self.fleet.start(founders)
        await self.unserved(founders, 4)
        self.fleet.start(self.all)

    async def withdrawn(self) -> None:
        """A change is signed and taken back, and one that changes nothing takes its number."""
        node = self.rng.choice(self.correct)
        self.fleet.run("roster", "move", node, "--region", "withdrawn", "--roster", self.fleet.roster)
        self.number += 1
        self.out.event("roster", self.number, self.slots, sorted(self.retired), [], now())
        await self.operate("withdraw", self.correct)
        self.out.event("in-force", self.number, now())
        await self.retire()

    async def rival(self) -> None:
        """A second change with the number of the one in force is refused. Every node has the real file."""
        await self.rekey()
        await self.served()
        rival, node = self.fleet.folder / "previous.toml", self.rng.choice(self.correct)
        (other := self.fleet.folder / f"operator-{self.number}").mkdir()
        key = shutil.copy(self.fleet.folder / "operator.key", other)  # The original would refuse to sign it.
        self.fleet.run("roster", "move", node, "--region", "rival", "--roster", rival, "--operator-key", key)
        if await self.offer(node, rival):
            self.out.event("complaint", node, "roster", f"took a rival of roster {self.number}")
        self.compare_files()

    async def contend(self, roster: Path, node: int) -> str:
        """Submits until the change is in force, or refused in the runbook's words."""
        deadline = now() + STALL_SECONDS * 1_000_000
        while not await self.offer(node, roster):
            if refusal := next(
                (it for it in LOST_TO_RIVAL if it in roster.with_suffix(".log").read_text()), ""
            ):
                return refusal
            if now() > deadline:
                return "undecided"
            await asyncio.sleep(0.05)
        return "won"

    async def rivals(self) -> None:
        """Two or three changes with one number are submitted at once. Each retires another node."""
        if len(self.all) == self.fleet.size:
            await self.add()
            await self.served()
        leaving = self.rng.sample(self.all, min(self.rng.randint(2, 3), len(self.correct) // 2))
        takers = self.rng.sample([node for node in self.correct if node not in leaving], len(leaving))
        self.number, signed = self.number + 1, now()
        files = [self.fleet.copy_operator(f"rival-{self.number}-{node}") for node in leaving]
        # The real key signs one, and must go on signing whichever wins.
        files[0] = Path(shutil.copy(self.fleet.roster, self.fleet.folder / f"rival-{self.number}.toml"))
        for node, file in zip(leaving, files, strict=True):
            self.fleet.run("roster", "retire", node, "--roster", file)
        ends, _ = await asyncio.gather(asyncio.gather(*map(self.contend, files, takers)), self.strike())
        if ends.count("won") != 1 or "undecided" in ends:
            rule = "stall" if "undecided" in ends else "roster"
            self.out.event("complaint", takers[0], rule, f"rivals ended as {ends}, in {self.doing}")
            raise StallError([await self.recorder.clients[node].status() for node in takers])
        self.notes.update(["rivals raced"] * (LOST_TO_RIVAL[0] in ends))
        node, file = leaving[won := ends.index("won")], files[won]
        self.retired.append(node)
        self.out.event("roster", self.number, self.slots, sorted(self.retired), [node], signed)
        self.out.event("in-force", self.number, now())
        self.fleet.roster.unlink()  # `init` links the copies.
        shutil.copy(file, self.fleet.roster)
        self.all.remove(node)
        self.leave_running(node)
        await self.served()
        self.compare_files()

    def compare_files(self) -> None:
        def contents(path: Path) -> bytes:
            """Two certificates of one roster may differ in their round and signers."""
            return re.sub(rb'(?m)^certificate = "[0-9a-f]+"$', b"certificate", path.read_bytes())

        for node in self.correct:
            if contents(self.fleet.site(node) / "roster.toml") != contents(self.fleet.roster):
                self.out.event("complaint", node, "roster", f"its file is not roster {self.number}")


CHANGES = [
    Changes.add,
    Changes.retire,
    Changes.rekey,
    Changes.move,
    Changes.sleeper,
    Changes.withdrawn,
    Changes.rival,
    Changes.rivals,
]
