#!/usr/bin/env python3
"""The later of two processes with one key stops once any peer has met both.

Steps: four nodes run. Node 3's firewall passes only TCP, which operations.md allows. A copy of its
folder is started on other ports, where UDP passes, so the peers meet it by datagrams. No update
is sent to either process. Two cases, of 20 s each:
  idle: nothing else is done;
  busy: the copy's site passes only UDP, and node 0 takes five updates a second.
Expected: the copy stops with exit 4, and the original serves on.
Got: neither stops. The copy takes the original's datagrams, and the original's scans time out.
CONTROL=1 leaves the firewalls out.
"""

import re

from lib import *

COPY, GROUP, WAIT = 4, 4321, 20
faults = []
for case in ("idle", "busy"):
    nft(
        *[] if CONTROL else [f"udp dport {PEER + 3} drop", f"udp sport {PEER + 3} drop"]
    )
    cluster = Cluster(4).up()
    need(
        put(3, b"original")[0] == 200 and scan(3)[0] == 200,
        "the original does not serve",
    )
    time.sleep(1)
    if case == "busy" and not CONTROL:
        sh(
            "nft 'table inet copy { chain output { type filter hook output priority 0; "
            f"meta skgid {GROUP} tcp dport {PEER}-{PEER + 3} drop; }}; }}'"
        )
    sh(f"cp -r c/node-3 c/node-{COPY}")
    cluster.start(
        COPY,
        group=GROUP,
        flags=[
            f"--set=api.listen=127.0.0.1:{API + COPY}",
            f"--set=peers.listen=127.0.0.1:{PEER + COPY}",
        ],
    )
    original, copy = cluster.nodes[3], cluster.nodes[COPY]
    end = time.time() + WAIT
    while copy.poll() is None and time.time() < end:
        if case == "busy":
            put(0, b"load")
        time.sleep(0.2)
    if copy.poll() is None:
        heard = re.search(
            r"^stillframe_peer_datagrams_received_total (\d+)",
            call(COPY, "/metrics")[1],
            re.MULTILINE,
        )
        need(heard and int(heard[1]) > 0, "no peer answered the copy")
        faults.append(
            f"{case}: the copy still ran after {WAIT} s, with /readyz {call(COPY, '/readyz')[0]}, "
            f"and a scan at the original got {scan(3, 3000)[0]}"
        )
    elif copy.poll() != 4 or original.poll() is not None:
        faults.append(
            f"{case}: the copy exited {copy.poll()}, and the original {original.poll()}"
        )
    cluster.kill()
verdict(
    faults,
    "; ".join(faults)
    or "the copy stopped with exit 4 in both cases, and the original ran on",
)
