#!/usr/bin/env python3
"""A damaged log gives no salvage once the first start on it has failed, so a restart can only be empty.

Four sites write, and go down. The log of site 0 is damaged near its end, and its disk is full, so its node stops as it starts.
The operator frees space, as the runbook says, and starts it again. A kill during that first start does the same.
Expected ("Until then a salvage gives what came before the damage"): the slots. Got: 404, though `log.damaged` holds them.
Cause: `Log::open` renames the log before `keep_remains` has stored what it holds, and no later start reads `log.damaged`.
CONTROL=1 does not fill the disk.
"""

from lib import *


def case():
    data = Path("node-0/data")
    start_fleet(4)
    for node in [0, 1, 2, 3] * 5:
        write(node, b"sold 1 MW")
    time.sleep(2)
    kill()
    os.truncate(data / "log", len((data / "log").read_bytes().rstrip(b"\0")) - 9000)
    if not CONTROL:
        fill = f"dd if=/dev/zero bs=4k status=none >>{data}/filler; sync -f {data}"
        sh(f"{fill}; {fill}")
        start(0)
        need(until(lambda: NODES[0].poll() is not None, 10), "the disk was not full")
        (data / "filler").unlink()
    start(0)
    need(until(lambda: call(0, "/healthz")[0], 20), "the node did not start")
    need((data / "log.damaged").exists(), "the log was not damaged")
    status, view = call(0, "/v1/roster/salvage")
    written = sum(slot["seq"] > 0 for slot in view.get("slots", []))
    return written < 4, f"the salvage got {status}, with {written} of 4 slots"


main(case)
