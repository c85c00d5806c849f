"""The faults. Each leaves every node running and connected, and the caller then waits for service."""

import asyncio
import random
import resource
import shutil
import signal
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from typing import Any

from .fleet import Fleet, SlowNetwork
from .record import NO_ANSWER, now
from .recorder import STALL_SECONDS, Recorder

PASSED_OVER_WITHIN = 10_000_000
USURPS_AFTER = 15  # Seconds, so that the cluster is serving by then.


class StallError(Exception):
    pass


def between(a: Iterable[int], b: Sequence[int]) -> set[tuple[int, int]]:
    return {link for x in a for y in b for link in ((x, y), (y, x))}


def used_bytes(log: bytes) -> int:
    """From format 3 on, sectors in use begin with half of the salt, and the rest are an older log's."""
    salt = log[64:80]
    stamped = [at for at in range(512, len(log), 512) if log.startswith(salt[:8], at)]
    is_stamped = int.from_bytes(log[12:16], "little") > 2
    return len((log[: max(stamped, default=0) + 512] if is_stamped else log).rstrip(b"\0"))


def written_offsets(log: bytes) -> list[int]:
    """Where the header and the whole writes are, without the sectors' stamps.

    Each write ends with the salt, and the next begins a new block. The gap between them is not read.
    """
    salt, offsets, start = log[64:80], list[int](), 0
    places = [at for at in range(used_bytes(log) + 512) if at < 512 or at % 512 >= 8]
    contents = bytes(log[at] for at in places if at < len(log))
    while (end := contents.find(salt, max(start, 96))) >= 0:
        offsets += places[start : end + len(salt)]
        start = bisect_left(places, (offsets[-1] // 4096 + 1) * 4096)
    return offsets


class Faults:
    def __init__(self, fleet: Fleet, recorder: Recorder, liars: set[int], rng: random.Random) -> None:
        self.fleet, self.recorder, self.out, self.rng = fleet, recorder, recorder.out, rng
        self.all = list(range(fleet.size))
        self.liars = liars
        self.doing = "the start"
        self.hung: list[int] = []  # The stand-ins that `usurpers` finds paused.
        self.began = 0  # When the nodes were first started.
        self.notes = Counter[str]()  # For the report.

    @property
    def correct(self) -> list[int]:
        return [node for node in self.all if node not in self.liars]

    @property
    def f(self) -> int:
        return (len(self.all) - 1) // 3

    @property
    def spare(self) -> int:
        """How many correct nodes may lose their disks at once."""
        return self.f - len(self.liars.intersection(self.all))

    def others(self, nodes: Sequence[int]) -> list[int]:
        return [node for node in self.all if node not in nodes]

    async def wait(self, least: float, most: float) -> None:
        await asyncio.sleep(self.rng.uniform(least, most))

    async def pick(self, count: int) -> list[int]:
        """Correct nodes, which more often than not include the cutter, and the collectors or the hubs."""
        nodes = self.rng.sample(self.correct, len(self.correct))
        kind = self.rng.choice(["seal", "poll", "none"])  # Collectors and hubs send most of these.
        nodes.sort(key=lambda node: -self.recorder.clients[node].sent_lately[kind])
        status = await self.recorder.clients[nodes[0]].status()
        if self.rng.random() < 0.6 and status:
            nodes.sort(key=lambda node: node != status["lead"])
        return nodes[:count]

    def stop(self, nodes: Sequence[int], number: signal.Signals = signal.SIGKILL) -> None:
        for node, status in self.fleet.stop(nodes, number).items():
            self.out.event("complaint", node, "crash", f"exit status {status}, by the time of {self.doing}")

    def cut(self, links: set[tuple[int, int]]) -> None:
        assert self.fleet.network, "cuts need namespaces"
        sites = self.fleet.sites
        self.fleet.network.cut({(sites[a].host, sites[b].host) for a, b in links})

    async def served(self, without: Sequence[int] = ()) -> None:
        """If n-f correct nodes are left, waits until each has finished a new update and a new scan."""
        nodes = [node for node in self.correct if node not in without]
        if len(nodes) < len(self.all) - self.f:
            return await self.wait(0.5, 1.5)
        start, clients = now(), [self.recorder.clients[node] for node in nodes]
        deadline = start + STALL_SECONDS * 1_000_000
        if self.rng.random() < 0.35:
            # Load can hide a stall, when each operation is rescued by the next. So stop it, and send one.
            self.recorder.resting, lone = True, self.rng.choice(clients)
            await self.wait(0, 0.5)
            while lone.scanned <= start and now() < deadline:
                await asyncio.gather(lone.scan(), asyncio.sleep(0.02))
            while lone.updated <= start and now() < deadline:
                await asyncio.gather(lone.write("plain"), asyncio.sleep(0.02))
            self.recorder.resting = False
        while (late := [c for c in clients if min(c.updated, c.scanned) <= start]) and now() < deadline:
            await asyncio.sleep(0.05)
        self.out.event("window", "served", nodes, start, now(), self.doing)
        if late:
            raise StallError([await client.status() for client in late[:3]])

    async def unserved(self, nodes: Sequence[int], seconds: float) -> None:
        start = now()
        await asyncio.sleep(seconds)
        self.out.event("window", "cut", list(nodes), start, now(), self.doing)

    def back_up(self, nodes: Sequence[int]) -> None:
        """Copies each node's data as a snapshot of its machine would."""
        self.stop(nodes)
        for node in nodes:
            shutil.copytree(self.fleet.site(node) / "data", self.fleet.site(node) / "backup")
        self.fleet.start(nodes)

    def erase(self, nodes: Sequence[int], restore: bool = False) -> None:
        for node in nodes:
            shutil.rmtree(data := self.fleet.site(node) / "data")
            if restore:
                data.with_name("backup").rename(data)
                self.fleet.trust_copy(node)

    async def halts(self, node: int, status: int, cause: str) -> None:
        """The process must end by itself, and say why."""
        process, deadline = self.fleet.processes[node], now() + STALL_SECONDS * 1_000_000
        while process.poll() is None and now() < deadline:
            await asyncio.sleep(0.05)
        if process.returncode != status or cause not in self.fleet.log(node).read_text():
            text = f"exit status {process.returncode}, and not {status} with `{cause}`, in {self.doing}"
            self.out.event("complaint", node, "no-halt", text)
        self.fleet.stop([node])

    async def calm(self) -> None:
        """Gives liars time to work undisturbed."""
        await self.wait(1, 3)

    async def kill(self) -> None:
        self.stop(nodes := await self.pick(self.f))
        await self.served(without=nodes)
        self.fleet.start(nodes)

    async def pause(self) -> None:
        self.fleet.send(nodes := await self.pick(self.f), signal.SIGSTOP)
        await self.served(without=nodes)
        await self.wait(0, 1.5)
        self.fleet.send(nodes, signal.SIGCONT)

    async def churn(self) -> None:
        """Quick restarts and pauses of any nodes, with no time to recover. Disks stay whole."""
        for _ in range(10):
            nodes = await self.pick(self.rng.randint(1, self.f + 1))
            if self.rng.random() < 0.6:
                self.stop(nodes)
                self.fleet.start(nodes)
            else:
                self.fleet.send(nodes, signal.SIGSTOP)
            await self.wait(0.05, 0.4)
            self.fleet.send(nodes, signal.SIGCONT)

    async def empty_disk(self) -> None:
        self.stop(nodes := await self.pick(self.spare))
        self.erase(nodes)
        self.fleet.start(nodes)

    async def old_disk(self) -> None:
        self.back_up(nodes := await self.pick(self.spare))
        await self.served()
        await self.wait(0, 1)
        self.stop(nodes)
        self.erase(nodes, restore=True)
        self.fleet.start(nodes)

    async def flipped_bit(self) -> None:
        self.stop(nodes := await self.pick(self.spare))
        for node in nodes:
            data = bytearray((log := self.fleet.site(node) / "data/log").read_bytes())
            data[self.rng.choice(written_offsets(bytes(data)))] ^= 1 << self.rng.randrange(8)
            log.write_bytes(data)
        self.fleet.start(nodes)

    async def lost_sector(self) -> None:
        self.stop(nodes := await self.pick(self.spare))
        for node in nodes:
            data = (log := self.fleet.site(node) / "data/log").read_bytes()
            log.write_bytes(data[: (used_bytes(data) - 1) // 512 * 512].ljust(len(data), b"\0"))
        self.fleet.start(nodes)

    async def full_disk(self) -> None:
        """Writes past 8 KiB fail. The node's messages go to an emptied file, so that they still fit."""
        for node in (nodes := await self.pick(self.f)):
            shutil.copy(log := self.fleet.log(node), log.with_suffix(f".{now()}.log"))
            log.write_text("")
            resource.prlimit(self.fleet.processes[node].pid, resource.RLIMIT_FSIZE, (8192, 8192))

        async def restart(node: int) -> None:
            await self.halts(node, 1, "cannot save to")
            self.fleet.start([node])

        # Among liars, the first to stop can take the quorum with it, and the rest then write nothing.
        await asyncio.gather(*map(restart, nodes))

    async def twin(self) -> None:
        """A snapshot of a running node is started beside it, and must give way."""
        [node], copy = await self.pick(1), -1000
        site = self.fleet.sites[node]
        folder, api, peers = (
            site.folder.with_name(f"twin-{now()}"),
            self.fleet.new_port(),
            self.fleet.new_port(),
        )
        self.fleet.send([node], signal.SIGSTOP)
        await asyncio.sleep(0.1)
        shutil.copytree(site.folder, folder)
        self.fleet.send([node], signal.SIGCONT)
        ports = [f"--set=api.listen=127.0.0.1:{api}", f"--set=peers.listen=127.0.0.1:{peers}"]
        self.fleet.sites[copy] = replace(site, folder=folder, command=[*site.command, *ports])
        self.fleet.start([copy])
        await self.halts(copy, 4, "another process is signing")
        del self.fleet.sites[copy]

    async def blackouts(self) -> None:
        """Kills all nodes at once, again while they recover, and at last brings back only n-f."""
        for _ in range(3):
            self.stop(self.all)
            self.fleet.start(self.rng.sample(self.all, len(self.all)))
            await self.wait(0.05, 1.2)
        self.stop(self.all)
        self.fleet.start(self.others(absent := self.rng.sample(self.correct, self.spare)))
        await self.served(without=absent)
        self.fleet.start(absent)

    async def amnesia(self) -> None:
        """After a blackout, a quorum of f that missed updates, f that forgot them, and the fewest more."""
        nodes = await self.pick(len(self.correct))
        forgetful, stale = nodes[: self.spare], nodes[self.spare :][: self.f]
        late, restore = nodes[self.spare + self.f :][: self.f], self.rng.random() < 0.6
        if restore:
            self.back_up(forgetful)
            await self.served()
        self.stop(stale)
        await self.served(without=stale)
        self.stop(self.all)
        self.erase(forgetful, restore)
        self.fleet.start(forgetful + stale)
        await self.unserved(forgetful + stale, 1)
        self.fleet.start(self.others(late))
        await self.wait(1, 2.5)
        self.fleet.start(late)

    async def beyond_f(self) -> None:
        """Rolls back every disk. No promise covers that, so it shows that the audit sees a real loss."""
        self.back_up(self.all)
        await self.served()
        await asyncio.sleep(2)
        self.stop(self.all)
        self.erase(self.all, restore=True)
        self.fleet.start(self.all)

    async def upgrade(self) -> None:
        """The runbook's rolling upgrade, at up to four sites."""
        for node in await self.pick(4):
            self.stop([node], signal.SIGTERM)
            self.fleet.start([node])
            await self.served()

    async def new_release(self, program: Path) -> None:
        """The runbook's upgrade across wire versions: one site as a trial, and then all at once."""
        await self.wait(3, 5)
        [trial], began = await self.pick(1), now()
        self.stop([trial], signal.SIGTERM)
        for site in self.fleet.sites.values():
            site.command = [str(program), "node"]
        self.fleet.program = program
        self.fleet.start([trial])
        await self.served(without=[trial])
        client, log = self.recorder.clients[trial], self.fleet.log(trial)
        while client.scanned <= began + 1_000_000 and "it speaks wire version" not in log.read_text():
            if now() > began + STALL_SECONDS * 1_000_000:
                self.out.event("complaint", trial, "upgrade", "it neither serves nor names the wire version")
                break
            await asyncio.sleep(0.05)
        self.stop(self.all)
        self.fleet.start(self.others(absent := self.rng.sample(self.all, self.f)))
        await self.served(without=absent)
        self.fleet.start(absent)
        await self.served()
        for node in self.all:
            if (self.fleet.site(node) / "data/log.damaged").exists():
                self.out.event("complaint", node, "upgrade", "it took the last release's log for damaged")

    async def roll_out(self, program: Path, nodes: Sequence[int]) -> None:
        """The runbook's upgrade within a wire version: one site at a time."""
        for node in nodes:
            self.stop([node], signal.SIGTERM)
            self.fleet.sites[node].command = [str(program), "node"]
            self.fleet.start([node])
            await self.served()

    async def statuses(self, nodes: Sequence[int]) -> list[dict[str, Any]]:
        """Each node's status. Silence is a failure, so that no check passes on no data."""
        found, deadline = dict[int, dict[str, Any]](), now() + PASSED_OVER_WITHIN
        while silent := [node for node in nodes if node not in found]:
            if now() > deadline:
                self.out.event("complaint", silent[0], "stall", f"it gives no status, in {self.doing}")
                raise StallError(silent)
            answers = await asyncio.gather(*(self.recorder.clients[node].status() for node in silent))
            found |= {node: status for node, status in zip(silent, answers, strict=True) if status}
            await asyncio.sleep(0.05)
        return [found[node] for node in nodes]

    async def proofs_spread(self) -> None:
        """What one correct node knows of an equivocator, all must soon know, so that none waits for it."""
        proven = {slot for status in await self.statuses(self.correct) for slot in status["equivocators"]}
        deadline = now() + PASSED_OVER_WITHIN
        while late := [it for it in await self.statuses(self.correct) if proven - set(it["equivocators"])]:
            if now() > deadline:
                text = f"it names {late[0]['equivocators']} of {sorted(proven)}, in {self.doing}"
                return self.out.event("complaint", late[0]["slot"], "unproven", text)

    async def succession(self) -> None:
        """Pauses one cutter after another, as many times as there are nodes."""
        for _ in self.all:
            await self.proofs_spread()
            [status] = await self.statuses([self.rng.choice(self.correct)])
            self.fleet.send(cutter := [status["lead"]], signal.SIGSTOP)
            await self.served(without=cutter)
            self.fleet.send(cutter, signal.SIGCONT)
            await self.served()

    async def usurpers(self) -> None:
        """In every round the first cutters lie, and the next hang. All the rest must go on being served."""
        paused = self.hung
        running = [node for node in self.correct if node not in paused]
        cutters = {status["lead"] for status in await self.statuses(running)}
        lying_at = self.began + USURPS_AFTER * 1_000_000
        assert cutters <= self.liars and now() < lying_at, f"cannot stage this: the cutters are {cutters}"
        deadline = lying_at + PASSED_OVER_WITHIN + len(paused) * 1_000_000
        for start, end in pairwise([lying_at, *(deadline + i * PASSED_OVER_WITHIN // 2 for i in range(3))]):
            await asyncio.sleep((end - now()) / 1e6)
            self.out.event("window", "served", running, start, end, self.doing)
        await self.served(without=paused)
        self.fleet.send(paused, signal.SIGCONT)

    async def unprintable(self) -> None:
        """`stillframe update` writes to a full device. Exit status 1 would say that it had no effect."""
        [node], value = await self.pick(1), self.rng.randbytes(12).hex()
        client, url = self.recorder.clients[node], f"http://127.0.0.1:{self.fleet.sites[node].api_port}"
        script = f'echo {value} | tr -d "\\n" | "$0" update --node {url} "$@" >/dev/full'
        for_output = self.rng.choice([[], ["--json"], ["--scan"], ["--lines"]])
        self.recorder.resting = True  # So that no newer update hides this one.
        number = self.out.update(node, client.key, value.encode())
        command = ["sh", "-c", script, str(self.fleet.program), *for_output]
        process = self.fleet.spawn(node, command, self.fleet.folder / "update.log")
        while process.poll() is None:
            await asyncio.sleep(0.005)
        self.out.event("outcome", number, now(), 503 if process.returncode == 1 else NO_ANSWER, 0, False)
        if process.returncode not in (1, 3):
            self.out.event("complaint", node, "shape", f"`update` gave status {process.returncode} unprinted")
        await client.scan()
        self.recorder.resting = False

    async def slow_few(self) -> None:
        """Links slow down, most often those of the cutter and the hubs. Then another fault strikes."""
        network = self.fleet.network
        assert isinstance(network, SlowNetwork)
        hosts = [self.fleet.sites[node].host for node in await self.pick(self.rng.randint(1, self.f))]
        network.slow_down({host: 4 * network.usual + self.rng.uniform(0.08, 0.2) for host in hosts})
        await self.wait(1, 5)
        fault = self.rng.choice([Faults.calm, Faults.kill, Faults.pause, Faults.minority, Faults.blackouts])
        self.doing += f", with {fault.__name__}"
        await fault(self)
        await self.served()
        network.slow_down({})

    async def slow_quorum(self) -> None:
        """Up to f links take 400 ms or more, and a quorum needs them all. One run in two has a blackout."""
        network = self.fleet.network
        assert isinstance(network, SlowNetwork)
        paused = await self.pick(self.spare)
        rest = [node for node in self.correct if node not in paused]
        slow = self.rng.sample(rest, self.rng.randint(1, self.f))
        network.slow_down({self.fleet.sites[node].host: self.rng.uniform(0.4, 0.5) for node in slow})
        await self.wait(1, 5)
        self.fleet.send(paused, signal.SIGSTOP)
        await self.served(without=paused)
        await self.wait(5, 10)
        if self.rng.random() < 0.5:
            self.stop(rest)
            self.fleet.start(rest)
        await self.served(without=paused)
        self.fleet.send(paused, signal.SIGCONT)
        network.slow_down({})

    async def slow_blackout(self) -> None:
        """After a blackout just a quorum comes back, and up to f of its links take 400 ms or more."""
        network = self.fleet.network
        assert isinstance(network, SlowNetwork)
        absent = await self.pick(self.spare)
        slow = self.rng.sample([n for n in self.correct if n not in absent], self.rng.randint(1, self.f))
        network.slow_down({self.fleet.sites[node].host: self.rng.uniform(0.4, 0.52) for node in slow})
        self.doing += f", with {slow} slow and {absent} absent"
        await self.wait(1, 3)
        self.stop(self.all)
        self.fleet.start(self.others(absent))
        for _ in range(3):
            await self.served(without=absent)
        self.fleet.start(absent)
        network.slow_down({})

    async def minority(self) -> None:
        nodes = await self.pick(self.f)
        self.cut(between(nodes, self.others(nodes)))
        await asyncio.gather(self.unserved(nodes, self.rng.uniform(1, 5)), self.served(without=nodes))
        self.cut(set())

    async def split(self) -> None:
        """Neither half has a quorum."""
        half = self.rng.sample(self.all, len(self.all) // 2)
        self.cut(between(half, self.others(half)))
        await self.unserved(self.all, 2)
        self.cut(set())

    async def partial(self) -> None:
        """Up to f nodes each lose about half of their links, and then any links fail, one way or both."""
        nodes = await self.pick(self.f)
        self.cut({link for link in sorted(between(nodes, self.others(nodes))) if self.rng.random() < 0.3})
        await self.served(without=nodes)
        for _ in range(4):
            self.cut({(a, b) for a in self.all for b in self.all if a != b and self.rng.random() < 0.2})
            await self.wait(0.2, 0.8)
        self.cut(set())


CRASHES = [
    Faults.calm,
    Faults.kill,
    Faults.pause,
    Faults.churn,
    Faults.blackouts,
    Faults.upgrade,
    Faults.full_disk,
    Faults.unprintable,
]
DISKS = [
    Faults.empty_disk,
    Faults.old_disk,
    Faults.flipped_bit,
    Faults.lost_sector,
    Faults.amnesia,
    Faults.twin,
]
CUTS = [Faults.minority, Faults.split, Faults.partial]
