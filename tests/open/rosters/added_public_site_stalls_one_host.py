#!/usr/bin/env python3
"""While n-f correct nodes can reach each other, operations finish.

Steps: four nodes serve on one host, which can only dial out. A public site is added and serves. Then that one site is killed.
Expected: the four go on, since they are a quorum and reach each other. Got: no update or scan finishes for most of a minute.
Control: the host of the four can be dialled.
"""

from lib import *


def case():
    fleet = Fleet(4, apart=True, one_host=True)
    node = fleet.sites[0]
    if not CONTROL:
        node.hide()
    fleet.start().grow(1)
    until(lambda: node.status().get("hidden") == [0, 1, 2, 3], 12)
    time.sleep(2)
    need(node.serves(), "the fleet of five does not serve")
    fleet.sites[4].kill()
    serves = node.serves(25)
    return (
        not serves,
        f"with 4 of 5 members running on one host and 1 killed, node 0 serves within 25 s: {serves}",
    )


main(case)
