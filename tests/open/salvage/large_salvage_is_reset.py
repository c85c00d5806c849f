#!/usr/bin/env python3
"""A site with an intact disk cannot be salvaged over a real link: it closes the connection on every try.

Four sites write values of 64 KiB, with `tuning.checkpoint_after_bytes` at 100 MB, until the log has 60 MB.
After a blackout, site 0 is started and salvaged over a link of 1 Gbit/s.
Expected: a salvage. Got: the answer breaks off.
Cause, by reading: all of `beyond` is one chunk. Its charge as a view, which makes the ledger allow for it, ends while
that chunk is still unsent, and the ledger then closes a connection that holds over 48 MiB.
CONTROL=1 has the blackout while the log is a quarter as long.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from lib import *

NODES = range(4)
LOG_BYTES = 15_000_000 if CONTROL else 60_000_000
LINK = "tc qdisc add dev lo root tbf rate 1gbit burst 256k latency 50ms"


def case(fleet):
    def write(node):
        while (fleet.data(0) / "log").stat().st_size < LOG_BYTES:
            fleet.write(node, os.urandom(65536))

    os.environ["STILLFRAME_SET"] = "tuning.checkpoint_after_bytes=100000000"
    fleet.create(4)
    fleet.up(*NODES)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write, NODES))
    fleet.kill()
    fleet.start(0)
    need(fleet.listens(0), "the node did not start")
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    subprocess.run(LINK.split(), check=True)
    failed = sum(not fleet.salvage(0) for _ in range(5))
    return failed, f"{failed} of 5 salvages failed"


main(case)
