"""Sites trade as real processes, while their nodes and dispatchers fail."""

import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import dispatcher
import pytest
from harness import (
    LINE_KW,
    PATIENCE,
    SITE_KW,
    TRUST,
    WITH_POOL,
    Cluster,
    Processes,
    wait_for,
    wait_until_ready,
)

import stillframe

SITES = 10
FAULTS = 3
TIMEOUT = 1.0
PERIOD_SECONDS = 0.5
# As many as the machine can carry at the full rates.
AGENTS = int(os.environ.get("AGENTS", min(max(len(os.sched_getaffinity(0)) // 2, 4), 16)))
EXAMPLE = [os.environ.get("EXAMPLE_PYTHON", sys.executable), dispatcher.__file__]


class Market(Processes):
    """A dispatcher for each node, and the grid's record of what they sold."""

    def __init__(self, cluster: Cluster, folder: Path, flags: list[str]) -> None:
        self.ledger, self.log = folder / "sales", folder / "log"
        timing = ["--seconds=inf", f"--period={PERIOD_SECONDS}", f"--timeout={TIMEOUT}"]

        def launch(site: int) -> subprocess.Popen[bytes]:
            command = [*EXAMPLE, cluster.urls[site], *timing, *flags]
            with self.ledger.open("ab") as ledger, self.log.open("ab") as log:
                return subprocess.Popen(command, stdout=ledger, stderr=log)

        super().__init__(launch)

    def sales(self) -> list[dict[str, int]]:
        return [json.loads(line) for line in self.ledger.read_text().split("\n")[:-1]]

    def kw_by_period(self) -> Counter[int]:
        return sum((Counter({sale["period"]: sale["kw"]}) for sale in self.sales()), Counter())

    def wait_for_state(self, observer: int, site: int, state: str) -> None:
        line = rf"site {observer}: site {site} is (\w+)\n"
        wait_for(state, lambda: re.findall(line, self.log.read_text())[-1:] == [state])

    def wait_for_sales(self, *sites: int) -> None:
        """Until five more sales are made, with one by each of `sites`."""
        old = len(self.sales())

        def made() -> bool:
            sellers = [sale["site"] for sale in self.sales()[old:]]
            return len(sellers) >= 5 and set(sites) <= set(sellers)

        wait_for(f"sales, also by {sites}", made)


@contextmanager
def trading(folder: Path, *flags: str, sites: int = SITES) -> Iterator[tuple[Cluster, Market]]:
    with Cluster(folder / "cluster", sites, *WITH_POOL).serving() as cluster:
        market = Market(cluster, folder, list(flags))
        try:
            market.start(*cluster.nodes)
            market.wait_for_sales(*cluster.nodes)
            yield cluster, market
            assert all(process.poll() is None for process in market.running.values())
            # An agent ends at its first refusal, and a fault may have replaced it since.
            assert not re.search("Refused|Traceback", market.log.read_text())
        finally:
            market.kill_all()


def period_in(seconds: float) -> int:
    return int((time.time() + seconds) / PERIOD_SECONDS)


def rekey(cluster: Cluster, site: int) -> None:
    """Once the old key is shut out, it can have sold nothing for a period that has yet to begin."""
    cluster.rekey(site)
    cluster.change(site, "settle", f"--free-from={period_in(PERIOD_SECONDS)}", TRUST)


def go_through_faults(cluster: Cluster, market: Market) -> None:
    low, middle, high = (range(first, first + FAULTS) for first in (0, 3, 7))

    # Trade must go on during each of these, and its victims must sell again afterwards.
    for fault, victims in [
        (cluster.killed, low),
        (cluster.paused, middle),
        (market.killed, high),
        (market.paused, low),
    ]:
        with fault(*victims):
            time.sleep(1.5 * TIMEOUT)
            market.wait_for_sales()
        market.wait_for_sales(*victims)

    # Dispatchers are replaced while their last requests wait in their hung nodes' sockets.
    with cluster.paused(*high), market.killed(*high):
        market.wait_for_sales()
    market.wait_for_sales(*high)

    # Sites come back with no memory at all.
    with cluster.killed(*middle), market.killed(*middle):
        for site in middle:
            shutil.rmtree(cluster.home(site) / "data")
    market.wait_for_sales(*middle)

    # The quorum is lost and returns with every claim that was waiting. Then all the power fails.
    with cluster.paused(*low, *high):
        time.sleep(1.5 * TIMEOUT)
    market.wait_for_sales(*low)
    with market.killed(*cluster.nodes), cluster.killed(*cluster.nodes):
        pass
    market.wait_for_sales(*cluster.nodes)


def test_capacity_is_never_oversold(tmp_path: Path) -> None:
    with trading(tmp_path) as (cluster, market):
        go_through_faults(cluster, market)
        wait_for("an unknown outcome", lambda: provoke_unknown_outcome(cluster, market))
        market.wait_for_sales()
    sold = market.kw_by_period()
    print(f"{len(market.sales())} sales in {len(sold)} periods, at most {max(sold.values())} kW")
    assert max(sold.values()) <= LINE_KW
    # A dispatcher that sold next to nothing would pass the line above too.
    assert max(sold.values()) > 0.9 * LINE_KW


def provoke_unknown_outcome(cluster: Cluster, market: Market) -> bool:
    """Whether a fault has yet caught an update in flight. If not, it tries for that."""
    if "OutcomeUnknown" in market.log.read_text():
        return True
    market.wait_for_sales()
    with cluster.paused(*cluster.nodes):
        time.sleep(1.5 * TIMEOUT)
    return False


def test_every_site_sells_through_kills_a_blackout_and_a_new_key(tmp_path: Path) -> None:
    with trading(tmp_path, sites=AGENTS) as (cluster, market):
        faults = (AGENTS - 1) // 3
        first, last = cluster.nodes[:faults], cluster.nodes[-faults:]
        # A paused node finds a second of each agent's updates in its sockets, in no order.
        for fault, victims in [
            (cluster.killed, first),
            (cluster.paused, last),
            (market.killed, last),
        ]:
            market.wait_for_state(AGENTS // 2, victims[0], "live")
            with fault(*victims):
                market.wait_for_state(AGENTS // 2, victims[0], "silent")
                market.wait_for_sales()
            market.wait_for_sales(*victims)

        # Half of the agents outlive the blackout.
        with market.killed(*cluster.nodes[::2]), cluster.killed(*cluster.nodes):
            time.sleep(1.5 * TIMEOUT)
        market.wait_for_sales(*cluster.nodes)

        # A thief leaves claims for the far future, more than a site lists.
        with market.killed(0), cluster.client(0) as thief:
            assert all(thief.reserve("line", 10**15 + 2 * it, SITE_KW) for it in range(120))
            with pytest.raises(stillframe.Refused):
                thief.update("", fence=2**63 - 1)
            rekey(cluster, 0)
        rekey(cluster, 1)
        market.wait_for_sales(*cluster.nodes)
    sold = market.kw_by_period()
    print(f"{len(market.sales())} sales in {len(sold)} periods, at most {max(sold.values())} kW")
    assert 0.9 * LINE_KW < max(sold.values()) <= LINE_KW


def is_doubted(cluster: Cluster, observer: int, site: int) -> bool:
    with cluster.client(observer) as node:
        return (site, SITE_KW) in [
            (it.slot, it.amount) for it in node.free("line", period_in(600)).sites
        ]


def test_a_proven_liar_is_noticed_and_sells_again_with_a_new_key(tmp_path: Path) -> None:
    with trading(tmp_path, sites=4) as (cluster, market):
        lie = [str(Path(cluster.program).with_name("stillframe-liar")), "--lie=equivocate"]
        liar = int(subprocess.check_output([*lie, f"--dir={cluster.home(0)}", "--print-liars"]))
        honest = [site for site in cluster.nodes if site != liar]
        with market.killed(liar):
            cluster.kill(liar)
            cluster.running[liar] = subprocess.Popen([*lie, f"--dir={cluster.home(liar)}"])
            # It begins to lie with its first update.
            with cluster.client(liar) as thief, suppress(stillframe.OutcomeUnknown):
                wait_until_ready(thief)
                thief.update('{"period": 0, "kw": 0}', timeout=TIMEOUT)
            for site in honest:
                market.wait_for_state(site, liar, "lying")
                wait_for("the proof", partial(is_doubted, cluster, site, liar))
            market.wait_for_sales(*honest)
            rekey(cluster, liar)
        assert not is_doubted(cluster, honest[0], liar)
        market.wait_for_state(honest[0], liar, "live")
        market.wait_for_sales(*cluster.nodes)
    assert max(market.kw_by_period().values()) <= LINE_KW


def test_two_agents_at_each_node_share_its_rating(tmp_path: Path) -> None:
    with trading(tmp_path, sites=4) as (cluster, market):
        second = Market(cluster, tmp_path, ["--only-sell"])
        try:
            second.start(*cluster.nodes)
            for _ in range(5):
                market.wait_for_sales(*cluster.nodes)
            with market.killed(*cluster.nodes):
                market.wait_for_sales(*cluster.nodes)
        finally:
            second.kill_all()
    assert max(market.kw_by_period().values()) <= LINE_KW
    by_site = (Counter({(it["site"], it["period"]): it["kw"]}) for it in market.sales())
    assert max(sum(by_site, Counter[tuple[int, int]]()).values()) <= SITE_KW


def test_an_agent_that_has_been_replaced_stops(market: Cluster) -> None:
    command = [*EXAMPLE, market.urls[0], "--seconds=inf"]
    old = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def takes_over(new: stillframe.Client) -> bool:
        """An opening that one of the agent's updates overtakes has no effect, and begins again."""
        try:
            new.update("", stamp=(new.scan().slots[0].seq, 0))
        except (stillframe.Unavailable, stillframe.Refused) as error:
            if error.code not in ("stale_ticket", "fenced"):
                raise
            return False
        return True

    with old, market.client(0) as new:
        try:
            assert old.stdout
            assert old.stdout.readline()
            # An agent gives way only once it has written, which its tallies show.
            assert old.stderr
            assert any('"publish":' in line for line in old.stderr)
            wait_for("the takeover", lambda: takes_over(new))
            log = old.communicate(timeout=PATIENCE)[1]
        finally:
            old.kill()
    assert old.returncode == 1
    assert log.splitlines()[-1].endswith("another program writes this slot")


def test_the_naive_dispatcher_oversells(tmp_path: Path) -> None:
    with trading(tmp_path, "--naive") as (_, market):
        wait_for("an oversale", lambda: max(market.kw_by_period().values()) > LINE_KW)


def test_the_example_runs_as_documented(market: Cluster) -> None:
    run = subprocess.run([*EXAMPLE, *market.urls, "--seconds=3"], capture_output=True, text=True)
    assert run.returncode == 0, run.stderr
    assert run.stderr.splitlines()[-1].startswith("0 of ")
