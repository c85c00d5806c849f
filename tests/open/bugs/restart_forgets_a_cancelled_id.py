"""A bid that was cancelled is not granted, though its site's list was full and its node has restarted.

Steps: a voter and a light site each cancel a bid that has yet to come, fill their lists, and restart. The bids then come.
Got: both were granted. See journal/bugs/full-list-forgets-ids.md.
Control: the nodes do not restart.
"""

import json
from itertools import count

from harness.fleet import Site, on_loopback, start
from harness.steps import CONTROL, Verdict, each

FIRST = 2_000_000


def late_bid(site: Site) -> object:
    def bid(name: str, periods: int) -> dict[str, object]:
        amounts = [1 + at % 2 for at in range(periods)]
        legs = [{"pool": "line", "from": FIRST, "amounts": amounts}]
        return {"id": name, "legs": legs}

    site.post("/v1/bids/late/give-back")
    periods, names = 512, (f"{it}" for it in count())
    while periods:
        body = json.dumps(bid(next(names), periods)).encode()
        if site.call("POST", "/v1/bids?timeout_ms=60000", body)[0] == 409:
            periods //= 2
    if not CONTROL:
        site.kill()
        start([site])
    site.post("/v1/bids/0/give-back")
    answer = site.post("/v1/bids", **bid("late", 1))
    return answer["granted"] or answer["reason"]


def case() -> Verdict:
    sites = start(on_loopback(1, "--pool=line=1000", "--rating=400", light=1))
    answers = each(late_bid, sites)
    return answers != ["given_back"] * 2, f"the late bids got {answers}"
