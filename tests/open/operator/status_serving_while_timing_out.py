#!/usr/bin/env python3
"""A node is ready only once caught up, and `status` fails unless it is ready.

Steps: four nodes run. Node 3's firewall begins to drop TCP between members, and still passes UDP. For 20 s,
node 0 takes updates of 2 KB, and node 3 is sent an update and a scan after each.
Expected: node 3 serves, or else says that it does not: /readyz 503, and exit 1 from `status`.
Got: every request at node 3 times out, while it says "Node 3 is serving, and the cluster can take 1 more failure."
CONTROL=1 leaves the firewall out.
"""

from lib import *

GROUP, SECONDS = 4321, 20
cluster = Cluster(4)
cluster.start(0, 1, 2)
cluster.start(3, group=GROUP)
cluster.wait(0, 1, 2, 3)
need(put(3, b"value")[0] == 200 and scan(3)[0] == 200, "node 3 does not serve")
if not CONTROL:
    sh(
        "nft 'table inet site { chain output { type filter hook output priority 0; "
        f"meta skgid {GROUP} tcp dport {PEER}-{PEER + 3} drop; tcp dport {PEER + 3} drop; }}; }}'"
    )

updates, scans, end = [], [], time.time() + SECONDS
while time.time() < end:
    put(0, os.urandom(2000))
    updates.append(put(3, os.urandom(2000), ms=2000)[0] == 200)
    scans.append(scan(3, ms=2000)[0] == 200)
    time.sleep(0.1)
need(put(0, b"value")[0] == 200, "the other three do not serve")
code, said = (
    call(3, "/readyz")[0],
    run("status", "--node", f"http://127.0.0.1:{API + 3}"),
)
print(said.stdout + "at node 0:", status(0)["summary"], status(0)["warnings"])
is_down = not any(updates[-3:]) or not any(scans[-3:])
verdict(
    is_down and (code == 200 or said.returncode == 0 or "is serving" in said.stdout),
    f"in {SECONDS} s node 3 finished {sum(updates)} of {len(updates)} updates and {sum(scans)} of {len(scans)} scans; "
    f"/readyz {code}, status exit {said.returncode}: {said.stdout.splitlines()[0]}",
)
