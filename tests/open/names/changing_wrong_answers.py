#!/usr/bin/env python3
"""While DNS gives wrong answers that change, the address that worked is never dialled.

Four public sites with host names and only TCP. None moves. The name server begins to answer each query with one of 16
dead addresses, in turn, as a pool of parking servers does for a lapsed domain. The network then fails for 20 s.

Expected: the fleet serves on the addresses that it knew, since it "needs DNS only to find a member that is new or has
moved, even after a blackout" (docs/operations.md).
Got: nothing finishes once the network is back. With datagrams, all four take themselves for hidden, and calls fail too.

Cause: each dial looks the name up, and `Name::take_answer` (crates/node/src/transport/resolver.rs) puts every changed
answer before the address that worked. `dial` (connect.rs) forgets the misses of addresses that are no longer listed, so
the first address is always one that it has not missed.

CONTROL=1: the wrong answer is always the same.
"""

import collections
import socket
import struct
import threading
import time

from lib import CONTROL, drop, init, load, public, run, serve, sh, start, views, watch

SERVER, SITES = "10.86.0.1", range(4)
DEAD = ["10.87.0.1"] if CONTROL else [f"10.87.0.{k}" for k in range(1, 17)]


def answer_queries(server, table):
    """Gives each site the next of a name's addresses."""
    asked = collections.Counter()
    while True:
        query, source = server.recvfrom(512)
        end = query.index(0, 12) + 5
        label, record = query[13 : 13 + query[12]].decode(), b""
        if query[end - 4 : end - 2] == b"\0\1" and label in table:
            asked[source[0], label] += 1
            address = table[label][asked[source[0], label] % len(table[label])]
            record = struct.pack(">HHHIH", 0xC00C, 1, 1, 0, 4) + socket.inet_aton(
                address
            )
        head = query[:2] + struct.pack(">5H", 0x8180, 1, bool(record), 0, 0)
        server.sendto(head + query[12:end] + record, source)


def case():
    sh(f"ip route add blackhole 10.87.0.0/16; ip addr add {SERVER}/32 dev lo")
    sh(f'echo "hosts: dns" >nsswitch; echo "nameserver {SERVER}" >resolv')
    sh("mount --bind resolv /etc/resolv.conf")
    table = {f"site{i}": [public(i)] for i in SITES}
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((SERVER, 53))
    threading.Thread(target=answer_queries, args=(server, table), daemon=True).start()
    init([f"{name}.test" for name in table])
    start(*SITES, settings=["peers.datagrams=false"])
    serve(*SITES)
    load(*SITES)
    table.update(dict.fromkeys(table, DEAD))
    drop("ip daddr 10.88.0.0/16")
    time.sleep(20)
    drop()
    failed, seen = watch(SITES, 12, grace=12)
    return failed, f"from 12 s after the outage, {seen}; {views(0)}"


run(case)
