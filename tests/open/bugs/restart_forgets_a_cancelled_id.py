"""A bid that was cancelled is not granted, though its site's list was full and its node has restarted.

Steps: a voter and a light site each cancel a bid that has yet to come, fill their lists, and restart. The bids then come.
Got: both were granted. See journal/bugs/full-list-forgets-ids.md.
Control: the nodes do not restart.
"""

import json

from harness.fleet import Site, on_loopback, start
from harness.steps import CONTROL, Verdict, each, need, reach

FIRST = 2_000_000


def late_bid(site: Site) -> object:
    def bid(name: str, periods: int) -> dict[str, object]:
        amounts = [1 + at % 2 for at in range(periods)]
        legs = [{"pool": "line", "from": FIRST, "amounts": amounts}]
        return {"id": name, "legs": legs}

    site.post("/v1/bids/late/give-back")
    # A light site's list has a quarter of the room.
    periods = 380 if site.number == 0 else 90
    for number in range(14):
        need(site.post("/v1/bids", **bid(f"{number}", periods))["granted"], "it sells")
        if number > 8:
            site.post(f"/v1/bids/{number}/give-back")
    body = json.dumps(bid("too long", periods * 10)).encode()
    reach(lambda: site.call("POST", "/v1/bids", body)[0] == 409, "the list is full")
    if not CONTROL:
        site.kill()
        start([site])
    answer = site.post("/v1/bids", **bid("late", 1))
    return answer["granted"] or answer["reason"]


def case() -> Verdict:
    sites = start(on_loopback(1, "--pool=line=1000", "--rating=400", light=1))
    answers = each(late_bid, sites)
    return answers != ["given_back"] * 2, f"the late bids got {answers}"
