#!/usr/bin/env python3
"""Two copies of a light site that only update, in turn, both go on.

Steps: both copies scan, the second a round later. They then update in turn.
Expected: one stops with status 4.
Got: each update lands just above the other copy's, so no view shows either the other's value.
CONTROL=1: each scans before it updates.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from urllib.request import ProxyHandler, Request, build_opener

PROGRAM = os.path.join(sys.argv[1], "stillframe")
VOTER, COPIES = 0, [4, 5]


def succeeds(site, value=None):
    method, path = ("PUT", "slot") if value else ("GET", "scan")
    request = Request(f"http://127.0.0.1:{7400 + site}/v1/{path}", value, method=method)
    try:
        return bool(build_opener(ProxyHandler({})).open(request, timeout=30).read())
    except OSError:
        return False


def main(folder):
    init = [PROGRAM, "init", "--nodes=4", "--light=1", f"--dir={folder}"]
    subprocess.run(init, check=True, capture_output=True)
    shutil.copytree(f"{folder}/node-4", f"{folder}/node-5")
    nodes, end = [], time.monotonic() + 60
    for site in range(6):
        port = f"--set=api.listen=127.0.0.1:{7400 + site}"
        command = [PROGRAM, "node", f"--dir={folder}/node-{site}", port]
        nodes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    while not all(map(succeeds, range(6))):
        assert time.monotonic() < end, "the fleet does not serve"
        time.sleep(0.1)
    for copy, rounds in zip(COPIES, [4, 1], strict=True):
        assert all(succeeds(VOTER, os.urandom(8)) for _ in range(rounds))
        assert succeeds(copy)
    for copy in COPIES * 10:
        if os.environ.get("CONTROL") == "1":
            succeeds(copy)
        succeeds(copy, os.urandom(8))
    holds = any(node.poll() == 4 for node in nodes)
    for node in nodes:
        node.kill()
        node.wait()
    print("ok: one stopped" if holds else "BUG: both run after ten updates each")
    return int(not holds)


try:
    with tempfile.TemporaryDirectory(prefix="guests-") as folder:
        verdict = main(folder)
except Exception as error:  # noqa: BLE001
    print(f"no verdict: {error!r}")
    verdict = 2
sys.exit(verdict)
