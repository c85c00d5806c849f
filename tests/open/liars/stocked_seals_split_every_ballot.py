#!/usr/bin/env python3
"""With every link and every correct node up, one liar makes all updates and scans time out.

Four members, 100 ms apart, idle for under a minute. Meanwhile the liar (`leapfrog`) has 48 entries of
its own sealed in secret, each by two correct voters. It then shows one every 200 ms, to the voter
that is still fetching the last.

Expected: an update and a scan at each correct node finish within 5 s. Got: all time out.

Cause: a voter vouches for 32 cuts of earlier rounds (`OLD_VOUCHES_MAX`, crates/core/src/agree/cuts.rs),
and votes again for each seal as soon as it has joined it (`Voter::advance`). A voter that has joined a
higher seal never votes for the ballot that the others are at, and a seal that it did not vouch for
takes it five one-way trips to join. So the stock keeps the round open for about 100 round trips.

CONTROL=1: the liar makes its stock, and shows none of it.
"""

import os
import time

from lib import CONTROL, CORRECT, FarFleet, each, main, need, wait

ROUND_TRIP_MS = int(os.environ.get("ROUND_TRIP_MS", "100"))


def case(fleet):
    fleet.connect(ROUND_TRIP_MS)
    fleet.begin()
    # A cut of round c may hold about c / 2 different seqs.
    while fleet.status(CORRECT[0])["round"] < 100:
        need(fleet.put(CORRECT[0]), "the fleet does not serve")
    time.sleep(2)
    fleet.signal(8)
    is_stocked = wait(lambda: fleet.said("holds 48 seals"), ROUND_TRIP_MS)
    need(is_stocked, f"the stock is too small: {fleet.said('holds')[-1:]}")
    if not CONTROL:
        fleet.signal(ROUND_TRIP_MS * 2)
    time.sleep(0.3)

    def took(job):
        began = time.monotonic()
        return job[0](job[1], 30) and round(time.monotonic() - began, 1)

    times = each(took, [(op, it) for op in [fleet.put, fleet.scan] for it in CORRECT])
    print(*fleet.said("shown")[::6], sep="\n")
    return any(it is None or it > 5 for it in times), (
        f"at the correct nodes, updates took {times[:3]} s and scans {times[3:]} s"
    )


main(case, "leapfrog", FarFleet)
