#!/usr/bin/env python3
"""Small updates time out on far links, more than 5 s after those have stopped being full.

Trigger: 13 sites on round trips of 300 ms write values of 64 KiB over uplinks of 1 Mbit/s.
Then the limit is lifted, and the values shrink to 100 bytes.
Most failures come while TCP, at the rate that it has learnt, still sends the old values: that takes 6 to 10 s.
CONTROL=1 never limits the links.
"""

import os
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from lib import CONTROL, Fleet, main, must, need, sh, until

SOURCE = Path(__file__).resolve().parents[1] / "public_sites" / "lag.c"
LIMIT = "add dev wan root tbf rate 1mbit burst 4kb latency 300ms"
SPELLS, GRACE = 3, 5


def delay(site, program, ms):
    subprocess.Popen([*site.enter, program, str(ms)])
    need(
        until(lambda: "lag" in sh(*site.enter, "ip", "link").stdout, 5),
        "no device for the delay",
    )
    steps = f"""cd /proc/sys/net/ipv4
        echo 1 | tee ip_forward conf/all/accept_local
        echo 0 | tee conf/all/rp_filter conf/lag/rp_filter
        ip link set lag up txqueuelen 10000
        ip route add 10.9.0.0/24 dev lag src {site.host} table 7
        ip rule add iif lo to 10.9.0.0/24 lookup 7
        ip rule add pref 1 to {site.host} lookup local"""
    must(*site.enter, "sh", "-ec", steps)


def case():
    fleet, size, record = Fleet(13, apart=True), [100], []
    program = tempfile.mkdtemp(dir=fleet.top) + "/lag"
    must("cc", "-O2", "-w", SOURCE, "-o", program)
    for site in fleet.sites:
        delay(site, program, 150)
        site.start()
    need(
        until(lambda: all(it.is_ready() for it in fleet.sites), 30),
        "the fleet did not become ready",
    )

    def write(site):
        while True:
            began = time.monotonic()
            code, _ = site.call("PUT", "/v1/slot", os.urandom(size[0]), 20)
            record.append((began, code))
            time.sleep(0.2)

    def shape(words):
        for site in [] if CONTROL else fleet.sites:
            must(*site.enter, "tc", "qdisc", *words.split())

    for site in fleet.sites:
        threading.Thread(target=write, args=(site,), daemon=True).start()
    for _ in range(SPELLS):
        size[0] = 64 << 10
        time.sleep(1)
        shape(LIMIT)
        time.sleep(19)
        shape("del dev wan root")
        size[0], cleared = 100, time.monotonic()
        time.sleep(17)
        seen = [(at - cleared, code) for at, code in record if at > cleared + GRACE]
        need(seen, "no update ended")
        if failed := [round(at, 1) for at, code in seen if code != 200]:
            return True, f"updates begun {failed} s after the links cleared failed"
    return False, f"no update failed from {GRACE} s after each of {SPELLS} spells"


main(case)
