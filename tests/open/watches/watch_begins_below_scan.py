#!/usr/bin/env python3
"""A watch begins with an older view than a scan that the same node has already answered.

What a user sees: a display scans and then watches at one node, and a slot goes back. The API says
that a watch "begins with the node's newest certified view".

Trigger: no fault. Four nodes take updates, and each node's threads share one processor, as on a
small machine. A client opens a watch as soon as its scan has been answered. With CONTROL=1 it
waits 0.5 s first.

Cause: `Kernel::advance_to` gives a new snapshot to the read thread at once, and scans return it.
Watches read `Newest`, which changes only when the driver, a thread of lower priority, has ended
its turn and carries out `Output::Advanced`. `Inbox::scanned` does not raise `Newest`.
"""

import http.client
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

PROGRAM = Path(sys.argv[1]).resolve() / "stillframe"
IS_CONTROL = os.environ.get("CONTROL") == "1"
NODES, API_PORT, SECONDS = 4, 7400, 40


def connect(node: int) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection("127.0.0.1", API_PORT + node, timeout=10)
    connection.connect()
    return connection


def view(connection: http.client.HTTPConnection, path: str) -> list[int] | None:
    """The seqs of the answer's first view."""
    connection.request("GET", path)
    answer = connection.getresponse()
    line = answer.readline()
    if path == "/v1/scan":
        answer.read()
    is_view = answer.status == 200 and line.strip()
    return [slot["seq"] for slot in json.loads(line)["slots"]] if is_view else None


def write(node: int, over: threading.Event) -> None:
    connection = connect(node)
    while not over.is_set():
        connection.request("PUT", "/v1/slot", os.urandom(2000))
        connection.getresponse().read()


def look(
    node: int, over: threading.Event, pairs: list[tuple[list[int], list[int]]]
) -> None:
    scanner = connect(node)
    while not over.is_set():
        watcher = connect(node)
        scanned = view(scanner, "/v1/scan")
        time.sleep(0.5 * IS_CONTROL)
        watched = view(watcher, "/v1/watch")
        watcher.close()
        if scanned and watched:
            pairs.append((scanned, watched))


def wait_until_ready(node: int) -> None:
    status = [str(PROGRAM), "status", "--node", f"http://127.0.0.1:{API_PORT + node}"]
    for _ in range(100):
        if subprocess.run(status, capture_output=True, check=False).returncode == 0:
            return
        time.sleep(0.2)
    raise TimeoutError(f"node {node} did not become ready")


def case(folder: str, nodes: list[subprocess.Popen[bytes]]) -> int:
    init = [str(PROGRAM), "init", "--nodes", str(NODES), "--dir", f"{folder}/fleet"]
    subprocess.run(init, check=True, capture_output=True)
    processors = sorted(os.sched_getaffinity(0))
    for node in range(NODES):
        pin = ["taskset", "-c", str(processors[node % len(processors)])]
        command = [*pin, str(PROGRAM), "node", "--dir", f"{folder}/fleet/node-{node}"]
        nodes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    for node in range(NODES):
        wait_until_ready(node)

    over = threading.Event()
    pairs: list[tuple[list[int], list[int]]] = []
    clients = [threading.Thread(target=write, args=(i, over)) for i in range(NODES)]
    clients += [
        threading.Thread(target=look, args=(i, over, pairs)) for i in range(NODES)
    ]
    for client in clients:
        client.start()
    end = time.monotonic() + SECONDS
    older: list[tuple[list[int], list[int]]] = []
    while time.monotonic() < end and len(older) < 3:
        time.sleep(0.5)
        older = [
            pair for pair in pairs[:] if any(a > b for a, b in zip(*pair, strict=True))
        ]
    over.set()
    for client in clients:
        client.join()
    for scanned, watched in older[:3]:
        print(f"a scan showed {scanned}, and then a watch began with {watched}")
    print(f"{len(older)} of {len(pairs)} watches began below the scan before them")
    return 1 if older else 0 if len(pairs) >= 100 else 2


def main() -> int:
    nodes: list[subprocess.Popen[bytes]] = []
    with tempfile.TemporaryDirectory() as folder:
        try:
            return case(folder, nodes)
        except (OSError, subprocess.SubprocessError):
            traceback.print_exc()
            return 2
        finally:
            for node in nodes:
                node.kill()
                node.wait()


if __name__ == "__main__":
    sys.exit(main())
