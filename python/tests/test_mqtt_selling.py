"""The bridge at a light site that sells."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from harness import WITH_POOL, Cluster, claim_ports
from test_mqtt import BRIDGE, BROKER, Site


def test_messages_reach_the_slot_though_sales_follow_each_other(tmp_path: Path) -> None:
    (ports, claims), is_over, grants = claim_ports(2), Event(), list[bool]()
    cluster = Cluster(tmp_path / "cluster", 1, "--light=1", *WITH_POOL, guests=1)

    def sell() -> None:
        with cluster.client(1) as node:
            for period in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
                grants.append(node.reserve("line", period, 1).granted)

    with claims, cluster.serving(), ThreadPoolExecutor() as threads:
        site = Site(tmp_path, cluster, ports)
        site.flags.append("--timeout-ms=2000")
        try:
            site.connect(BROKER, BRIDGE)
            cluster.change(0, "limit", "1", "--gap-ms=3000")
            seller = threads.submit(sell)
            # The first may be written with what the site had saved up.
            for count in itertools.takewhile(lambda _: len(grants) < 4, itertools.count()):
                assert not seller.done()
                site.publish("site/count", b"at %d" % count)
                site.await_topic("site/count", text=f"at {count}")
        finally:
            is_over.set()
            site.kill_all()
    assert all(grants)
