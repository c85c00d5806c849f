#!/usr/bin/env python3
""" "A disk that hangs in an idle cluster shows at the next update" (operations.md: The margin).

Steps: seven idle nodes. Node 6's data/ is on ext4 on a loop device, which is frozen. Node 0 takes one update.
Node 6 hears of it 0.2 s late (SIGSTOP, SIGCONT), as a far or busy site does. Status is read 8 s later. Up to four tries.
Expected: node 6 is not ready and says `disk_hangs`, and the others leave it out of the margin.
Got: it is ready, and the margin is full. Once two more nodes stop, which that margin allows, updates fail.
CONTROL=1 sends the update to node 6 itself, with no delay.
"""

import signal

from lib import *

HUNG, DATA = 6, "c/node-6/data"
cluster = Cluster(7)
sh(
    f"truncate -s 64M image && mkfs.ext4 -q image && mv {DATA} data && mkdir {DATA} && mount -o loop image {DATA}"
)
cleanups += [f"umount -l {DATA}", f"fsfreeze -u {DATA}"]
sh(f"cp -a data/. {DATA}")
cluster.up()
for tries in range(1, 5):
    need(
        put(0, b"before")[0] == 200 and until(lambda: status(0)["margin"] == 2, 20),
        "the cluster is not well",
    )
    time.sleep(2)
    sh(f"fsfreeze -f {DATA}")
    if not CONTROL:
        cluster.nodes[HUNG].send_signal(signal.SIGSTOP)
    need(put(HUNG if CONTROL else 0, b"next")[0] == 200, "the update failed")
    time.sleep(0.2)
    cluster.nodes[HUNG].send_signal(signal.SIGCONT)
    if not until(lambda: status(HUNG)["disk_hangs"], 8):
        code, margins = (
            call(HUNG, "/readyz")[0],
            [status(node)["margin"] for node in range(7)],
        )
        cluster.kill(4, 5)
        verdict(
            True,
            f"try {tries}: 8 s after the next update the frozen node had /readyz {code}, and the margins were "
            f"{margins}; with 2 more nodes stopped an update got {put(0, b'after')[0]}",
        )
    sh(f"fsfreeze -u {DATA}")
verdict(False, "the hung disk showed at the next update in 4 of 4 tries")
