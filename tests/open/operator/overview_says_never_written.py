#!/usr/bin/env python3
"""The overview gives each slot's seq and size.

Steps: write all four slots and stop every node. Delete node 1's data/, start it alone, and ask it for
/v1/overview?slot=2.
Expected: the written seqs, or word that they are not known here (no slots, or a null seq).
Got: seq 0 and 0 bytes for each, which means "never written". The page shows "Changed: Never".
CONTROL=1 starts the other nodes too.
"""

from lib import *

cluster = Cluster(4).up()
need(all(put(node, b"value")[0] == 200 for node in range(4)), "an update failed")
cluster.kill()
shutil.rmtree("c/node-1/data")
cluster.start(*range(4) if CONTROL else [1])
need(until(lambda: call(1, "/healthz")[0] == 200, 10), "node 1 did not start")
if CONTROL:
    cluster.wait(1)
time.sleep(2)
code, overview = call(1, "/v1/overview?slot=2")
need(code == 200, f"the overview got {code}")
seqs = [slot.get("seq") for slot in overview.get("slots") or []]
chosen = (overview.get("chosen") or {}).get("seq")
verdict(
    0 in seqs or chosen == 0,
    f"with 4 slots written, the overview in state {overview['state']} "
    f"gave the seqs {seqs}, and {chosen} for the chosen slot",
)
