"""A lack of room drops no period that is still on sale.

Steps: in a pool with no calendar, a voter bids for each of 40 days in turn, and then for the first day again.
Got: `dropped`. See journal/bugs/full-list-forgets.md.
Control: it bids for 10 days, which fit.
"""

from typing import Any

from harness.fleet import on_loopback, start
from harness.steps import CONTROL, Verdict, need

FIRST = 2_000_000


def case() -> Verdict:
    [site] = start(on_loopback(1, "--pool=line=100000", "--rating=100000"))

    def bid(name: str, day: int, amounts: list[int]) -> Any:
        leg = {"pool": "line", "from": FIRST + 96 * day, "amounts": amounts}
        return site.post("/v1/bids", id=name, legs=[leg])

    for day in range(10 if CONTROL else 40):
        answer = bid(f"day {day}", day, [20_000 + it * 37 % 96 for it in range(96)])
        need(answer["granted"], f"a bid is granted: {answer}")
    answer = bid("last", 0, [1])
    need(answer["granted"] or answer["reason"] == "dropped", f"it fits: {answer}")
    return not answer["granted"], f"a bid for the first day got {answer}"[:150]
