"""Real node processes on one machine, on loopback or in a network namespace each."""

import contextlib
import ctypes
import fcntl
import functools
import itertools
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from . import switch
from .wire import Address

CLONE_NEWNET = 0x4000_0000
PR_SET_PDEATHSIG = 1
TUNSETIFF, IFF_TAP, IFF_NO_PI = 0x4004_54CA, 0x0002, 0x1000
SPARE_HOSTS = 6  # For sites that are added or moved.
PORTS_A_RUN = 100  # On loopback: two a site, and more for each twin or new key.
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

    def make_tap(self, name: str) -> int:
        with self.entered():
            tap = os.open("/dev/net/tun", os.O_RDWR)
            fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TAP | IFF_NO_PI))
        return tap

    def ip(self, commands: Iterable[str]) -> None:
        with self.entered():
            subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    """Hosts on one bridge. A link is cut by a wrong hardware address, so its packets vanish silently."""

    def __init__(self, size: int) -> None:
        self.hosts = [Namespace() for _ in range(size)]
        self.join()
        for i, host in enumerate(self.hosts):
            host.ip(["link set lo up", f"addr add {self.ip(i)}/24 dev eth0", "link set eth0 up"])
        self.cut_links = {(a, b) for a in range(size) for b in range(size) if a != b}
        self.cut(set())

    def join(self) -> None:
        self.bridge = Namespace()
        self.bridge.ip(["link add hub type bridge", "link set hub up"])
        for i, host in enumerate(self.hosts):
            far_end = f"name eth0 address {self.mac(i)} netns /proc/{os.getpid()}/fd/{host.fd}"
            self.bridge.ip([f"link add v{i} type veth peer {far_end}", f"link set v{i} master hub up"])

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


class SlowNetwork(Network):
    """Hosts on `switch.py`, which ends when this process does."""

    def join(self) -> None:
        taps = [host.make_tap("eth0") for host in self.hosts]
        for i, host in enumerate(self.hosts):
            host.ip([f"link set eth0 address {self.mac(i)} mtu 9000"])
        commands = [[sys.executable, switch.__file__, *map(str, (i, *taps))] for i in range(switch.PROCESSES)]
        self.switches = [
            subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=taps, text=True) for command in commands
        ]
        self.usual = self.repeated = 0.0

    def slow_down(self, round_trips: dict[int, float]) -> None:
        """Gives these hosts' links their own round trips, in seconds, and all others the usual one."""
        line = [round_trips.get(host, self.usual) for host in range(len(self.hosts))]
        for process in self.switches:
            print([*line, self.repeated], file=process.stdin, flush=True)


def reserve_ports() -> tuple[int, socket.socket]:
    """The first of a block of free ports, and a lock that keeps other runs out of it until closed."""
    while True:
        first = random.randrange(12000, 14000, PORTS_A_RUN)  # Below those that the system hands out.
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            lock = stack.enter_context(socket.socket(socket.AF_UNIX))
            lock.bind(f"\0stillframe-audit-{first}")
            for port in range(first, first + PORTS_A_RUN):
                socket.create_server(("127.0.0.1", port)).close()
            stack.pop_all()
            return first, lock


@dataclass
class Site:
    """One key's folder, and where its process runs."""

    folder: Path
    host: int
    api_port: int
    command: list[str]


class Fleet:
    """Sites go by their slots. One whose key has been shut out goes by a negative number."""

    def __init__(
        self, program: Path, folder: Path, size: int, network: type[Network] | None, flags: list[str]
    ) -> None:
        """`flags` are for the command that makes the roster."""
        self.program, self.folder, self.size = program, folder, size
        self.network = network(size + SPARE_HOSTS) if network else None
        self.settings: list[str] = []
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.on_start: Callable[[int], None] = lambda node: None
        self.roster = folder / "roster.toml"
        port = 0
        if not self.network:
            port, self.port_lock = reserve_ports()
        self.ports = itertools.count(port + 2 * size if port else 11401)
        self.sites = {
            i: Site(folder / f"node-{i}", i, port + i if port else 7400, [str(program), "node"])
            for i in range(size)
        }
        if self.network:
            self.set_up_sites(flags)
        else:
            ports = ["--api-port", port, "--peer-port", port + size]
            self.run("init", "--nodes", size, "--dir", folder, *ports, *flags)

    def run(self, *arguments: object) -> None:
        subprocess.run([self.program, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    def trust_copy(self, node: int) -> None:
        """Lets a stopped node vote from restored data, as it would from an image of its disk."""
        self.run("trust-copy", "--dir", self.site(node))

    def set_up_sites(self, flags: list[str]) -> None:
        """Follows "Set up a fleet" in docs/operations.md: only public keys travel."""
        keys, hosts = self.folder / "keys", self.folder / "hosts.csv"
        keys.mkdir(parents=True)
        for node in range(self.size):
            self.run("keygen", "--dir", self.site(node))
            shutil.copy(self.site(node) / "public.key", keys / f"{Network.ip(node)}.key")
        hosts.write_text("host,region\n" + "".join(f"{Network.ip(i)},r{i % 2}\n" for i in range(self.size)))
        self.run("roster", "--hosts", hosts, "--keys", keys, "--out", self.roster, *flags)
        for node in range(self.size):
            self.copy_roster(node)

    def copy_roster(self, node: int, source: Path | None = None) -> None:
        (path := self.site(node) / "roster.toml").unlink(missing_ok=True)  # `init` links the copies.
        shutil.copy(source or self.roster, path)

    def copy_operator(self, name: str) -> Path:
        """The roster, in a new folder beside a copy of the operator's key that has signed nothing."""
        (folder := self.folder / name).mkdir()
        shutil.copy(self.folder / "operator.key", folder)
        return Path(shutil.copy(self.roster, folder))

    def new_port(self) -> int:
        return next(self.ports)

    def new_address(self, host: int) -> str:
        return f"{Network.ip(host) if self.network else '127.0.0.1'}:{self.new_port()}"

    def new_site(self, name: str, host: int) -> Site:
        site = Site(self.folder / name, host, self.new_port(), [str(self.program), "node"])
        self.run("keygen", "--dir", site.folder, "--api-port", site.api_port)
        return site

    def site(self, node: int) -> Path:
        return self.sites[node].folder

    def address(self, node: int) -> Address:
        site = self.sites[node]
        make_socket = self.network.hosts[site.host].make_socket if self.network else socket.socket
        return Address("127.0.0.1", site.api_port, make_socket)

    def spawn(self, node: int, command: Sequence[str | Path], log: Path) -> subprocess.Popen[bytes]:
        """Runs a command on a node's host."""
        host = self.sites[node].host
        place = self.network.hosts[host].entered() if self.network else contextlib.nullcontext()
        with log.open("ab") as output, place:
            return subprocess.Popen(
                command,
                stdout=output,
                stderr=output,
                restore_signals=False,  # So a write past the limit on a file's size fails, and does not kill.
                preexec_fn=functools.partial(libc.prctl, PR_SET_PDEATHSIG, int(signal.SIGKILL)),
            )

    def log(self, node: int) -> Path:
        return self.site(node).with_suffix(".log")

    def start(self, nodes: Iterable[int]) -> None:
        """Starts those that are not running."""
        for node in nodes:
            if node not in self.processes:
                command = [*self.sites[node].command, *self.settings, "--dir", str(self.site(node))]
                self.on_start(node)
                self.processes[node] = self.spawn(node, command, self.log(node))

    def set_aside(self, node: int, name: int) -> None:
        self.sites[name] = self.sites.pop(node)
        if node in self.processes:
            self.processes[name] = self.processes.pop(node)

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
