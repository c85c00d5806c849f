"""Version 8 stays in force only if its release may run.

Steps: a seller is off. The operator ends `roster version 8` as it waits for that seller, and runs it again.
Control: the first run is not interrupted.
"""

import signal
import subprocess
import time

from harness.fleet import FOLDER, PROGRAM, on_loopback, roster, start
from harness.steps import CONTROL, Verdict, reach


def case() -> Verdict:
    first, *_, home = start(on_loopback(4, "--pool=line=1000", "--rating=600", light=1))
    home.post(
        "/v1/bids", id="day", legs=[{"pool": "line", "from": 700, "amounts": [600]}]
    )
    home.post("/v1/bids/day/give-back")
    home.kill()
    time.sleep(2)
    if not CONTROL:
        run = subprocess.Popen(
            [PROGRAM, "roster", "version", "8", "--node", first.url], cwd=FOLDER
        )
        reach(lambda: first.status().get("wire_version") == 8, "the fleet switches")
        time.sleep(2)
        run.send_signal(signal.SIGTERM)
        run.wait()
    done = roster("version", 8, at=first)
    version = first.status()["wire_version"]
    return version == 8, f"version {version}; exit {done.returncode}: {done.stderr}"
