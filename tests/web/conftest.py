"""A cluster of real nodes, run by the program that $STILLFRAME names."""

import contextlib
import shutil
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import harness
import pytest
from playwright.sync_api import Page, expect, sync_playwright

expect.set_options(timeout=30_000)

NODES = 4
TOKEN = "the-token-of-the-last-node"


class Cluster(harness.Cluster):
    """Node 3 needs a token."""

    def __init__(self, folder: Path, nodes: int = NODES) -> None:
        super().__init__(folder, nodes)
        self.token = TOKEN
        guarded = self.home(NODES - 1)
        (guarded / "token").touch(mode=0o600)
        (guarded / "token").write_text(TOKEN)
        settings = guarded / "node.toml"
        with_token = '[api]\ntoken_file = "token"'
        settings.write_text(settings.read_text().replace("[api]", with_token))

    def url(self, node: int) -> str:
        return self.urls[node]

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

    def wait_for(self, node: int, path: str = "/readyz") -> None:
        def answers() -> bool:
            assert self.running[node].poll() is None, f"node {node} has stopped"
            with contextlib.suppress(OSError):
                self.call(node, path)
                return True
            return False

        harness.wait_for(f"node {node} to be ready", answers, 30)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with contextlib.closing(Cluster(tmp_path / "cluster")) as cluster:
        cluster.start(*cluster.nodes)
        for node in range(NODES):
            cluster.wait_for(node)
        yield cluster


@pytest.fixture
def large(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster of 200, of which only node 0 runs."""
    with contextlib.closing(Cluster(tmp_path / "large", 200)) as cluster:
        cluster.start(0)
        cluster.wait_for(0, "/healthz")
        yield cluster


@pytest.fixture
def page() -> Iterator[Page]:
    """A page whose browser finds rebound.example on loopback, and no other name."""
    rules = "MAP rebound.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.*"
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"),
            args=[f"--host-resolver-rules={rules}"],
        )
        yield browser.new_page()
