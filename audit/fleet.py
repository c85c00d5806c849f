"""Real node processes on one machine, on loopback or in a network namespace each."""

import contextlib
import ctypes
import functools
import os
import random
import signal
import socket
import subprocess
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from .wire import Address

CLONE_NEWNET = 0x4000_0000
PR_SET_PDEATHSIG = 1
libc = ctypes.CDLL(None, use_errno=True)


def succeed(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), "cannot use network namespaces, which need root")


class Namespace:
    """A network namespace with no name, which goes when this process and its children do."""

    def __init__(self) -> None:
        self.home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        succeed(libc.unshare(CLONE_NEWNET))
        self.fd = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        succeed(libc.setns(self.home, CLONE_NEWNET))

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        succeed(libc.setns(self.fd, CLONE_NEWNET))
        try:
            yield
        finally:
            succeed(libc.setns(self.home, CLONE_NEWNET))

    def make_socket(self) -> socket.socket:
        with self.entered():
            return socket.socket()

    def ip(self, commands: Iterable[str]) -> None:
        with self.entered():
            subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    """Hosts on one bridge. A link is cut by a wrong hardware address, so its packets vanish silently."""

    def __init__(self, size: int) -> None:
        self.hosts = [Namespace() for _ in range(size)]
        self.bridge = Namespace()
        self.bridge.ip(["link add hub type bridge", "link set hub up"])
        for i, host in enumerate(self.hosts):
            far_end = f"name eth0 address {self.mac(i)} netns /proc/{os.getpid()}/fd/{host.fd}"
            self.bridge.ip([f"link add v{i} type veth peer {far_end}", f"link set v{i} master hub up"])
            host.ip(["link set lo up", f"addr add {self.ip(i)}/24 dev eth0", "link set eth0 up"])
        self.cut_links = {(a, b) for a in range(size) for b in range(size) if a != b}
        self.cut(set())

    @staticmethod
    def ip(host: int) -> str:
        return f"192.0.2.{host + 1}"

    @staticmethod
    def mac(host: int) -> str:
        return f"02:00:00:00:00:{host:02x}"

    def cut(self, links: set[tuple[int, int]]) -> None:
        """Loses all that the first of each pair sends to the second, and heals every other link."""
        changed, self.cut_links = links ^ self.cut_links, links
        for sender in {a for a, _ in changed}:
            self.hosts[sender].ip(
                f"neigh replace {self.ip(b)} lladdr {self.mac(255 if (a, b) in links else b)} dev eth0"
                for a, b in changed
                if a == sender
            )


def free_ports(count: int) -> int:
    """The first of a run of free ports, below those that the system hands out."""
    while True:
        first = random.randrange(12000, 16000 - count)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first, first + count):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return first


class Fleet:
    def __init__(self, program: Path, folder: Path, size: int, namespaces: bool) -> None:
        self.program, self.folder, self.size = program, folder, size
        self.network = Network(size) if namespaces else None
        self.commands = {node: [str(program), "node"] for node in range(size)}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.roster = folder / "roster.toml"
        if self.network:
            self.addresses = {
                i: Address("127.0.0.1", 7400, h.make_socket) for i, h in enumerate(self.network.hosts)
            }
            self.set_up_sites()
        else:
            port = free_ports(2 * size)
            self.addresses = {i: Address("127.0.0.1", port + i) for i in range(size)}
            self.run("init", "--nodes", size, "--dir", folder, "--api-port", port, "--peer-port", port + size)

    def run(self, *arguments: object) -> None:
        subprocess.run([self.program, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    def set_up_sites(self) -> None:
        """Follows "Set up a fleet" in docs/operations.md: only public keys travel."""
        keys, hosts = self.folder / "keys", self.folder / "hosts.csv"
        keys.mkdir(parents=True)
        for node in range(self.size):
            self.run("keygen", "--dir", self.site(node))
            (keys / f"{Network.ip(node)}.key").write_bytes((self.site(node) / "public.key").read_bytes())
        hosts.write_text("host,region\n" + "".join(f"{Network.ip(i)},r{i % 2}\n" for i in range(self.size)))
        self.run("roster", "--hosts", hosts, "--keys", keys, "--out", self.roster)
        for node in range(self.size):
            (self.site(node) / "roster.toml").write_bytes(self.roster.read_bytes())

    def site(self, node: int) -> Path:
        return self.folder / f"node-{node}"

    def start(self, nodes: Iterable[int]) -> None:
        """Starts those that are not running."""
        for node in nodes:
            if node in self.processes:
                continue
            place = self.network.hosts[node].entered() if self.network else contextlib.nullcontext()
            with (self.folder / f"node-{node}.log").open("ab") as log, place:
                self.processes[node] = subprocess.Popen(
                    [*self.commands[node], "--dir", self.site(node)],
                    stdout=log,
                    stderr=log,
                    preexec_fn=functools.partial(libc.prctl, PR_SET_PDEATHSIG, int(signal.SIGKILL)),
                )

    def send(self, nodes: Iterable[int], number: signal.Signals) -> None:
        for node in nodes:
            if node in self.processes:
                self.processes[node].send_signal(number)

    def stop(self, nodes: Sequence[int], number: signal.Signals = signal.SIGKILL) -> dict[int, int]:
        """Returns the exit status of each that had ended by itself, or ended badly."""
        self.send(nodes, number)
        statuses = {node: self.processes.pop(node).wait() for node in nodes if node in self.processes}
        expected = (-number,) if number == signal.SIGKILL else (0,)
        return {node: status for node, status in statuses.items() if status not in expected}
