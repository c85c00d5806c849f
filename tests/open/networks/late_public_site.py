#!/usr/bin/env python3
"""A public site that starts late is taken for hidden, and is left out for up to 18 s.

Four sites: 0 and 1 are public, and 2 and 3 are hidden. Sites 1 to 3 serve for over half a minute. Just after site 2 has tried site 0
once more, site 1 stops and site 0 starts, so a quorum's processes run again. CONTROL=1 has site 0 run from the start, and restarts it then.
Expected: operations that begin 5 s after that succeed. Got: the fleet is down for about 14 s.
"""

from lib import *


def is_tried(seconds):
    """Whether site 2 sends anything to site 0 in that time."""
    before = sh("nft list chain ip tries c")
    time.sleep(seconds)
    return sh("nft list chain ip tries c") != before


def case():
    init([public(0), public(1), hidden(2), hidden(3)])
    sh(
        "nft -f -",
        text="table ip tries { chain c { type filter hook forward priority 0; iifname line2 oifname line0 counter; }; }\n",
    )
    start(*range(0 if CONTROL else 1, 4))
    serve(1, 2, 3, settle=32)
    wait(lambda: is_tried(0.3), 20)
    wait(lambda: not is_tried(1.5), 8)
    kill(*((0, 1) if CONTROL else (1,)))
    start(0)
    ready = []
    threading.Thread(
        target=lambda: ready.append(wait(lambda: is_ready(0), 19)), daemon=True
    ).start()
    failed, seen = watch((0, 2, 3), 15, grace=5)
    took = (
        f"after {ready[0]:.1f} s" if ready and ready[0] else "only after 19 s or more"
    )
    return (
        failed,
        f"site 0 was ready {took}; of what began over 5 s after its start, {seen}",
    )


run(case)
