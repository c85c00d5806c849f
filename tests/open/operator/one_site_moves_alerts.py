#!/usr/bin/env python3
"""A lying minority can neither raise nor silence a fleet-wide alert.

Steps: `promtool test rules` on deploy/alerts.yml, with seven sites. For each fleet-wide alert there is a
healthy fleet and one in trouble. Site 6 then reports something else: a wild value, many series that
differ in a label of its own, or slow updates while the others take none.
Expected: no alert changes.
Got: site 6 alone raises and silences each of the five.
CONTROL=1 has site 6 report what the others do.
"""

from lib import *

LIAR, BUCKET = 6, "stillframe_update_seconds_bucket"
everywhere = lambda name, values, labels="": {
    (name, site, labels): values for site in range(7)
}
one = lambda name, values, labels="": {(name, LIAR, labels): values}
many = lambda name, values, labels="": {
    (name, LIAR, f'{labels},copy="{k}"'): values for k in range(20)
}
SLOW = {"1": "0x40", "4": "0+60x40", "+Inf": "0+60x40"}
FAST = dict.fromkeys(SLOW, "0+60x40")


def updates(where, buckets):
    return {
        key: values
        for bound in buckets
        for key, values in where(BUCKET, buckets[bound], f',le="{bound}"').items()
    }


member_slow = everywhere("stillframe_member_slow", "1x40", ',slot="2"')
# The alert, how site 6 lies, whether it should fire, what all report, and what site 6 reports instead.
CASES = [
    (
        "MemberSlow",
        "value",
        False,
        {},
        one("stillframe_member_slow", "1000x40", ',slot="2"'),
    ),
    (
        "MemberSlow",
        "value",
        True,
        member_slow,
        one("stillframe_member_slow", "-1000x40", ',slot="2"'),
    ),
    ("UpdatesSlow", "idle", False, {}, updates(one, SLOW)),
    ("NoQuorum", "value", False, {}, one("stillframe_ready", "-1000x40")),
    (
        "NoQuorum",
        "value",
        True,
        everywhere("stillframe_ready", "0x40"),
        one("stillframe_ready", "1000x40"),
    ),
    ("MarginLow", "value", False, {}, one("stillframe_margin", "-1000x40")),
    (
        "Equivocation",
        "value",
        False,
        {},
        one("stillframe_members_equivocating", "1000x40"),
    ),
    ("NoQuorum", "series", False, {}, many("stillframe_ready", "0x40")),
    (
        "NoQuorum",
        "series",
        True,
        everywhere("stillframe_ready", "0x40"),
        many("stillframe_ready", "1x40"),
    ),
    ("MarginLow", "series", False, {}, many("stillframe_margin", "0x40")),
    (
        "MarginLow",
        "series",
        True,
        everywhere("stillframe_margin", "0x40"),
        many("stillframe_margin", "2x40"),
    ),
    (
        "Equivocation",
        "series",
        False,
        {},
        many("stillframe_members_equivocating", "1x40"),
    ),
    (
        "Equivocation",
        "series",
        True,
        everywhere("stillframe_members_equivocating", "1x40"),
        many("stillframe_members_equivocating", "0x40"),
    ),
    (
        "MemberSlow",
        "series",
        False,
        {},
        many("stillframe_member_slow", "1x40", ',slot="2"'),
    ),
    ("MemberSlow", "series", True, member_slow, many("stillframe_ready", "1x40")),
    ("UpdatesSlow", "series", False, updates(everywhere, FAST), updates(many, SLOW)),
    ("UpdatesSlow", "series", True, updates(everywhere, SLOW), updates(many, FAST)),
]
moved = {}
for alert, how, should_fire, truth, lie in CASES:
    selector = f'alertname="Stillframe{alert}"'
    need(
        fires({**healthy(), **truth}, selector) == should_fire,
        f"{alert} is wrong with no liar",
    )
    is_moved = (
        fires({**healthy(), **truth, **({} if CONTROL else lie)}, selector)
        != should_fire
    )
    print(
        f"{alert}, by {how}:",
        ("silenced" if should_fire else "raised") if is_moved else "unmoved",
    )
    if is_moved:
        moved.setdefault(how, []).append(alert)
verdict(
    moved,
    f"one site of 7 moved an alert in {sum(map(len, moved.values()))} of {len(CASES)} cases"
    + "".join(
        f"; by {how}: {', '.join(sorted(set(alerts)))}" for how, alerts in moved.items()
    ),
)
