#!/usr/bin/env python3
"""Correct nodes pass a proof of equivocation to all, and scans with `proof=true` carry it.

Seven members, under load. The liar (`bad-share`) is convicted of a bad share. One correct node is then cut off for
about 15 s. Meanwhile the liar (`equivocate`) is caught by the other five, and stops. The link heals. Both lies are in
d7c570a. The node's recaps list the liar as convicted already, so no peer sends it the second proof.

Expected: the node marks the slot within 10 s of serving again. Got: not in 20 s, and its scans have no evidence.
CONTROL=1: the liar sends no bad share.
"""

import time

from lib import CONTROL, between, main, need, wait


def case(fleet):
    away, others = fleet.victim, fleet.others
    fleet.watch_links(range(7))
    fleet.begin("bad-share")
    fleet.load(others)
    if not CONTROL:
        fleet.signal(16)
        need(
            wait(lambda: fleet.liar in fleet.status(away)["shunned"], 20),
            "no bad share was found",
        )
    time.sleep(2)

    fleet.cut(*between([away], range(7)))
    fleet.start(fleet.liar, "equivocate")
    fleet.ready([fleet.liar])
    fleet.signal(16)
    need(wait(lambda: fleet.marking(others) == others, 20), "the liar was not caught")
    fleet.stop(fleet.liar)
    time.sleep(
        12
    )  # Until the connections have broken, so that the proof that was sent once is lost.
    fleet.cut()
    need(wait(lambda: fleet.put(away, b"back"), 30), "the node did not serve again")
    since = time.monotonic()
    is_marked = wait(lambda: fleet.marking([away]), 20)
    evidence = fleet.scan(away)["proof"].get("equivocations", [])
    return not (is_marked and evidence), (
        f"{len(fleet.marking(others))} of 5 other nodes mark the slot; {time.monotonic() - since:.1f} s after it "
        f"served again, node {away} {'does too' if is_marked else 'does not'}, with {len(evidence)} proofs"
    )


main(case, 7, "bad-share", "equivocate")
