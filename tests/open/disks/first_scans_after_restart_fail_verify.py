#!/usr/bin/env python3
"""Every scan that is fetched with `proof=true` verifies, except the empty view of round 0.

Four sites write, sites 2 and 3 lose `data/`, and the fleet is restarted. Four clients at each site scan with
proof from the moment that its node listens, and try again every 50 ms. This is done for up to 20 restarts.
Expected: `stillframe verify` accepts every answer. Got: the first ones have no signers.
CONTROL=1 starts the clients only after an update.
"""

import functools
import json
import operator
import time
from concurrent.futures import ThreadPoolExecutor

from lib import *

NODES = range(4)


def first_scans(node):
    views, end = [], time.monotonic() + 30
    while len(views) < 3 and time.monotonic() < end:
        views += filter(None, [scan(node, 0.05, proof=True)])
        time.sleep(0.002)
    return views


def case(fleet):
    fleet.create(4)
    fleet.up(*NODES)
    total, failures = 0, []
    for restart in range(1, 21):
        for node in NODES:
            fleet.write(node, b"site %d" % node)
        fleet.kill(2, 3)
        fleet.lose_data(2, 3)
        fleet.begin(fleet.sign_restart(need(fleet.salvage(0, 1), "no salvage")), *NODES)
        fleet.start(*NODES)
        if CONTROL:
            fleet.ready(*NODES)
            fleet.write(0, b"again")
        with ThreadPoolExecutor(16) as pool:
            views = need(
                functools.reduce(
                    operator.iadd, pool.map(first_scans, [*NODES] * 4), []
                ),
                "no scan after the restart",
            )
        for view in views:
            (fleet.root / "scan.json").write_text(json.dumps(view))
            done = fleet.run("verify", "scan.json", "--roster", "roster.toml")
            failures += [f"round {view['round']}: {done.stderr.strip()}"] * (
                done.returncode != 0
            )
        total += len(views)
        if failures:
            break
        fleet.ready(*NODES)
    return (
        failures,
        f"{len(failures)} of {total} scans after {restart} restart(s) failed `verify` "
        + " ".join("".join(failures[:1]).split()),
    )


main(case)
