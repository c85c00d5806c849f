#!/usr/bin/env python3
"""cli.md: "If the node stops, so does the command, with status 1." A retired node says that it has stopped.

Steps: five sites. A watch and `stillframe watch` run at node 4. Slot 4 is retired, and node 4 answers scans with 503 `stopped`.
Site 0 goes on writing. One more watch is opened at node 4.
Expected: the watches end, and the new one is refused or ends. Got: all three go on, with heartbeats after a view that is never replaced.
Control: slot 3 is retired instead, and the watches follow site 0's updates.
"""

from lib import *


def case():
    fleet = Fleet(5).start()
    writer, node = fleet.sites[0], fleet.sites[4]
    watches = [Watch(node)]
    command = subprocess.Popen(
        [fleet.program, "watch", "--node", node.url],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    need(until(watches[0].views, 5), "the watch sent no view")
    fleet.do("retire", 3 if CONTROL else 4)
    fleet.submit(writer)
    if not CONTROL:
        need(
            until(
                lambda: b"retired" in node.call("GET", "/v1/scan?timeout_ms=500")[1], 10
            ),
            "node 4 was not told",
        )
    watches.append(Watch(node))
    need(until(lambda: writer.put("later"), 10), "no update")

    is_frozen = lambda it: (
        not it.has_ended and not any(value(view, 0) == "later" for view in it.views())
    )
    until(
        lambda: (
            not any(map(is_frozen, watches)) and (CONTROL or command.poll() is not None)
        ),
        16,
    )
    frozen, runs = [it for it in watches if is_frozen(it)], command.poll() is None
    command.kill()
    return frozen or (runs and not CONTROL), (
        f"{len(frozen)} of 2 watches at node 4 are still open on an old view, with {[it.lines().count(b'') for it in watches]} "
        f"heartbeats; the later one got {watches[1].code}; `stillframe watch` still runs: {runs}"
    )


main(case)
