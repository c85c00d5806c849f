"""A reservation that was given back in full is not granted again.

Steps: a voter gives one back, is granted later periods until that one is over, and repeats its first call.
Got: a new grant. See journal/bugs/given-back-id-is-forgotten.md.
Control: it is granted only one later period.
"""

import json
from typing import Any

from harness.fleet import on_loopback, start
from harness.steps import CONTROL, Verdict, need, reach

FIRST = 2_000_000


def case() -> Verdict:
    [site] = start(on_loopback(1, "--pool=line=1000", "--rating=600"))

    def post(path: str, period: int, **more: int) -> Any:
        body = json.dumps(
            {"pool": "line", "period": period, "id": "sale", **more}
        ).encode()
        return reach(lambda: site.ask("POST", path, body), "a call is answered")

    need(post("/v1/reserve", FIRST, amount=50)["granted"], "the first is granted")
    post("/v1/give-back", FIRST)
    for period in range(FIRST + 1, FIRST + (2 if CONTROL else 203)):
        need(
            post("/v1/reserve", period, amount=50)["granted"], "a later one is granted"
        )
    answer = post("/v1/reserve", FIRST, amount=50)
    return answer["granted"], f"the repeat got {answer}"[:100]
