#!/usr/bin/env python3
"""Two updates with one fence both take effect, if the node restarts between them.

What a user sees: scans show the first update's value, and then the second's, which gets 200.
docs/api.md says that a fence which is not above that of every earlier update gets 409 `fenced`,
"also after the node restarts".

Trigger: a quiet fleet and no tickets. The first update times out during a short stall, its node is
killed and started again, and the second arrives before the first has been saved.

Cause: `Gate::within` in crates/api/src/gate.rs bars only the fences below the round of the new
process's first scan, and that scan can end before the earlier process's entry is certified.

CONTROL=1 leaves the restart out.
"""

import base64
import http.client
import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lib import API, CONTROL, call, main, need, scan, until

SECONDS = 30


def case(fleet):
    pool, shown = ThreadPoolExecutor(), {}

    def watch(node):
        connection = http.client.HTTPConnection("127.0.0.1", API + node)
        connection.request("GET", "/v1/watch")
        for line in connection.getresponse():
            if line.strip() and (slot := json.loads(line)["slots"][0])["seq"]:
                shown[base64.b64decode(slot["value"]).decode()] = slot["seq"]

    for node in 1, 2, 3:
        pool.submit(watch, node)
    end, tries, taken = time.monotonic() + SECONDS, 0, 0
    while time.monotonic() < end:
        tries += 1
        first, second = f"first {tries}", f"second {tries}"
        need(call(0, "PUT", "/v1/slot", "quiet")[0] == 200, "an update failed")
        time.sleep(0.3)
        path = f"/v1/slot?fence={scan(0)['round']}"
        paused = random.sample([1, 2, 3], random.choice([2, 3]))
        fleet.signal(signal.SIGSTOP, *paused)
        status, _ = call(0, "PUT", f"{path}&timeout_ms=100", first)
        if not CONTROL:
            fleet.kill(0)
            fleet.start(0)
            need(until(lambda: call(0, "GET", "/healthz")[0] == 200, 20), "no restart")
        later = pool.submit(call, 0, "PUT", path, second)
        time.sleep(random.choice([0.02, 0.1, 0.5]))
        fleet.signal(signal.SIGCONT, *paused)
        is_taken = status == 504 and later.result()[0] == 200
        taken += is_taken
        time.sleep(0.1)
        if is_taken and first in shown:
            ack = later.result()[1]
            return (
                True,
                f"try {tries}, {path}: the first is at seq {shown[first]}, the second got {ack}",
            )
        later.result()
    return (
        False,
        f"no fence showed twice in {tries} tries; {taken} second updates were taken",
    )


main(case)
