"""An opening with `keep` ends once a quorum is up, though a voter has restarted in the middle of it.

Steps: one voter of four is down. Another restarts while a voter, a follower or a light site opens, at one moment after another.
Got: that voter objected to the sweep, which then waited until its timeout. See journal/bugs/opening-undoes-late-entry.md.
Control: no voter restarts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.fleet import Site, init, start
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    init("--nodes=4", "--followers=1", "--light=1")
    sites = start([Site(it) for it in range(6)])
    sites[3].kill()
    statuses = []
    for turn in range(12):
        opener = sites[[0, 4, 5][turn % 3]]
        seq = opener.save(b"value")["seq"]
        opener.kill()
        opener.start()
        opener.view()
        path = f"/v1/slot?stamp={seq}.0&keep=true&timeout_ms=60000"
        with ThreadPoolExecutor() as threads:
            opening = threads.submit(opener.call, "PUT", path, b"value")
            time.sleep(0.15 * (1 + turn // 3))
            if not CONTROL:
                sites[1].kill()
                sites[1].start()
        statuses.append(opening.result()[0])
        if statuses[-1] != 200:
            break
    return statuses[-1] != 200, f"the openings got {statuses}"
