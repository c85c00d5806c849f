"""Reserves from one pool at every site, and checks that no period is granted more than the pool allows."""

import json
import random
from collections import Counter, defaultdict
from collections.abc import Iterator

from .record import Grant, Writer, now
from .wire import Http1

LIMIT, RATING = 1000, 400
POOL_FLAGS = [f"--pool=line={LIMIT}", f"--rating={RATING}"]
PERIOD_MICROS = 2_000_000
OPEN_PERIODS = 4  # So a period outlasts a fault, and a claim that the fault erased is sold again.


async def reserve(node: int, connection: Http1, out: Writer, rng: random.Random) -> None:
    period, amount = now() // PERIOD_MICROS + rng.randrange(OPEN_PERIODS), rng.randint(1, RATING)
    claim = json.dumps({"pool": "line", "period": period, "amount": amount, "receipt": False})
    status, body = await connection.request("POST", "/v1/reserve", claim.encode())
    if status == 200 and json.loads(body)["granted"]:
        out.event("grant", node, period, amount)


def oversold(grants: list[Grant]) -> Iterator[str]:
    periods: dict[int, Counter[int]] = defaultdict(Counter)
    for grant in grants:
        periods[grant.period][grant.node] += grant.amount
    for period, sites in periods.items():
        if sites.total() > LIMIT or max(sites.values()) > RATING:
            yield f"period {period} has these grants by site: {dict(sites)}"
