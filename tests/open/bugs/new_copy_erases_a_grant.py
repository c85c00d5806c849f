"""A pool is not oversold, even if a light site's spare starts to write while the site reserves.

Steps: both copies are far from the voters. The old one asks for 600 of 1,000, and the new one then saves a value.
A voter asks for 600 as soon as it sees that value. See journal/bugs/second-copy-erases-grant.md.
Control: the new copy saves nothing.
"""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness.fleet import Site, on_lines, start, value
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, background, need, reach, within

DELAY_MS = 600


def is_granted(site: Site, period: int) -> bool:
    call = {"pool": "line", "period": period, "amount": 600, "id": "bid"}
    answer = site.ask("POST", "/v1/reserve?timeout_ms=20000", json.dumps(call).encode())
    return bool(answer and answer["granted"])


def keep_writing(site: Site) -> None:
    while True:
        site.update(b"busy")
        time.sleep(0.03)


def case() -> Verdict:
    near, far = [Line(1), Line(2)], [Line(3), Line(4)]
    sites = on_lines(near, "--pool=line=1000", "--rating=600", light=far[:1])
    voter, old, new = sites[0], sites[2], Site(3, far[1].host)
    shutil.copytree(old.dir, new.dir)
    # A voter keeps one link for each key, so each copy gets a gateway of its own.
    for copy, gateway in zip(far, near, strict=True):
        copy.host.drop(f"ip daddr {gateway.address}")
    start(sites)
    reach(lambda: is_granted(old, 1), "the old copy sells")
    start([new])
    # A new copy writes nothing for so long.
    time.sleep(3)
    background(keep_writing, voter)
    delay(far, DELAY_MS)
    with ThreadPoolExecutor() as threads:
        first = threads.submit(is_granted, old, 2)
        time.sleep(DELAY_MS / 3000)
        if not CONTROL:
            threads.submit(new.update, b"spare")
        within(5, lambda: value(voter.view(), 2) == b"spare")
        grants = is_granted(voter, 2), first.result()
    need(voter.runs(), "the voter runs")
    return all(grants), f"the voter and the old copy were granted 600: {grants}"
