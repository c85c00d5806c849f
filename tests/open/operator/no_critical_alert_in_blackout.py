#!/usr/bin/env python3
"""A critical alert fires when half of the nodes or more are not ready.

Steps: `promtool test rules` on deploy/alerts.yml, with seven sites. After ten minutes some go down: `up`
is 0 and their other series go stale. The sites that run report that they are not ready, but for one case
in which the only one left says that it is. The alerts are read 20 minutes later.
Expected: a critical alert in every case.
Got: none when all are down, and none when the only site left says that it is ready.
CONTROL=1 has all seven run, and report that they are not ready.
"""

from lib import *

silent = []
for down, ready in ((7, 0), (6, 0), (4, 0), (3, 0), (6, 1)):
    series = healthy()
    for key, values in series.items():
        name, site, _ = key
        before = values.replace("x40", "x9")
        if site < down and not CONTROL:
            series[key] = before + (" 0x30" if name == "up" else " stale")
        elif name == "stillframe_ready":
            series[key] = f"{before} {0 if CONTROL else ready}x30"
    case = f"{down} of 7 down" + " and the last says ready" * ready
    has_fired = fires(series, 'severity="critical"')
    print(f"{case}: critical alert: {has_fired}")
    silent += [case] * (not has_fired)
need(
    not fires(healthy(), 'severity="critical"'), "a healthy fleet has a critical alert"
)
verdict(
    silent,
    "no critical alert after 20 minutes with: " + "; ".join(silent)
    if silent
    else "a critical alert fired in all 5 cases",
)
