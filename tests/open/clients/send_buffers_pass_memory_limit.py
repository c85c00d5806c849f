#!/usr/bin/env python3
"""Under the worst crowds a node of four stays under 256 MiB, its connections' socket buffers included.

Steps: 4 nodes, on a loopback of MTU 1,500, with 64 KiB in every slot. 1,000 displays watch node 0, and read
all that comes for 6 s while a slot is written twice a second. Then their network fails: every packet from them
is dropped, and the writes go on for 6 s.
Add the node's resident memory to what the kernel holds in its connections' send queues.
Expected: under 256 MiB. Got: more, nearly all of it in send queues.
CONTROL=1 drops no packet.
"""

import os
import re
import resource
import select
import socket
import time

import lib

DISPLAYS = 1000


def mebibytes():
    with (
        open(f"/proc/{lib.nodes[0].pid}/status") as status,
        open("/proc/net/tcp") as sockets,
    ):
        resident = int(re.search(r"VmRSS:\s*(\d+)", status.read())[1]) >> 10
        # By the other end's address, since the table can repeat a row while it changes.
        rows = {
            row[2]: row
            for row in map(str.split, sockets)
            if row[1].endswith(f":{lib.API:04X}")
        }.values()
    queued = lambda rows: sum(int(row[4].split(":")[0], 16) for row in rows) >> 20
    return (
        resident + queued(rows),
        resident,
        queued(rows),
        queued(row for row in rows if row[9] == "0"),
    )


def case():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    lib.run("ip", "link", "set", "lo", "mtu", "1500")
    lib.cluster()
    for i in range(4):
        lib.put(i, os.urandom(65536))
    poll, displays, buffer = select.epoll(), {}, bytearray(1 << 20)

    def read(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for number, _ in poll.poll(0.01):
                try:
                    if not displays[number].recv_into(buffer):
                        raise ConnectionError
                except OSError:
                    displays.pop(number).close()

    def write_and_read(seconds):
        end, peak = time.monotonic() + seconds, mebibytes()
        while time.monotonic() < end:
            lib.put(1, os.urandom(65536))
            read(0.5)
            peak = max(peak, mebibytes())
        return peak

    for k in range(DISPLAYS):
        display = socket.create_connection(("127.0.0.1", lib.API), 20, ("127.0.0.2", 0))
        display.sendall(b"GET /v1/watch HTTP/1.1\r\nHost: localhost\r\n\r\n")
        displays[display.fileno()] = display
        poll.register(display, select.EPOLLIN)
        read(0.02 * (k % 20 == 0))
    before = write_and_read(6)
    print(f"{len(displays)} displays; before: {before}")
    if not lib.CONTROL:
        lib.run(
            "nft",
            "-f",
            "-",
            input="table inet cut { chain in { type filter hook input priority 0; ip saddr 127.0.0.2 drop; }\n}\n",
        )
    total, resident, queued, closed = max(before, write_and_read(6))
    lib.run("nft", "delete table inet cut", check=False)
    lib.put(0, b"it still serves")
    return (
        total > 256,
        f"peak {total} MiB: {resident} resident, and {queued} in send queues ({closed} of closed connections)",
    )


lib.main(case)
