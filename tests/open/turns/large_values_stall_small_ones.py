#!/usr/bin/env python3
"""With no fault, a few updates of 64 KiB hold up small ones for about 5 s, on round trips of 60 ms.

docs/protocol.md says that owners of large values "slow only each other".
Trigger: of 40 nodes, 20 save 100 bytes ten times a second, in half a second each. The other 20 save
64 KiB twice, beginning half a second apart.
Likely cause: `Wave::idle` lifts the turns of spread/turns.rs although the load is steady, and the fleet
then sends three times the bytes. With the turns kept, small updates take 1 s and large ones time out,
since a cycle is worked out for rounds of 48 ms. Either counts as the bug.
CONTROL=1: values of 16 KiB, which take no turns.
"""

import http.client
import os
import subprocess as sp
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SF = os.path.abspath(f"{sys.argv[1]}/stillframe")
SIZE = 16 << 10 if os.environ.get("CONTROL") == "1" else 64 << 10
children = []


def call(node, method, path, body=None):
    """The status, and the seconds that it took."""
    began = time.monotonic()
    connection = http.client.HTTPConnection("127.0.0.1", 7400 + node, timeout=30)
    try:
        connection.request(method, path, body)
        return connection.getresponse().status, time.monotonic() - began
    except OSError:
        return 0, 0
    finally:
        connection.close()


def update(node, size):
    return call(node, "PUT", "/v1/slot", os.urandom(size))


def owner(node):
    time.sleep(12 + node / 2)
    return [update(node, SIZE) for _ in range(2)]


def case(folder):
    source = Path(__file__).with_name("delay.c")
    sp.run(["cc", "-O2", "-w", source, "-o", folder / "delay"], check=True)
    children.append(sp.Popen([folder / "delay", "30"]))
    (folder / "hosts").write_text("host,nodes\n10.9.0.2,40\n")
    init = [SF, "init", "--hosts=hosts", "--dir=c"]
    sp.run(init, cwd=folder, check=True, capture_output=True)
    time.sleep(1)
    for key in folder.rglob("secret.key"):
        command = [SF, "node", f"--dir={key.parent}", "--log-level=error"]
        children.append(sp.Popen(command))
    deadline = time.monotonic() + 40
    while any(call(node, "GET", "/readyz")[0] != 200 for node in range(40)):
        assert time.monotonic() < deadline, "the nodes are not ready"
        time.sleep(0.2)
    time.sleep(2)
    with ThreadPoolExecutor(400) as pool:
        owners, small = [pool.submit(owner, node) for node in range(20)], []
        while not all(it.done() for it in owners):
            small += [pool.submit(update, node, 100) for node in range(20, 40)]
            time.sleep(0.1)
    small = [it.result() for it in small[1000:]]
    slowest = max(took for _, took in small)
    assert max(took for _, took in small[:600]) < 1.5, "the machine is busy"
    large = [status for it in owners for status, _ in it.result()]
    assert {*large, *dict(small)} <= {200, 504}, large
    print(
        f"{large.count(504)} of {len(large)} updates of {SIZE >> 10} KiB timed out,"
        f" while small ones took at most {slowest:.2f} s"
    )
    return int(504 in large or slowest > 3)


with tempfile.TemporaryDirectory() as name:
    try:
        verdict = case(Path(name))
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        verdict = 2
    for child in children:
        child.kill()
        child.wait()
sys.exit(verdict)
