"""An opening with `keep` undoes nothing that a scan has shown.

Steps: the network holds back a light site's entry, and its process hangs for good. A new one opens with the value that it has scanned.
The old entry arrives while the opening's is on its way.
Scans must not show the late value, and then the earlier one again. See journal/bugs/opening-undoes-late-entry.md.
Control: the old entry arrives before the opening.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.fleet import Site, on_lines, start, value
from harness.network import Line
from harness.steps import CONTROL, Verdict, background, need, reach, run, within

EARLY, LATE = b"2" * 250, b"3" * 250
# Polls are smaller.
ENTRIES = "ip daddr != 127.0.0.1 meta length > 380"


def case() -> Verdict:
    near, far = [Line(1), Line(2)], [Line(3), Line(4)]
    sites = on_lines(near, light=far[:1])
    voter, old, new = sites[0], sites[2], Site(3, far[1].host)
    shutil.copytree(old.dir, new.dir)

    def drop(site: Site, *matches: str) -> None:
        # A voter keeps one link for each key, so each process gets a gateway of its own.
        site.host.drop(f"ip daddr {near[site is new].address}", *matches)

    def has_sent_all() -> bool:
        sockets = run(*old.host.enter, "ss", "-Htn", "state", "established").stdout
        return {it.split()[1] for it in sockets.splitlines()} == {"0"}

    def deliver() -> bool:
        """Whether the old entry is shown, once its gateway has it."""
        drop(old)
        reach(has_sent_all, "the old entry arrives")
        return within(3, lambda: value(voter.view(), 2) == LATE)

    drop(old)
    drop(new)
    start(sites)
    seq = old.save(EARLY)["seq"]
    drop(old, ENTRIES)
    background(old.update, LATE)
    time.sleep(0.3)
    old.process.send_signal(signal.SIGSTOP)
    start([new])
    if CONTROL:
        need(deliver(), "the old entry is shown")
    drop(new, ENTRIES)
    with ThreadPoolExecutor() as threads:
        path = f"/v1/slot?stamp={seq}.0&keep=true&timeout_ms=60000"
        opening = threads.submit(new.call, "PUT", path, EARLY)
        time.sleep(1)
        was_shown = deliver()
        drop(new)
        while not opening.done():
            was_shown |= value(voter.view(), 2) == LATE
    need(was_shown or opening.result()[0] == 200, "the opening is saved")
    is_undone = was_shown and value(voter.view(), 2) == EARLY
    return (
        is_undone,
        f"the opening got {opening.result()[0]}, and undid it: {is_undone}",
    )
