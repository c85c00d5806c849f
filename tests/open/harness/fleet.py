"""A fleet of real nodes, their clients and their operator."""

import base64
import http.client
import json
import os
import shutil
import subprocess
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any

from harness.network import MIDDLE, Line, Space
from harness.steps import Done, must, need, reach, run, spawn

PROGRAM = os.environ.get("STILLFRAME", "stillframe")
FOLDER = Path("fleet").absolute()
ROSTER = FOLDER / "roster.toml"
API_PORT, PEER_PORT = 21000, 22000


class Site:
    """A node's folder and its process. A founder's number is its slot."""

    process: subprocess.Popen[bytes]

    def __init__(self, number: int, host: Space = MIDDLE) -> None:
        self.number, self.host, self.dir = number, host, FOLDER / f"node-{number}"
        self.api_port, self.peer_port = API_PORT + number, PEER_PORT + number
        self.url = f"http://127.0.0.1:{self.api_port}"

    def start(self) -> None:
        listen = f"--set=api.listen=127.0.0.1:{self.api_port}"
        node = PROGRAM, "node", "--dir", self.dir, listen
        self.process = spawn(self.dir.name, *self.host.enter, *node)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def runs(self) -> bool:
        return self.process.poll() is None

    def give_roster(self) -> None:
        # `init` hard-links one file into every folder, so this never writes in place.
        (self.dir / ROSTER.name).unlink(missing_ok=True)
        shutil.copy(ROSTER, self.dir)

    def call(
        self, method: str, path: str, body: bytes | None = None
    ) -> tuple[int, bytes]:
        """The status, which is 0 for no answer, and the body."""
        headers = {"content-type": "application/json"} if method == "POST" else {}
        address = "127.0.0.1", self.api_port
        with closing(http.client.HTTPConnection(*address)) as connection:
            connection.sock = self.host.new_socket()
            connection.sock.settimeout(70)
            try:
                connection.sock.connect(address)
                connection.request(method, path, body, headers)
                answer = connection.getresponse()
                return answer.status, answer.read()
            except (OSError, http.client.HTTPException):
                return 0, b""

    def ask(self, method: str, path: str, body: bytes | None = None) -> Any:
        """The answer's JSON, or None if the call failed."""
        status, answer = self.call(method, path, body)
        return json.loads(answer) if status == 200 else None

    def scan(self, query: str = "") -> Any:
        return self.ask("GET", f"/v1/scan?{query}")

    def update(self, value: bytes) -> Any:
        return self.ask("PUT", "/v1/slot", value)

    def status(self) -> Any:
        return self.ask("GET", "/v1/status") or {}

    def is_ready(self) -> bool:
        return self.call("GET", "/readyz")[0] == 200

    def serves(self) -> bool:
        return bool(self.update(os.urandom(8)) and self.scan("slots=0"))

    def save(self, value: bytes) -> Any:
        """An update that the set-up needs, which is repeated until it is acknowledged."""
        return reach(lambda: self.update(value), f"site {self.number} saves a value")

    def post(self, path: str, **fields: object) -> Any:
        """A call that the set-up needs, which is repeated until it is answered."""
        body = json.dumps(fields).encode()
        return reach(lambda: self.ask("POST", path, body), f"{path} is answered")

    def view(self, query: str = "") -> Any:
        """A scan that the set-up needs, which is repeated until it is answered."""
        return reach(lambda: self.scan(query), f"site {self.number} answers a scan")


def value(view: Any, slot: int) -> bytes:
    return base64.b64decode(view["slots"][slot]["value"] or "")


def init(*options: object) -> None:
    ports = "--api-port", API_PORT, "--peer-port", PEER_PORT
    must(PROGRAM, "init", "--dir", FOLDER, *ports, *options)


def on_loopback(
    voters: int, *options: object, light: int = 0, observers: int = 0
) -> list[Site]:
    """Makes a fleet. The voters come first, and the observers last."""
    init("--nodes", voters, "--light", light, "--observers", observers, *options)
    return [Site(it) for it in range(voters + light + observers)]


def on_lines(
    voters: Sequence[Line],
    *options: object,
    light: Sequence[Line] = (),
    regions: int = 1,
) -> list[Site]:
    """Makes a fleet with a site at the end of each line. The voters come first."""
    rows = (f"{it.address},r{at % regions}\n" for at, it in enumerate(voters))
    Path("voters.csv").write_text("host,region\n" + "".join(rows))
    if light:
        Path("light.csv").write_text("host\n" + "\n".join(it.address for it in light))
        options += ("--light-hosts=light.csv",)
    init("--hosts=voters.csv", *options)
    return [Site(at, it.host) for at, it in enumerate([*voters, *light])]


def start(sites: Sequence[Site]) -> Sequence[Site]:
    """Starts them, and waits until each is ready."""
    for site in sites:
        site.start()
    reach(lambda: all(it.is_ready() for it in sites), "the sites are ready")
    return sites


def kill(sites: Sequence[Site]) -> None:
    for site in sites:
        site.kill()


def need_running(sites: Sequence[Site]) -> None:
    """Keeps a node that has exited from passing for a stall."""
    for site in sites:
        need(site.runs(), f"site {site.number} still runs")


def roster(*words: object, at: Site) -> Done:
    """Runs `stillframe roster` on the operator's files, by way of that site's node."""
    return run(*at.host.enter, PROGRAM, "roster", *words, "--node", at.url, cwd=FOLDER)


def sign(*words: object) -> str:
    return must(PROGRAM, "roster", *words, cwd=FOLDER)


def submit(at: Site) -> None:
    reach(lambda: roster("submit", at=at).returncode == 0, "the change is in force")


def join(number: int, host: Space = MIDDLE) -> Site:
    """Starts a new site, which waits to be listed."""
    site = Site(number, host)
    must(PROGRAM, "join", "--dir", site.dir, ROSTER)
    site.start()
    return site


def add_voters(
    *numbers: int, at: Site, submit: Callable[[Site], object] = submit
) -> list[Site]:
    """Adds voters on loopback in one change, and waits until they are ready."""
    sites, keys = [Site(it) for it in numbers], FOLDER / f"keys-{numbers[0]}"
    keys.mkdir()
    for site in sites:
        must(PROGRAM, "keygen", "--dir", site.dir)
        shutil.copy(site.dir / "public.key", keys / f"127.0.0.1-{site.peer_port}.key")
    rows = (f"127.0.0.1,{it.peer_port}\n" for it in sites)
    (FOLDER / "added.csv").write_text("host,port\n" + "".join(rows))
    sign("add", "--hosts=added.csv", "--keys", keys)
    for site in sites:
        site.give_roster()
        site.start()
    submit(at)
    reach(lambda: all(it.is_ready() for it in sites), "the new voters are ready")
    return sites
