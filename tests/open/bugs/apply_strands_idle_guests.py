"""Guests follow the roster, also while no client calls them.

Steps: `roster apply --retire` replaces four voters with four others, and the old nodes are stopped.
Got: a light site and an observer that ran throughout never learn of the new voters.
Control: a client scans at each before the old nodes are stopped.
"""

import os
import shutil
from pathlib import Path

from harness.fleet import (
    Site,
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
    each,
    need,
    reach,
    within,
)


def case() -> Verdict:
    sites = start(on_loopback(4, light=1, observers=1))
    old, guests, new = sites[:4], sites[4:], [join(it) for it in range(6, 10)]
    os.mkdir("keys")
    for site in new:
        shutil.copy(site.dir / "public.key", f"keys/127.0.0.1-{site.peer_port}.key")
    Path("new.csv").write_text(
        "host\n" + "".join(f"127.0.0.1:{it.peer_port}\n" for it in new)
    )
    each(Site.view, guests)
    done = roster(
        "apply",
        "../new.csv",
        "--keys=../keys",
        "--retire",
        "--wait",
        SET_UP_SECONDS,
        at=old[-1],
    )
    need(done.returncode == 0, f"the voters are replaced: {done.stderr}")
    reach(lambda: all(it.is_ready() for it in new), "the new voters are ready")
    if CONTROL:
        each(Site.view, guests)
    kill(old)
    reach(new[0].serves, "the new voters serve")
    serve = within(30, lambda: all(it.scan() for it in guests))
    need_running(guests)
    return not serve, f"both guests served within 30 s: {serve}"
