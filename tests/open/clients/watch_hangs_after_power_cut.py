#!/usr/bin/env python3
"""If the node stops, `stillframe watch` exits 1, and Rust's `Watch::next` returns an error.

Steps: start three watchers of node 0: the command, a Rust `Watch` whose `Client` is kept, and one whose
`Client` is dropped. Once each has a view, drop every packet to and from the client port and kill the node,
as a power cut does. A live node sends a heartbeat every 5 s, and Python's watch gives up after 15 s.
Expected: all three end with an error within 45 s (WAIT_S). Got: they wait for ever.
CONTROL=1 kills the node and drops no packet.
"""

import os
import subprocess as sp
import time

import lib

WAIT_S = int(os.environ.get("WAIT_S", "45"))


def case():
    probe = lib.probe()
    lib.cluster()
    lib.put(0, b"first")
    commands = {"stillframe watch": (lib.SF, "watch", "--json", "--node", lib.url(0))}
    commands |= {
        mode: (probe, mode, lib.url(0))
        for mode in ("watch-and-keep-client", "watch-and-drop-client")
    }
    watchers = {
        name: lib.spawn(*command, stdout=sp.PIPE) for name, command in commands.items()
    }
    assert all(watcher.stdout.readline() for watcher in watchers.values()), (
        "a watcher got no view"
    )
    time.sleep(1)
    if not lib.CONTROL:
        lib.run(
            "nft",
            "-f",
            "-",
            input=f"""table inet cut {{
            chain in {{ type filter hook input priority 0; tcp dport {lib.API} drop; tcp sport {lib.API} drop; }}
        }}\n""",
        )
    lib.kill(0)
    start, ended = time.monotonic(), {}
    while len(ended) < len(watchers) and time.monotonic() - start < WAIT_S:
        time.sleep(0.2)
        for name, watcher in watchers.items():
            if watcher.poll() is not None:
                ended.setdefault(
                    name,
                    f"exit {watcher.returncode} after {time.monotonic() - start:.0f} s",
                )
    lib.run("nft", "delete table inet cut", check=False)
    seen = "; ".join(
        f"{name}: {ended.get(name, f'still waits after {WAIT_S} s')}"
        for name in watchers
    )
    return any(watcher.poll() != 1 for watcher in watchers.values()), seen


lib.main(case)
