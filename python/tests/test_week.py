"""A week of trading at real voters, with the tutorial's pool."""

import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import LINE_KW
from test_oversales import NOW, Sites

from stillframe import Reservation

DAY, BID_KW = 96, 300


def test_today_and_tomorrow_stay_for_sale_and_none_is_oversold(sites: Sites) -> None:
    def bid(day: int, period: int, site: int) -> Reservation:
        return sites[site].reserve("line", period, BID_KW, id=str(day), receipt=False)

    rng, sold = random.Random(1), Counter[int]()
    with ThreadPoolExecutor(64) as threads:
        for day in range(7):
            bids = [(day, NOW + day * DAY + at, site) for at in range(2 * DAY) for site in (0, 1)]
            rng.shuffle(bids)
            for answer in threads.map(lambda it: bid(*it), bids):
                assert answer.reason in (None, "limit"), answer
                sold[answer.period] += BID_KW * answer.granted
    assert max(sold.values()) <= LINE_KW
    # Each of these had four bids, of which three fit.
    assert {sold[period] for period in range(NOW + DAY, NOW + 7 * DAY)} == {3 * BID_KW}
