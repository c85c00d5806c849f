#!/usr/bin/env python3
"""A light site on a thin link fails its updates long after a large scan was given up.

Steps: four voters write 64 KiB each. A light site on 64 kbit/s scans them, and gives up after 5 s.
Expected: from 10 s later, its updates succeed.
Got: they time out for over a minute, since it has asked one voter after another for those values.
CONTROL=1: it scans only its own slot.
"""

import os
import sys
import tempfile
import time
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

SCAN = "scan?slots=4" if os.environ.get("CONTROL") == "1" else "scan"


def succeeds(site, method, path, body=None):
    request = Request(f"http://127.0.0.1:7400/v1/{path}", body, method=method)
    with site.host.entered():
        try:
            return bool(build_opener(ProxyHandler({})).open(request, timeout=30).read())
        except OSError:
            return False


def main(folder):
    sys.path.insert(0, os.environ["REPO"])
    from audit.mixed.plans import Plan
    from audit.mixed.sites import Fleet

    plan = Plan("", voters=4, light=1, observers=0)
    fleet = Fleet(plan, 0, Path(sys.argv[1], "stillframe"), None, folder)
    for site in fleet.sites:
        site.start()
    light, end = fleet.sites[-1], time.monotonic() + 60
    for site in fleet.sites:
        value = os.urandom(1 if site is light else 65536)
        while not succeeds(site, "PUT", "slot", value):
            assert time.monotonic() < end, "the fleet does not serve"
            time.sleep(0.1)
    light.limit(64)
    succeeds(light, "GET", SCAN)
    time.sleep(10)
    holds = all(succeeds(light, "PUT", "slot", b"later") for _ in range(10))
    for site in fleet.sites:
        site.kill()
    print("ok: ten updates succeeded" if holds else "STALL: an update timed out")
    return int(not holds)


try:
    with tempfile.TemporaryDirectory(prefix="waits-") as folder:
        verdict = main(Path(folder))
except Exception as error:  # noqa: BLE001
    print(f"no verdict: {error!r}")
    verdict = 2
sys.exit(verdict)
