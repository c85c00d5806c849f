"""A cluster of real nodes, run by the program that $STILLFRAME names."""

import contextlib
import os
import random
import socket
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

NODES = 4
TOKEN = "the-token-of-the-last-node"


def claim_ports(count: int) -> tuple[int, socket.socket]:
    """The first of `count` free ports, below those given to outgoing connections.

    Listening on the port after them keeps other runs out until the nodes have started.
    """
    while True:
        first = random.randrange(24_000, 25_000 - count, count + 1)
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            claim = held.enter_context(
                socket.create_server(("127.0.0.1", first + count))
            )
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            held.pop_all()
            return first, claim


class Cluster:
    """Node 3 needs a token."""

    def __init__(self, folder: Path, nodes: int = NODES) -> None:
        self.program = os.environ["STILLFRAME"]
        self.folder = folder
        self.token = TOKEN
        self.port, self.claim = claim_ports(2 * nodes)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        ports = [f"--api-port={self.port}", f"--peer-port={self.port + nodes}"]
        subprocess.run(
            [self.program, "init", f"--nodes={nodes}", f"--dir={folder}", *ports],
            check=True,
        )
        guarded = folder / f"node-{NODES - 1}"
        (guarded / "token").touch(mode=0o600)
        (guarded / "token").write_text(TOKEN)
        settings = guarded / "node.toml"
        with_token = '[api]\ntoken_file = "token"'
        settings.write_text(settings.read_text().replace("[api]", with_token))

    def url(self, node: int) -> str:
        return f"http://127.0.0.1:{self.port + node}"

    def start(self, node: int) -> None:
        command = [self.program, "node", f"--dir={self.folder}/node-{node}"]
        self.processes[node] = subprocess.Popen(command)

    def kill(self, node: int) -> None:
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def close(self) -> None:
        for node in list(self.processes):
            self.kill(node)
        self.claim.close()

    def roster(self, *args: str) -> None:
        subprocess.run([self.program, "roster", *args], cwd=self.folder, check=True)

    def call(self, node: int, path: str, value: bytes | None = None) -> bytes:
        request = urllib.request.Request(
            self.url(node) + path,
            data=value,
            method="GET" if value is None else "PUT",
            headers={"Authorization": f"Bearer {TOKEN}"},
        )
        with urllib.request.urlopen(request) as response:
            return bytes(response.read())

    def wait_until_ready(self, node: int, path: str = "/readyz") -> None:
        for _ in range(600):
            assert self.processes[node].poll() is None, f"node {node} has stopped"
            with contextlib.suppress(OSError):
                self.call(node, path)
                return
            time.sleep(0.05)
        pytest.fail(f"node {node} did not become ready")


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with contextlib.closing(Cluster(tmp_path / "cluster")) as cluster:
        for node in range(NODES):
            cluster.start(node)
        for node in range(NODES):
            cluster.wait_until_ready(node)
        yield cluster


@pytest.fixture
def large(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster of 200, of which only node 0 runs."""
    with contextlib.closing(Cluster(tmp_path / "large", 200)) as cluster:
        cluster.start(0)
        cluster.wait_until_ready(0, "/healthz")
        yield cluster
