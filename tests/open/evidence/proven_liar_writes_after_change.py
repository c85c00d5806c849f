#!/usr/bin/env python3
"""A key that is proven to have equivocated writes again after each change of the roster.

Four members. One convicts itself (the lie `launder`, with a seq of the present roster), and every correct node marks its
slot. It starts again as a plain `stillframe node` whose client keeps writing, and for 3 s the slot stays as it is. The
operator then changes the roster three times, in a way that touches no member.

Expected: the slot stays as it is, since correct nodes "take no new value from that key" (docs/api.md).
Got: after each change, scans show a new value beside the mark.

Cause: each roster has a new core that holds no proof (`Node::succeed` in crates/core/src/handover/node.rs). The driver
gives it the stored ones only with its next status report, up to a second later (`remind_of_evidence` in
crates/node/src/driver.rs). Until then it pools, cuts and vouches for that key's entries.

CONTROL=1: the roster does not change.
"""

import itertools
import os
import time

from lib import CONTROL, main, need, value_of, wait


def case(fleet):
    def look():
        return need(fleet.scan(fleet.victim, 15), "a scan failed")["slots"][fleet.liar]

    fleet.begin("launder")
    fleet.signal(1)
    need(
        wait(lambda: fleet.marking(fleet.correct) == fleet.correct, 20),
        "the liar was not caught",
    )
    fleet.start(fleet.liar)
    fleet.ready([fleet.liar])
    fleet.load(range(fleet.size))
    time.sleep(3)
    slots = [look()]
    time.sleep(3)
    need(look() == slots[0], "the slot changed before the trigger")
    for turn in range(3):
        if not CONTROL:
            fleet.run("roster", "operator", "--new-key", f"new-{turn}.key")
            need(
                wait(lambda: fleet.submit(fleet.victim), 20),
                "the roster did not change",
            )
            os.replace(f"{fleet.folder}/new-{turn}.key", f"{fleet.folder}/operator.key")
        time.sleep(3)
        slots.append(look())
    need(all(it.get("equivocated") for it in slots), "the mark was lost")
    new = [
        now
        for old, now in itertools.pairwise(slots)
        if now["seq"] > old["seq"] and value_of(now)
    ]
    return bool(new), (
        f"the marked slot took a new value after {len(new)} of 3 changes; "
        f"its seqs were {[it['seq'] for it in slots]}"
    )


main(case, 4, "launder")
