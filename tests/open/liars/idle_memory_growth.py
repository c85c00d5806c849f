#!/usr/bin/env python3
"""Floods do not make a correct node's memory grow.

16 members, idle. The liar (`amass`) offers the victim one made-up cut of the last round after another, each with 15
values of 64 KiB. The victim vouches for each and keeps its values. None is sealed, and none opens a round.

Expected: the victim's resident memory grows by under 24 MiB between 15 s and 60 s. Got: about 80 MiB.
CONTROL=1: the liar is only silent.
"""

import time

from lib import CONTROL, main, need


def case(fleet):
    def mebibytes(node):
        with open(f"/proc/{fleet.running[node].pid}/status") as status:
            return (
                next(
                    int(line.split()[1]) for line in status if line.startswith("VmRSS")
                )
                // 1024
            )

    fleet.begin("silent" if CONTROL else "amass")
    time.sleep(1)
    first, sizes = fleet.status(fleet.victim)["round"], [mebibytes(fleet.victim)]
    fleet.signal(16)
    for _ in range(4):
        time.sleep(15)
        sizes.append(mebibytes(fleet.victim))
    need(
        CONTROL or fleet.said("lies told")[-1] != "lies told: 0", "the liar told no lie"
    )
    return sizes[-1] - sizes[1] >= 24, (
        f"the victim had {sizes} MiB at 0, 15, 30, 45 and 60 s, and another node {mebibytes(fleet.others[0])}; "
        f"it vouched for {len(fleet.said('has vouched'))} cuts, in {fleet.status(fleet.victim)['round'] - first} rounds"
    )


main(case, 16, "amass", "silent")
