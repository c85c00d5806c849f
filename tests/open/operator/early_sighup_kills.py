#!/usr/bin/env python3
"""Once the unit counts as started, SIGHUP reloads the node and SIGTERM ends it with exit 0.

Steps: start a node with NOTIFY_SOCKET naming a socket of this script. Send it SIGHUP as soon as READY=1
arrives, as `systemctl start stillframe && systemctl reload stillframe` may. Then the same with SIGTERM.
Expected: it lives through SIGHUP, and exits 0 on SIGTERM.
Got: either signal kills it.
CONTROL=1 waits half a second before the signal.
"""

import signal
import socket

from lib import *

TRIES = 15
cluster = Cluster(4)
killed = {signal.SIGHUP: 0, signal.SIGTERM: 0}
for sent in list(killed) * TRIES:
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(f"{WORK}/notify")
        manager.settimeout(20)
        cluster.start(
            0,
            env=dict(os.environ, NOTIFY_SOCKET=f"{WORK}/notify"),
            preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL),
        )
        node = cluster.nodes[0]
        while b"READY=1" not in manager.recv(4096):
            pass
        if CONTROL:
            time.sleep(0.5)
        os.kill(node.pid, sent)
        until(
            lambda: node.poll() is not None,  # noqa: B023
            0.3 if sent == signal.SIGHUP else 10,
            gap=0.01,
        )
        killed[sent] += node.poll() != (None if sent == signal.SIGHUP else 0)
        cluster.kill(0)
    os.remove("notify")
hangups, terms = killed.values()
verdict(
    hangups or terms,
    f"just after READY=1, SIGHUP killed the node in {hangups} of {TRIES} starts, "
    f"and SIGTERM gave no exit 0 in {terms} of {TRIES}",
)
