#!/usr/bin/env python3
"""A restart loses an acknowledged large update, though the survivors' disks hold its seal and enough shards.

Site 3 is paused, so sites 0, 1 and 2 all vouch for site 0's update of 20 KB, and each syncs its shard.
Site 1's disk then fills up, before its vote. Site 3 comes back, and the update is acknowledged.
In a blackout sites 2 and 3 lose `data/`. Sites 0 and 1 are started and salvaged one after the other.
Expected (R16): the restart keeps the update, since a voter and q-f vouchers survive. Got: the value before.
Cause: `Kernel::salvage` has shards only from a rebuild that is under way or has failed. Site 1 has nothing
to rebuild, so its salvage leaves out the shard that it holds.
CONTROL=1 lets the survivors meet, which shows that their disks hold the update.
"""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib import *

NODES = range(4)
SOLD = b"sold 1 MW".ljust(20000)


def case(fleet):
    fleet.create(4)
    fleet.up(*NODES)
    # Large values first, so that the log has room and each group is one write.
    for node in [*NODES, 0, 0, 0, 0]:
        fleet.write(node, b"nothing sold".ljust(20000))
    for node in [*NODES, 0, 0, 0, 0]:
        fleet.write(node, b"nothing sold")
    time.sleep(1)
    fleet.running[3].send_signal(signal.SIGSTOP)
    fault = ["-e", "trace=pwrite64", "-e", "inject=pwrite64:error=ENOSPC:when=2+"]
    target = ["-P", fleet.data(1) / "log", "-p", str(fleet.running[1].pid)]
    tracer = subprocess.Popen(["strace", "-f", "-q", *fault, *target])
    time.sleep(1)
    with ThreadPoolExecutor(1) as pool:
        seq = pool.submit(update, 0, SOLD)
        has_stopped = until(lambda: fleet.running[1].poll() is not None, 8)
        fleet.running[3].send_signal(signal.SIGCONT)
        need(has_stopped and seq.result(), "the update was not acknowledged")
    tracer.wait()
    need(values(need(scan(0, 5), "no scan"))[0] == SOLD, "no scan showed it")
    fleet.kill()
    fleet.lose_data(2, 3)
    files = []
    for group in [(0, 1)] if CONTROL else [(0,), (1,)]:
        fleet.start(*group)
        need(all(map(fleet.listens, group)), "a survivor did not start")
        time.sleep(3)
        files += fleet.salvage(*group)
        fleet.kill()
    fleet.begin(fleet.sign_restart(files), *NODES)
    fleet.up(*NODES)
    after = need(scan(0, 10), "no scan after the restart")
    value = values(after)[0]
    return (
        value != SOLD,
        (
            f"b'sold 1 MW' was acknowledged at seq {seq.result()}; after the restart "
            f"slot 0 has {value.strip()} at seq {seqs(after)[0]}"
        ),
    )


main(case)
