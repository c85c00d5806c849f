"""A guest follows the roster, also while no client calls it.

Steps: an idle light site's gateway freezes. The operator replaces all four voters by plain `submit`, and stops the old ones.
Got: if that takes under a minute, the light site never learns of the new voter.
Control: the gateway does not freeze.
"""

import signal
import time

from harness.fleet import (
    add_voters,
    kill,
    need_running,
    on_loopback,
    sign,
    start,
    submit,
)
from harness.steps import CONTROL, Verdict, reach, within


def case() -> Verdict:
    *old, light = start(on_loopback(4, light=1))
    for _ in range(20):
        light.view()
    time.sleep(2)  # It closes its other connections.
    gateway = old.pop(light.status()["lead"])
    if not CONTROL:
        gateway.process.send_signal(signal.SIGSTOP)
    sign("retire", gateway.number)
    submit(old[0])
    [new] = add_voters(5, at=old[0])
    for site in old:
        sign("retire", site.number)
        submit(new)
    # The gateway goes last, since its end would send the light site to another.
    kill([*old, gateway])
    reach(new.serves, "the new voter serves")
    serves = within(20, light.serves)
    need_running([light])
    return not serves, f"the light site served within 20 s: {serves}"
