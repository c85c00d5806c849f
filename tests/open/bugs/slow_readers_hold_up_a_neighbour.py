"""Clients that read slowly fail no call of another at the same address, and delay none past its timeout.

Steps: seven voters hold 60 KB each. 32 HTTP/1.1 clients keep scanning, each over its own line of 400 kbit/s, behind one
address. Another client there, on a free line, scans and calls update-then-scan, with the default timeout.
Got: a third of its scans are refused as `overloaded`, and its updates take up to 7 s.
Control: the quick client has another address.
"""

import os
import time
from http.client import HTTPConnection

from harness.fleet import need_running, on_loopback, start
from harness.steps import CONTROL, Verdict, background, must

SLOW_PORTS = range(30000, 30032)


def limit_slow_ports() -> None:
    must("ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1")
    steps = ["tc qdisc add dev lo root handle 1: htb"]
    for line, port in enumerate(SLOW_PORTS, 1):
        steps += [
            f"tc class add dev lo parent 1: classid 1:{line} htb rate 400kbit",
            f"tc qdisc add dev lo parent 1:{line} pfifo limit 100",
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:{line}",
        ]
    must("sh", "-ec", "\n".join(steps))


def call(
    client: HTTPConnection, path: str, body: bytes | None = None
) -> tuple[int, float]:
    """Its status, and the seconds that it took."""
    began = time.monotonic()
    client.request("POST" if body else "GET", path, body)
    answer = client.getresponse()
    answer.read()
    return answer.status, round(time.monotonic() - began, 1)


def keep_scanning(client: HTTPConnection) -> None:
    while True:
        call(client, "/v1/scan?timeout_ms=60000")


def case() -> Verdict:
    sites = start(on_loopback(7))
    for site in sites:
        site.save(os.urandom(60000))
    limit_slow_ports()
    node = "127.0.0.1", sites[0].api_port
    for port in SLOW_PORTS:
        background(
            keep_scanning, HTTPConnection(*node, source_address=("127.0.0.1", port))
        )
    time.sleep(1)
    source = "127.0.0.2" if CONTROL else "127.0.0.1", 0
    quick, calls = HTTPConnection(*node, timeout=60, source_address=source), []
    end = time.monotonic() + 40
    while time.monotonic() < end:
        calls.append(call(quick, "/v1/scan"))
        calls.append(call(quick, "/v1/update-then-scan", os.urandom(60000)))
        time.sleep(1)
    need_running(sites)
    bad = [it for it in calls if it[0] != 200 or it[1] > 5.5]
    return bool(bad), f"{len(bad)} of {len(calls)} calls failed or were late: {bad}"
