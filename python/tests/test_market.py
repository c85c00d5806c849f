"""Sites reserve against each other from curl, Python and Rust, beside telemetry and every fault."""

import json
import os
import random
import shutil
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from harness import TRUST, Cluster, wait_for
from test_reserve import curl, run, verify

from stillframe import OutcomeUnknown, Refused, Reservation, Unavailable

SITES = int(os.environ.get("SITES", 40))
FAULTS = (SITES - 1) // 3
RATING = 100
# Sites in doubt keep back up to three ratings.
LIMIT = 3 * RATING + 15 * SITES
PERIOD_SECONDS = 2
TIMEOUT = 5


def now() -> int:
    return int(time.time() / PERIOD_SECONDS)


class Market:
    """A bidder and a feed of telemetry at each site, and the grid's record of what was sold."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.closed = cluster, threading.Event()
        self.clients = [cluster.client(site) for site in cluster.nodes]
        self.sales: list[tuple[Reservation, int]] = []
        """Each grant, and how much of it was sold."""
        self.others: list[str] = []
        """How each other call ended."""

    def feed(self, site: int) -> None:
        command = [self.cluster.program, "update", "--lines", f"--node={self.cluster.urls[site]}"]
        pipe, quiet = subprocess.PIPE, subprocess.DEVNULL
        with subprocess.Popen(command, 0, stdin=pipe, stdout=quiet, stderr=quiet) as lines:
            assert lines.stdin
            while not self.closed.wait(0.05 - time.time() % 0.05):
                lines.stdin.write(f"{site} {time.time():2000}\n".encode())
            lines.kill()

    def ask(self, site: int, period: int, amount: int, id: str) -> Reservation | None:
        """One call, by a way that is drawn anew, so that a repeat may come by another."""
        url, way = self.cluster.urls[site], random.choice(["curl", "rust", "python"])
        claim = {"pool": "line", "period": period, "amount": amount, "id": id}
        if way == "curl":
            status, text = curl(url, json.dumps(claim), TIMEOUT)
            assert status in (0, 200, 503, 504), text
            is_answered = status == 200 and text.endswith("}")
        elif way == "rust":
            flags = [f"--{key}={value}" for key, value in claim.items()]
            status, text = run(self.cluster, "reserve", "--json", f"--node={url}", *flags)
            assert status in (0, 1, 3, 4), text
            is_answered = status in (0, 4)
        else:
            with suppress(Unavailable, OutcomeUnknown):
                return self.clients[site].reserve("line", period, amount, id=id, timeout=TIMEOUT)
            return None
        return msgspec.json.decode(text.split("\n")[0], type=Reservation) if is_answered else None

    def bid(self, site: int) -> None:
        """All sites bid as each period begins, for that period or the next."""
        while not self.closed.wait(PERIOD_SECONDS - time.time() % PERIOD_SECONDS):
            period, amount = now() + random.randrange(2), random.randint(1, RATING)
            id = random.randbytes(8).hex()
            while (answer := self.ask(site, period, amount, id)) is None:
                self.others.append("no answer")
                if self.closed.wait(1):
                    return
            if not answer:
                self.others.append(str(answer.reason))
                continue
            sold = random.choice([amount, amount, amount // 2])
            self.sales.append((answer, sold))
            if sold < amount:
                with suppress(Unavailable, OutcomeUnknown, Refused):
                    self.clients[site].give_back("line", period, id, keep=sold, timeout=TIMEOUT)

    def wait_for_sales(self, *sites: int) -> None:
        """Until ten more sales are made, with one by each of `sites`."""
        old = len(self.sales)

        def made() -> bool:
            sellers = [grant.slot for grant, _ in self.sales[old:]]
            return len(sellers) >= 10 and set(sites) <= set(sellers)

        wait_for(f"sales, also by {sites}", made)
        assert max(self.sold().values()) <= LIMIT

    def sold(self) -> Counter[int]:
        return sum((Counter({grant.period: kw}) for grant, kw in self.sales[:]), Counter[int]())

    def settle(self, via: int) -> None:
        self.cluster.change(via, "settle", f"--free-from={now() + 2}", TRUST)


@contextmanager
def trading(cluster: Cluster) -> Iterator[Market]:
    market = Market(cluster)
    with ThreadPoolExecutor(2 * SITES) as threads:
        jobs = [
            threads.submit(job, site) for job in (market.feed, market.bid) for site in range(SITES)
        ]
        try:
            yield market
        finally:
            market.closed.set()
            cluster.kill_all()
            for job in jobs:
                job.result()
            for client in market.clients:
                client.close()


def lose_nodes(cluster: Cluster, market: Market) -> None:
    first, last = cluster.nodes[:FAULTS], cluster.nodes[-FAULTS:]
    for fault, victims in (cluster.killed, first), (cluster.paused, last):
        with fault(*victims):
            market.wait_for_sales()
        market.wait_for_sales(*victims[:2])
        cluster.wait_until_ready()
    with cluster.killed(*first):
        for site in first:
            shutil.rmtree(cluster.home(site) / "data")
    market.wait_for_sales(*first[:2])
    cluster.wait_until_ready()
    with cluster.killed(*cluster.nodes):
        pass
    market.wait_for_sales()
    cluster.wait_until_ready()


def lie_and_rekey(cluster: Cluster, market: Market) -> None:
    lie = [str(Path(cluster.program).with_name("stillframe-liar")), "--lie=equivocate", "--liars=1"]
    liar = int(subprocess.check_output([*lie, f"--dir={cluster.home(0)}", "--print-liars"]))
    cluster.kill(liar)
    cluster.running[liar] = subprocess.Popen([*lie, f"--dir={cluster.home(liar)}"])
    wait_for("the proof", lambda: market.clients[liar - 1].free("line", 0).free == LIMIT - RATING)
    market.wait_for_sales()
    cluster.rekey(liar)
    market.wait_for_sales()
    market.settle(liar)
    market.wait_for_sales(liar)


def test_no_period_is_oversold(tmp_path: Path) -> None:
    pool = f"--pool=line={LIMIT}", f"--rating={RATING}"
    with Cluster(tmp_path, SITES, *pool).serving() as cluster, trading(cluster) as market:
        market.wait_for_sales()
        lose_nodes(cluster, market)
        lie_and_rekey(cluster, market)

        saved = market.clients[0].scan(proof=True)
        market.wait_for_sales()
        cluster.restart(saved)
        market.settle(0)
        market.wait_for_sales()

        cluster.change(0, "retire", str(SITES - 1))
        cluster.change(0, "pool", "line", f"--limit={LIMIT - RATING}", f"--site=1={RATING // 2}")
        lowered_from = now() + 2
        market.settle(0)
        market.wait_for_sales(*range(2, SITES - 1))
        wait_for("a later sale", lambda: max(market.sold()) > lowered_from)
        values = [slot.value or b"" for slot in market.clients[0].scan().slots]
        assert [(int(it.split()[0]), len(it) > 2000) for it in values] == [
            (it, True) for it in range(SITES)
        ]

    sold = market.sold()
    print(
        f"{len(market.sales)} sales in {len(sold)} periods, at most {max(sold.values())} of {LIMIT}"
    )
    print(Counter(market.others))
    assert 0.8 * LIMIT < max(sold.values()) <= LIMIT
    assert all(kw <= LIMIT - RATING for period, kw in sold.items() if period >= lowered_from)
    assert {"limit", "in_doubt", "no answer"} <= set(market.others)
    for grant, _ in random.sample(market.sales, 30):
        status, words = verify(cluster, grant.to_json())
        assert status == 0, words
