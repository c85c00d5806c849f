"""A bid that was given back in full is not granted again.

Steps: a voter gives a bid back, fills its list with others that it also gives back, and repeats its first call.
Got: a new grant. See journal/bugs/full-list-forgets-ids.md.
Control: the list does not fill.
"""

from harness.fleet import on_loopback, start
from harness.steps import CONTROL, Verdict, need

LEGS = [{"pool": "line", "from": 2_000_000, "amounts": [50]}]


def case() -> Verdict:
    [site] = start(on_loopback(1, "--pool=line=1000", "--rating=600"))
    for name in ["sale", *(f"{it:0200}" for it in range(2 if CONTROL else 50))]:
        need(site.post("/v1/bids", id=name, legs=LEGS)["granted"], "a bid is granted")
        site.post(f"/v1/bids/{name}/give-back")
    answer = site.post("/v1/bids", id="sale", legs=LEGS)
    return answer["granted"], f"the repeat got {answer}"[:100]
