"""A fleet of real nodes on fixed ports. A changed roster signs its addresses, so no other ports will do."""

import base64
import json
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

FIXTURES = Path(__file__).resolve().parents[1] / "fixtures"
API_PORT, PEER_PORT = 7400, 11400
PATIENCE_SECONDS = 60


def until(what: str, holds: Callable[[], object]) -> None:
    end = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        assert time.monotonic() < end, f"gave up waiting until {what}"
        time.sleep(0.1)


def slots(view: dict[str, Any]) -> list[tuple[int, str]]:
    """Each slot's seq and value."""
    return [
        (slot["seq"], base64.b64decode(slot["value"] or "").decode(errors="replace"))
        for slot in view["slots"]
    ]


class Fleet:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder
        self.running: dict[int, subprocess.Popen[bytes]] = {}

    def attempt(self, words: str, at: int | None = None) -> str | None:
        """What `stillframe WORDS` printed, by way of node `at`, or None if it failed."""
        node = [] if at is None else [f"--node=http://127.0.0.1:{API_PORT + at}"]
        command = [self.program, *words.split(), *node]
        done = subprocess.run(
            command, cwd=self.folder, stdout=subprocess.PIPE, text=True, check=False
        )
        return done.stdout if done.returncode == 0 else None

    def do(self, words: str, at: int | None = None) -> str:
        printed = self.attempt(words, at)
        assert printed is not None, f"{words} failed"
        return printed

    def spawn(self, site: int, *command: str | Path) -> None:
        self.running[site] = subprocess.Popen(
            [*command, f"--dir=node-{site}"], cwd=self.folder
        )

    def start(self, sites: Iterable[int]) -> None:
        """Returns once every running site is ready."""
        for site in sites:
            self.spawn(site, self.program, "node")
        for site in self.running:
            until(f"site {site} is ready", lambda at=site: self.attempt("status", at))

    def kill(self, sites: Iterable[int]) -> None:
        processes = [self.running.pop(site) for site in list(sites)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def scan(self, at: int) -> Any:
        return json.loads(self.do("scan --json --timeout-ms=60000", at))

    def update(self, at: int, value: str) -> int:
        """The acknowledged seq."""
        ack = self.do(f"update --json --timeout-ms=60000 {value}", at)
        return int(json.loads(ack)["seq"])

    def free(self, at: int, period: int) -> Any:
        """What is free of the pool, and who holds the rest."""
        words = f"free --json --timeout-ms=60000 --pool=line --period={period}"
        free = json.loads(self.do(words, at))
        return {key: free[key] for key in ("limit", "free", "lost", "sites")}

    def change(self, words: str) -> None:
        self.do(f"roster {words}")
        until(
            "it is in force", lambda: self.attempt("roster submit --trust-free-from", 0)
        )
