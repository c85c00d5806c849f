"""A site keeps the ids that its full list gives up in `data/`, also if its disk has once been slow.

Steps: a follower's list is full of old ids. Its disk stalls for a few seconds, in which it bids and gives back. The disk
recovers, the site idles for 10 s, and is stopped with SIGTERM and started. Each given-back bid is then repeated.
Got: the ids that left the list during the stall were never written, so their repeats are granted as new claims.
See journal/bugs/hung-disk-stops-selling.md.
Control: the disk does not stall.
"""

import shutil
import threading
import time

from harness.fleet import Site, on_loopback, start
from harness.steps import CONTROL, Verdict, must, run

STALL_SECONDS = 4


def bid(site: Site, number: int) -> bool:
    legs = [{"pool": "line", "from": 1, "amounts": [1]}]
    return bool(site.post("/v1/bids", id=f"{number:0>100}", legs=legs)["granted"])


def sell(site: Site, number: int) -> None:
    bid(site, number)
    site.post(f"/v1/bids/{number:0>100}/give-back")


def case() -> Verdict:
    (voter,), site = (
        on_loopback(1, "--followers=1", "--pool=line=1000", "--rating=400"),
        Site(1),
    )
    must("mkfs.ext4", "-q", "-d", site.dir, "image", "16M")
    shutil.rmtree(site.dir)
    site.dir.mkdir()
    must("mount", "-o", "loop", "image", site.dir)
    start([voter, site])
    for number in range(100):
        sell(site, number)
    thaw = threading.Timer(STALL_SECONDS, run, ("fsfreeze", "-u", site.dir))
    if not CONTROL:
        must("fsfreeze", "-f", site.dir)
    thaw.start()
    for number in range(100, 106):
        sell(site, number)
    thaw.join()
    time.sleep(10)
    site.process.terminate()
    site.process.wait()
    start([site])
    granted = [it for it in range(106) if bid(site, it)]
    return bool(
        granted
    ), f"of 106 bids that were given back, {granted} are granted again"
