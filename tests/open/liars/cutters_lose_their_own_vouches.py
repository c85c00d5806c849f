#!/usr/bin/env python3
"""After a short outage, one liar keeps every update waiting for over a minute.

Four members, 100 ms apart. The correct ones lose each other for 8 s, with an update waiting at each,
so each makes a cut and vouches for it. The liar (`drain`) reaches them all, forwards nothing, and
has each vouch for a dozen made-up cuts. It is killed, and all links heal.

Expected: each correct node saves an update within 5 s of their being in touch. Got: scans finish,
and no update does until a cutter has repeated its cut 64 times.

Cause: a seal now needs its cutter's own vouch. The later vouches have pushed that out of the cutter's
place at its own collector (`Collector::handle_share`), and out of the four that `Voter::send_again`
sends. Other voters send a vouch again when the cut is repeated, but `Cutter::advance`
(crates/core/src/agree/cutter.rs) repeats it with `broadcast`, which leaves out the cutter itself.

CONTROL=1: the liar offers no cuts.
"""

import os
import time

from lib import CONTROL, CORRECT, LIAR, FarFleet, between, each, main, need

ROUND_TRIP_MS = int(os.environ.get("ROUND_TRIP_MS", "100"))
OUTAGE_S = float(os.environ.get("OUTAGE_S", "8"))
PATIENCE_S = float(os.environ.get("PATIENCE_S", "30"))


def case(fleet):
    fleet.connect(ROUND_TRIP_MS)
    # At this rate the liar forwards next to nothing.
    fleet.begin("tuning.wave_bytes_per_second=1")
    time.sleep(2)
    fleet.cut(*between(CORRECT, CORRECT))
    fleet.signal(1 if CONTROL else 8)
    each(lambda it: fleet.put(it, OUTAGE_S), CORRECT)
    vouches = [len(fleet.said(f"of member {it}")) for it in CORRECT]
    need(CONTROL or min(vouches) > 10, f"the liar got only {vouches} vouches")
    fleet.stop(LIAR)
    fleet.cut()
    need(all(each(lambda it: fleet.scan(it, 15), CORRECT)), "the links did not heal")
    took = fleet.time_updates(PATIENCE_S)
    return any(it is None or it > 5 for it in took), (
        f"after an outage of {OUTAGE_S} s with {vouches} vouches for the liar, and a scan at each "
        f"correct node, their updates took {took} s (None: over {PATIENCE_S})"
    )


main(case, "drain", FarFleet)
