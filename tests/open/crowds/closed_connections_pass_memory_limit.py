#!/usr/bin/env python3
"""Clients that never read take a node of four past 256 MiB of socket buffers, with no limit but the kernel's.

Trigger: each asks with `Connection: close` for an answer of under 32 KiB, and keeps its socket open.
Cause: the whole answer fits in the send queue, so the connection ends in the ordinary way. `Socket::drop`
(crates/api/src/socket.rs) resets only an evicted one, and the rest no longer count as connections or as bytes.
CONTROL=1 keeps the connections alive, so the node's limits apply.
"""

import resource
import socket

from lib import *

CLIENTS = 11_000


def queued_mib():
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    queues = {row[2]: row[4] for row in rows if row[1].endswith(f":{API:04X}")}
    return sum(int(it.split(":")[0], 16) for it in queues.values()) >> 20


def case(fleet):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    need(most > CLIENTS + 100, "too few descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    fleet.create(4)
    fleet.up(*range(4))
    fleet.write(0, os.urandom(21_000))
    ending = "" if CONTROL else "Connection: close\r\n"
    request = f"GET /v1/scan HTTP/1.1\r\nHost: localhost\r\n{ending}\r\n".encode()
    crowd = []
    for count in range(CLIENTS):
        client = socket.socket()
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        client.connect(("127.0.0.1", API))
        client.sendall(request)
        crowd.append(client)
        if count % 100 == 0:
            time.sleep(0.1)
    time.sleep(5)
    held = queued_mib()
    return held > 256, f"5 s after {CLIENTS} clients, the send queues hold {held} MiB"


main(case)
