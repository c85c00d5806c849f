#!/usr/bin/env python3
"""A watch follows the node's newest view, and `retired` lists the retired slots.

Steps: five sites, with no updates under way. A watch is opened at node 0. Slot 4 is retired, and a scan at node 0 lists it.
Expected: the watch sends a view with `retired: [4]`. Got: only heartbeats for 12 s, so its last view shows slot 4 as a member.
Control: one update follows the change.
"""

from lib import *


def case():
    fleet = Fleet(5).start()
    node = fleet.sites[0]
    time.sleep(1)
    watch = Watch(node)
    need(until(watch.views, 5), "the watch sent no view")
    fleet.do("retire", 4)
    fleet.submit(node)
    need(
        until(lambda: (node.scan() or {}).get("retired") == [4], 10),
        "no scan lists slot 4",
    )
    if CONTROL:
        need(node.put("later"), "no update")
    is_shown = until(lambda: watch.views()[-1].get("retired") == [4], 12)
    need(not watch.has_ended, "the watch ended")
    last = watch.views()[-1]
    return not is_shown, (
        f"a scan lists [4] as retired; the watch's last view is of roster {number(last)} and lists "
        f"{last.get('retired', [])}, after {len(watch.views())} views and {watch.lines().count(b'')} heartbeats"
    )


main(case)
