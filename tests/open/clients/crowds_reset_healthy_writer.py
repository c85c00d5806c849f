#!/usr/bin/env python3
"""Clients that do not read hold up no one, and a crowd shuts out no working client.

Steps: 16 nodes, with 64 KiB in every slot. Open 200 watches and 200 scans at node 0, and never read them.
Every 5 s, close those 400 and open 400 more. For 20 s one writer sends updates of 64 KiB (VALUE_BYTES) to
node 0, one at a time, and reads each answer at once.
Expected: every update is acknowledged. Got: the node resets the writer's connections.
CONTROL=1 opens no watches and no scans.
"""

import collections
import os
import socket
import time

import lib

CROWD, VALUE_BYTES = (
    0 if lib.CONTROL else 400,
    int(os.environ.get("VALUE_BYTES", "65536")),
)


def unread(path):
    connection = socket.create_connection(("127.0.0.1", lib.API), 20)
    connection.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    return connection


def case():
    lib.cluster(16)
    for i in range(16):
        lib.put(i, os.urandom(65536))
    sent, failures = 0, collections.Counter()
    for _ in range(4):
        crowd = [unread(("/v1/watch", "/v1/scan")[k % 2]) for k in range(CROWD)]
        start = time.monotonic()
        while (began := time.monotonic()) - start < 5:
            status, body = lib.call(
                0, "/v1/slot?timeout_ms=15000", os.urandom(VALUE_BYTES)
            )
            sent += 1
            if status != 200:
                print(
                    f"{began - start:.2f} s after a crowd came, in {time.monotonic() - began:.3f} s: {body[:100]}"
                )
                failures[status or body.decode().split("(")[0]] += 1
            lib.put(1 + sent % 15, os.urandom(65536))
        for connection in crowd:
            connection.close()
    assert sent >= 20 or failures, "the machine is too busy"
    return (
        failures,
        f"{failures.total()} of {sent} updates failed beside {CROWD} unread answers {dict(failures)}",
    )


lib.main(case)
