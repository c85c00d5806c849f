#!/usr/bin/env python3
"""With no fault, `roster submit` misses its default 5 s on round trips of 300 ms, where an update takes 1 s.

It exits 1 with "the cluster is slow or has only just lost its quorum". Release 0.2.0 takes 1.5 s there.
Trigger: four idle nodes, whose packets each take 150 ms, and a change of one site's region.
Cause: a member commits to a change only five rounds after it has the bid (H10 in docs/roster.md), and
each of those empty rounds takes about 0.9 s. `submit` still waits 5 s for the whole change.
CONTROL=1: round trips of 60 ms.
"""

import http.client
import os
import subprocess as sp
import sys
import tempfile
import time
import traceback
from pathlib import Path

SF = os.path.abspath(f"{sys.argv[1]}/stillframe")
DELAY_MS = 30 if os.environ.get("CONTROL") == "1" else 150
children = []


def update(node):
    """The seconds that it took, or None."""
    began = time.monotonic()
    connection = http.client.HTTPConnection("127.0.0.1", 7400 + node, timeout=30)
    try:
        connection.request("PUT", "/v1/slot", b"value")
        is_saved = connection.getresponse().status == 200
        return time.monotonic() - began if is_saved else None
    except OSError:
        return None
    finally:
        connection.close()


def case(folder):
    source = Path(__file__).with_name("delay.c")
    sp.run(["cc", "-O2", "-w", source, "-o", folder / "delay"], check=True)
    children.append(sp.Popen([folder / "delay", str(DELAY_MS)]))
    (folder / "hosts").write_text("host,nodes\n10.9.0.2,4\n")
    init = [SF, "init", "--hosts=hosts", "--dir=c"]
    sp.run(init, cwd=folder, check=True, capture_output=True)
    time.sleep(1)
    for key in folder.rglob("secret.key"):
        command = [SF, "node", f"--dir={key.parent}", "--log-level=error"]
        children.append(sp.Popen(command))
    deadline = time.monotonic() + 50
    while not all(update(node) for node in range(4)):
        assert time.monotonic() < deadline, "the nodes do not serve"
        time.sleep(0.2)
    time.sleep(7)
    took = update(1)
    assert took and took < 1.5, "the machine is busy"
    move = [SF, "roster", "move", "0", "--region=north"]
    sp.run(move, cwd=folder / "c", check=True, capture_output=True)
    began, submit = time.monotonic(), [SF, "roster", "submit"]
    done = sp.run(submit, cwd=folder / "c", capture_output=True, text=True, check=False)
    print(
        f"an update took {took:.1f} s, and submit exited {done.returncode}"
        f" after {time.monotonic() - began:.1f} s: {done.stderr.strip()}"
    )
    assert done.returncode == 0 or "not in force yet" in done.stderr
    return int(done.returncode != 0)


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
