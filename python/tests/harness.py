"""Real nodes, run by the program that $STILLFRAME names, and a scripted stand-in for one."""

import os
import random
import shutil
import signal
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import stillframe

# Only a hang takes this long.
PATIENCE = 120.0
# The first of each block of ports, below those that outgoing connections get.
BLOCKS = range(24_000, 27_000, 25)
LINE_KW, SITE_KW = 1000, 600
# For a --free-from that is true, but too near the sales for the commands to be sure.
TRUST = "--trust-free-from"
WIDE_SLOT = 70_000
WITH_POOL = f"--pool=line={LINE_KW}", f"--rating={SITE_KW}"


def wait_for(what: str, condition: Callable[[], object], seconds: float = PATIENCE) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)


def claim_ports(count: int) -> tuple[range, ExitStack]:
    """A run of free ports, and the abstract sockets that keep other clusters out of its blocks."""
    while True:
        first = random.choice(BLOCKS[: -1 - count // BLOCKS.step])
        ports = range(first, first + count)
        with suppress(OSError), ExitStack() as claims:
            for block in ports[:: BLOCKS.step]:
                claim = claims.enter_context(socket.socket(socket.AF_UNIX))
                claim.bind(f"\0stillframe-ports-{block}")
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
            return ports, claims.pop_all()


class Processes:
    """Numbered processes that can be killed, paused and started again."""

    def __init__(self, launch: Callable[[int], subprocess.Popen[bytes]]) -> None:
        self._launch = launch
        self.running: dict[int, subprocess.Popen[bytes]] = {}

    def start(self, *numbers: int) -> None:
        for number in numbers:
            self.running[number] = self._launch(number)

    def kill(self, *numbers: int) -> None:
        for number in numbers:
            process = self.running.pop(number)
            process.kill()
            process.wait()

    def kill_all(self) -> None:
        self.kill(*self.running)

    @contextmanager
    def killed(self, *numbers: int) -> Iterator[None]:
        self.kill(*numbers)
        yield
        self.start(*numbers)

    @contextmanager
    def paused(self, *numbers: int) -> Iterator[None]:
        for number in numbers:
            self.running[number].send_signal(signal.SIGSTOP)
            os.waitpid(self.running[number].pid, os.WUNTRACED)
        yield
        for number in numbers:
            self.running[number].send_signal(signal.SIGCONT)


class Cluster(Processes):
    def __init__(self, folder: Path, size: int, *flags: str, guests: int = 0) -> None:
        self.program = os.environ["STILLFRAME"]
        super().__init__(self._launch_node)
        # What each node's environment has besides this process's.
        self.variables: dict[int, dict[str, str]] = {}
        self.folder = folder
        voters, size = size, size + guests
        self.nodes = range(size)
        ports, self._claims = claim_ports(2 * size)
        self.port = ports[0]
        self.urls = [f"http://127.0.0.1:{port}" for port in ports[:size]]
        place = [f"--dir={folder}", f"--api-port={ports[0]}", f"--peer-port={ports[size]}"]
        subprocess.run([self.program, "init", f"--nodes={voters}", *place, *flags], check=True)

    def _launch_node(self, node: int) -> subprocess.Popen[bytes]:
        command = [self.program, "node", f"--dir={self.home(node)}"]
        return subprocess.Popen(command, env=os.environ | self.variables.get(node, {}))

    def home(self, node: int) -> Path:
        return self.folder / f"node-{node}"

    def client(self, node: int) -> stillframe.Client:
        return stillframe.Client(self.urls[node], timeout=PATIENCE)

    def change(self, via: int, *words: str) -> None:
        """Signs a change of the roster, and submits it to that node. TRUST goes to the second."""
        signing = [it for it in words if it != TRUST]
        subprocess.run([self.program, "roster", *signing], cwd=self.folder, check=True)
        self.through(via, "submit", *[TRUST] * (TRUST in words))

    def through(self, via: int, *words: str) -> None:
        """Runs a `roster` command that needs a node."""
        node = [f"--node={self.urls[via]}", f"--timeout-ms={int(PATIENCE * 1000)}"]
        subprocess.run([self.program, "roster", *words, *node], cwd=self.folder, check=True)

    def rekey(self, node: int, *flags: str) -> None:
        """Follows "Replace a key" in docs/roster.md, by way of another node."""
        new, roster = self.folder / "new", self.folder / "roster.toml"
        subprocess.run([self.program, "keygen", f"--dir={new}"], check=True)
        self.change(node - 1, "rekey", str(node), f"--key={new}/public.key", *flags)
        with self.killed(node):
            shutil.copy(roster, new)
            shutil.copy(self.home(node) / "node.toml", new)
            shutil.rmtree(self.home(node))
            new.rename(self.home(node))
        with self.client(node) as client:
            wait_until_ready(client)

    def restart(self, saved: stillframe.View | bytes, *flags: str) -> None:
        """Every site loses its data, and follows "Restart after a disaster" in docs/roster.md."""
        text = saved if isinstance(saved, bytes) else saved.to_json()
        (self.folder / "saved.json").write_bytes(text)

        def roster(*words: str) -> None:
            command = [self.program, "roster", *words, "saved.json"]
            subprocess.run(command, cwd=self.folder, check=True)

        with self.killed(*self.nodes):
            roster("restart", *flags)
            for home in map(self.home, self.nodes):
                shutil.rmtree(home / "data")
                shutil.copy(self.folder / "roster.toml", home)
                roster("begin", f"--dir={home}")
        self.wait_until_ready()

    def wait_until_ready(self) -> None:
        for node in self.nodes:
            with self.client(node) as client:
                wait_until_ready(client)

    def close(self) -> None:
        self.kill_all()
        self._claims.close()

    @contextmanager
    def serving(self) -> Iterator["Cluster"]:
        with closing(self):
            self.start(*self.nodes)
            self.wait_until_ready()
            yield self


@contextmanager
def wide_fleet(folder: Path) -> Iterator[Cluster]:
    """Four voters, and node 4 in `WIDE_SLOT`, which alone is in the pool `line`."""
    with closing(Cluster(folder, 4, guests=1)) as fleet:
        program = Path(fleet.program)
        for command in [
            f"{program.parent}/examples/fill-roster {WIDE_SLOT}",
            f"{program} keygen --dir=node-4 --api-port={fleet.port + 4}",
            f"{program} roster admit --light node-4/public.key",
            f"{program} roster limit --total-bytes-per-second=100000000",
            f"{program} roster pool line --limit=9 --rating=0 --site={WIDE_SLOT}=9",
        ]:
            subprocess.run(command.split(), cwd=folder, check=True)
        fleet.start(0, 1, 2, 3)
        for node in range(4):
            with fleet.client(node) as client:
                wait_until_ready(client)
        fleet.through(0, "submit")
        shutil.copy(folder / "roster.toml", fleet.home(4))
        fleet.start(4)
        fleet.wait_until_ready()
        yield fleet


@contextmanager
def archive_of(cluster: Cluster, folder: Path, *flags: str) -> Iterator[tuple[str, Processes]]:
    """The URL of an archive that has begun to record node 0, and its process, which is number 0."""
    (port,), claim = claim_ports(1)
    place = [f"--node={cluster.urls[0]}", f"--dir={folder}", f"--listen=127.0.0.1:{port}"]
    process = Processes(lambda _: subprocess.Popen([cluster.program, "archive", *place, *flags]))

    def is_ready() -> bool:
        with suppress(OSError), closing(HTTPConnection("127.0.0.1", port)) as connection:
            connection.request("GET", "/readyz")
            return connection.getresponse().status == 200
        return False

    with claim:
        claim.callback(process.kill_all)
        process.start(0)
        wait_for("the archive to record", is_ready)
        yield f"http://127.0.0.1:{port}", process


def wait_until_ready(client: stillframe.Client) -> None:
    def ready() -> bool:
        with suppress(stillframe.Unavailable):
            return client.status().ready
        return False

    wait_for("a node to be ready", ready)


@contextmanager
def scripted(*replies: bytes) -> Iterator[tuple[str, list[bytes]]]:
    """A server's URL, and the bodies it gets. It sends each reply in turn, or hangs up on b"".

    It issues tickets by itself.
    """
    bodies: list[bytes] = []

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def answer(self) -> None:
            if self.path == "/v1/ticket":
                self.wfile.write(reply(200, b'{"ticket": "ab.1"}'))
                return
            bodies.append(self.rfile.read(int(self.headers.get("Content-Length", 0))))
            answer = replies[len(bodies) - 1]
            self.wfile.write(answer)
            self.close_connection = not answer or len(bodies) == len(replies)

        do_GET = do_PUT = do_POST = answer

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}", bodies
        finally:
            server.shutdown()


def reply(status: int, body: bytes, header: str = "Server: scripted") -> bytes:
    return f"HTTP/1.1 {status} -\r\n{header}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
