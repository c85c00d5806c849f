"""Writing the same value again renews it, at a node that skips the write's round too.

Steps: a voter writes a reading, and a light site adds it up until it is stale. The voter writes it
again, and an older update then arrives late.
Got: the light site sees only the entry that answers the late update, and calls the value stale.
Control: no update comes late.
"""

import time

from harness.fleet import on_loopback, start
from harness.steps import CONTROL, Verdict, need


def case() -> Verdict:
    _, writer, _, _, light = start(on_loopback(4, light=1))

    def is_stale() -> bool:
        total = light.ask("GET", "/v1/total?field=&slots=1&max_age_ms=3000")
        return bool(need(total, "a total is answered").get("stale"))

    missed = 0
    for _ in range(4):
        writer.save(b"7")
        is_stale()
        time.sleep(3.5)
        need(is_stale(), "the value grows stale")
        older, newer = (writer.post("/v1/ticket")["ticket"] for _ in range(2))
        need(writer.ask("PUT", f"/v1/slot?ticket={newer}", b"7"), "it is saved")
        if not CONTROL:
            need(writer.ask("PUT", f"/v1/slot?ticket={older}", b"7"), "it is answered")
        missed += is_stale()
    return missed > 0, f"{missed} of 4 new writes were called stale"
