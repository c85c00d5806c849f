"""Of two copies of a light site one stops, and the other keeps the key.

Steps: both run, and have written nothing. Each gets an update at the same moment.
They must not sign one seq, which would mark the slot `equivocated`.
Control: only one gets an update.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness.fleet import Site, on_lines, start
from harness.network import Line, delay
from harness.steps import CONTROL, Verdict, within


def case() -> Verdict:
    near, far = [Line(1), Line(2)], [Line(3), Line(4)]
    sites = on_lines(near, light=far[:1])
    old, new = sites[2], Site(3, far[1].host)
    shutil.copytree(old.dir, new.dir)
    # A voter keeps one link for each key, so each copy gets a gateway of its own.
    for copy, gateway in zip(far, near, strict=True):
        copy.host.drop(f"ip daddr {gateway.address}")
    start([*sites, new])
    # A new copy writes nothing for so long.
    time.sleep(3)
    delay([*near, *far], 100)
    with ThreadPoolExecutor() as threads:
        threads.submit(old.update, b"old")
        if not CONTROL:
            threads.submit(new.update, b"new")
    is_marked = within(3, lambda: sites[0].view()["slots"][2].get("equivocated"))
    return bool(is_marked), f"the key is marked: {bool(is_marked)}"
