"""A guest follows the roster, also while no client calls it.

Steps: an idle light site's gateway freezes. `roster apply --retire` replaces all four voters, and the old ones are stopped.
Got: if that takes under a minute, the light site never learns of the new voters.
Control: the gateway does not freeze.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from harness.fleet import (
    join,
    kill,
    need_running,
    on_loopback,
    roster,
    start,
)
from harness.steps import (
    CONTROL,
    SET_UP_SECONDS,
    Verdict,
    reach,
    within,
)


def case() -> Verdict:
    *old, light = start(on_loopback(4, light=1))
    new = [join(it) for it in range(5, 9)]
    os.mkdir("keys")
    for site in new:
        shutil.copy(site.dir / "public.key", f"keys/127.0.0.1-{site.peer_port}.key")
    Path("new.csv").write_text(
        "host\n" + "".join(f"127.0.0.1:{it.peer_port}\n" for it in new)
    )
    for _ in range(20):
        light.view()
    time.sleep(2)  # It closes its other connections.
    gateway = light.status()["lead"]
    if not CONTROL:
        old[gateway].process.send_signal(signal.SIGSTOP)
    words = (
        "apply",
        "../new.csv",
        "--keys=../keys",
        "--retire",
        "--wait",
        SET_UP_SECONDS,
    )
    reach(
        lambda: roster(*words, at=old[gateway - 1]).returncode == 0,
        "the voters are replaced",
    )
    reach(lambda: all(it.is_ready() for it in new), "the new voters are ready")
    kill(old)
    reach(new[0].serves, "the new voters serve")
    serves = within(20, light.serves)
    need_running([light])
    return not serves, f"the light site served within 20 s: {serves}"
