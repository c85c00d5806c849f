"""A node's log names a member that it cannot reach, whatever strangers send.

Steps: a stranger keeps sending bad TLS greetings to three of four voters. The fourth then dies.
Got: no log names it. See journal/bugs/strangers-hide-a-dead-member.md.
Control: there is no stranger.
"""

import contextlib
import socket
import time
from collections.abc import Sequence
from pathlib import Path

from harness.fleet import Site, need_running, on_loopback, start
from harness.steps import CONTROL, Verdict, background, reach, within


def greet(site: Site) -> None:
    address = "127.0.0.1", site.peer_port
    while True:
        with contextlib.suppress(OSError), socket.create_connection(address) as line:
            line.sendall(b"\x16\x03\x01\x00\x05hello")
            line.recv(64)
        time.sleep(0.05)


def counts(sites: Sequence[Site], words: str) -> list[int]:
    return [Path(f"{it.dir.name}.log").read_text().count(words) for it in sites]


def case() -> Verdict:
    *others, victim = start(on_loopback(4))
    victim.save(b"alive")
    if not CONTROL:
        for site in others:
            background(greet, site)
        reach(lambda: all(counts(others, "TLS failed")), "greetings draw warnings")
        time.sleep(2)
    before = counts(others, "member 3")
    victim.kill()
    is_named = within(30, lambda: counts(others, "member 3") != before)
    need_running(others)
    return not is_named, f"a log named the dead member within 30 s: {is_named}"
