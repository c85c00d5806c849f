#!/usr/bin/env python3
"""After an outage, one liar keeps every update waiting for about as long again as the outage lasted.

Four members. The correct ones lose each other for about half a minute, with an update waiting at
each, so each repeats a cut of its own. The liar (`recant`) reaches them all, and forwards nothing.
It pleads, in a round of its slot's run, and each cuts again with its entry. It then signs a second
value for that seq. It is killed, and all links heal.

Expected: each correct node saves an update within 5 s of their being in touch. Got: scans finish,
and no update does for about as long as the outage took.

Cause: voters refuse a cut that holds a proven liar's entry. A cutter meets such an objection only
once (`Cutter::meet_objections`, crates/core/src/agree/cutter.rs), and the plea has used that up.
Otherwise `stands_by` replaces a cut, even one known to be flawed, only when the number of its
repeats is a power of two.

CONTROL=1: the liar pleads, and signs no second value.
"""

import os
import time

from lib import ALL, CONTROL, CORRECT, LIAR, between, each, main, need, wait

REPEATS = int(os.environ.get("REPEATS", "128"))


def case(fleet):
    # At this rate the liar forwards next to nothing.
    fleet.begin("tuning.wave_bytes_per_second=1")

    def is_liars_run():
        fleet.put(CORRECT[0])
        time.sleep(0.2)
        rounds = {fleet.status(it)["round"] + 1 for it in ALL}
        return len(rounds) == 1 and rounds.pop() // 3 % len(ALL) == LIAR

    need(wait(is_liars_run, 20), "the fleet did not come to the liar's run")
    fleet.signal(8)
    fleet.cut(*between(CORRECT, CORRECT))
    cut_at = time.monotonic()

    def has_repeated():
        each(lambda it: fleet.put(it, 0.5), CORRECT)
        return all(fleet.said(f"offer {REPEATS + 4} of member {it}") for it in CORRECT)

    need(wait(has_repeated, REPEATS / 2), "the cutters did not repeat their cuts")
    for signal in [2] if CONTROL else [2, 3]:
        fleet.signal(signal)
        time.sleep(0.5)
    print(*fleet.said("pleaded"), *fleet.said("offer")[-3:], sep="\n")
    fleet.stop(LIAR)
    fleet.cut()
    outage = time.monotonic() - cut_at
    need(all(each(lambda it: fleet.scan(it, 15), CORRECT)), "the links did not heal")
    took = fleet.time_updates(REPEATS / 2)
    return any(it is None or it > 10 for it in took), (
        f"after an outage of {outage:.0f} s, and a scan at each correct node, "
        f"their updates took {took} s"
    )


main(case, "recant")
