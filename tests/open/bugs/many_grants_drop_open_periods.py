"""A site can sell in every period that is open, if those are fewer than the 200 that it lists.

Steps: a voter gets four grants in each quarter of an hour of today and tomorrow, and then bids for the first again.
Got: `dropped`. See journal/bugs/many-grants-drop-open-periods.md.
Control: it gets one grant in each.
"""

import json
from typing import Any

from harness.fleet import on_loopback, start
from harness.steps import CONTROL, Verdict, need, reach

PERIODS = range(2_000_000, 2_000_192)


def case() -> Verdict:
    [site] = start(on_loopback(1, "--pool=line=1000", "--rating=600"))

    def reserve(period: int, name: str, amount: int) -> Any:
        claim = {"pool": "line", "period": period, "amount": amount, "id": name}
        body = json.dumps(claim).encode()
        return reach(lambda: site.ask("POST", "/v1/reserve", body), "a bid is judged")

    for period in PERIODS:
        for bid in range(1 if CONTROL else 4):
            answer = reserve(period, f"bid {bid}", 50 + bid)
            need(answer["granted"], f"a bid is granted: {answer}")
    answer = reserve(PERIODS[0], "last", 1)
    need(answer["granted"] or answer["reason"] == "dropped", f"it fits: {answer}")
    return not answer["granted"], f"a bid for the nearest period got {answer}"
