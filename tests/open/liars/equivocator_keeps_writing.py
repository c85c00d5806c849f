#!/usr/bin/env python3
"""Correct nodes take no new value from a key that is proven to have equivocated.

Four members, under load. The liar (`equivocate`) is caught, and every correct node marks its slot. It is stopped, and
many rounds pass. It starts again as `usurp`, which signs new entries and cuts them itself. Both lies are in d7c570a.

Expected: the slot stays as it is. Got: it takes one new value after another.
CONTROL=1: it starts again as `silent`.
"""

import time

from lib import CONTROL, main, need, wait


def case(fleet):
    def look():
        scan = need(fleet.scan(fleet.victim), "a scan failed")
        return scan["round"], scan["slots"][fleet.liar]

    fleet.begin("equivocate")
    fleet.load(fleet.correct)
    fleet.signal(16)
    need(
        wait(lambda: fleet.marking(fleet.correct) == fleet.correct, 20),
        "the liar was not caught",
    )
    fleet.stop(fleet.liar)
    time.sleep(3)
    first, before = look()
    fleet.start(fleet.liar, "silent" if CONTROL else "usurp")
    fleet.ready([fleet.liar])
    fleet.signal(16)
    new = {}
    for _ in range(100):
        time.sleep(0.1)
        last, slot = look()
        if slot["seq"] > before["seq"] and slot["value"]:
            new[slot["seq"]] = slot.get("equivocated", False)
    need(last > first + 20, "the fleet made too few rounds")
    return bool(new), (
        f"all 3 correct nodes marked the slot, at seq {before['seq']}; in 10 s scans showed {len(new)} new values, "
        f"{sum(new.values())} of them beside the mark, up to seq {slot['seq']}"
    )


main(case, 4, "equivocate", "usurp", "silent")
