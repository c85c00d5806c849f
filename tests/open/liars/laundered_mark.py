#!/usr/bin/env python3
"""The `equivocated` mark goes only when the site is re-keyed or retired.

Four members. The liar (`launder`) first convicts itself, with two entries whose seq belongs to the next roster. It then
equivocates in earnest under load (`equivocate`), and stops. The operator changes the roster in a way that touches no
member. The liar starts again as a plain node, with the same key, and writes.

Expected: all correct nodes still mark the slot. Got: none does, no evidence is left, and the update is saved.
CONTROL=1: the first proof has a seq of the present roster.
"""

import time

from lib import CONTROL, main, need, wait


def case(fleet):
    fleet.begin("launder")
    fleet.signal(1 if CONTROL else 16)
    time.sleep(2)
    fleet.start(fleet.liar, "equivocate")
    fleet.ready([fleet.liar])
    fleet.load(fleet.correct)
    fleet.signal(16)
    time.sleep(4)
    need(
        wait(lambda: fleet.marking(fleet.correct) == fleet.correct, 20),
        "the liar was not caught",
    )
    fleet.stop(fleet.liar)
    fleet.rest()

    fleet.run("roster", "operator", "--new-key", "new.key")
    need(wait(lambda: fleet.submit(fleet.victim), 20), "the roster did not change")
    time.sleep(3)
    marking, evidence = (
        fleet.marking(fleet.correct),
        fleet.scan(fleet.victim)["proof"].get("equivocations", []),
    )
    fleet.start(fleet.liar)
    time.sleep(2)
    ack = fleet.put(fleet.liar, b"clean again")
    return marking != fleet.correct, (
        f"3 of 3 correct nodes marked the slot before the change, and {len(marking)} after it, with {len(evidence)} "
        f"proofs; the same key's next update was {'acknowledged' if ack else 'not acknowledged'}"
    )


main(case, 4, "launder", "equivocate")
