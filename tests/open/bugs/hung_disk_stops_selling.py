"""A follower or a light site needs no disk, so one whose disk hangs goes on selling.

Steps: each has bid and given back until its list is full of old ids, as that of any site is in time. Its disk then
hangs, and it bids some more.
Got: the first bid that pushes an id out never ends, and nor does any later bid, give-back or listing. Updates go on.
See journal/bugs/hung-disk-stops-selling.md.
Control: the disks hang before the lists are full.
"""

import json
import os
import shutil

from harness.fleet import Site, on_loopback, sign, start, submit
from harness.steps import CONTROL, Verdict, each, must, need

PATIENT = "?timeout_ms=20000"


def sell(site: Site, number: int) -> list[int]:
    """The statuses of a bid and of its give-back."""
    name = f"{number:0>100}"
    bid = {"id": name, "legs": [{"pool": "line", "from": 1, "amounts": [5]}]}
    return [
        site.call("POST", "/v1/bids" + PATIENT, json.dumps(bid).encode())[0],
        site.call("POST", f"/v1/bids/{name}/give-back{PATIENT}", b"{}")[0],
    ]


def with_hung_disk(site: Site) -> dict[str, object]:
    site.save(b"first")
    site.post("/v1/reserve", pool="line", period=2, amount=400, id="held")
    for number in range(0 if CONTROL else 100):
        sell(site, number)
    need(os.path.ismount(site.dir), "the folder has a disk of its own")
    must("fsfreeze", "-f", site.dir)
    try:
        sales = [sell(site, number) for number in range(100, 102)]
        return {
            "sales": sales,
            "give-back": site.call("POST", f"/v1/bids/held/give-back{PATIENT}", b"{}")[
                0
            ],
            "bids": site.call("GET", "/v1/bids" + PATIENT)[0],
            "update": site.call("PUT", "/v1/slot", b"second")[0],
            "readyz": site.call("GET", "/readyz")[0],
        }
    finally:
        must("fsfreeze", "-u", site.dir)


def case() -> Verdict:
    pool = "--pool=line=1000", "--rating=400"
    voter, follower = on_loopback(1, "--followers=1", *pool, light=1)
    guests = [follower, Site(2)]
    for site in guests:
        image = f"image-{site.number}"
        must("mkfs.ext4", "-q", "-d", site.dir, image, "16M")
        shutil.rmtree(site.dir)
        site.dir.mkdir()
        must("mount", "-o", "loop", image, site.dir)
    start([voter, *guests])
    sign("limit", 2, "--gap-ms", 10)
    submit(voter)
    seen = each(with_hung_disk, guests)
    has_stalled = any(it["give-back"] != 200 or it["bids"] != 200 for it in seen)
    return has_stalled, f"the follower got {seen[0]}, and the light site {seen[1]}"
