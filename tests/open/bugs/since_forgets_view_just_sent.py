"""A node remembers the last 64 views that it has sent.

Steps: a view is sent, then 63 choices of its slots, the view again, and one more choice.
Control: its first sending is left out.
"""

import time

from harness.fleet import on_loopback, start
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    site = start(on_loopback(7))[0]

    def choose(bits: int) -> None:
        site.view("slots=" + ",".join(str(it) for it in range(7) if bits >> it & 1))

    site.save(b"x")
    time.sleep(1)
    if not CONTROL:
        site.view()
    for bits in range(1, 64):
        choose(bits)
    held = site.view()["id"]
    choose(64)
    is_known = site.view(f"since={held}").get("since") == held
    return not is_known, f"the last view but one is remembered: {is_known}"
