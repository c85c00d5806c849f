#!/usr/bin/env python3
"""Host lists that 0.2.0 took, in which every row is a real host, are refused as holding a total or a placeholder.

Expected: four members from each. Got: exit 1, also where the row has a region and a port of its own. The changelog does not warn of it.
Cause: `odd_ones` in crates/config/src/hosts.rs takes a name that is shaped unlike half of the others for no host.
CONTROL=1 writes that host as HOST:PORT.
"""

from lib import *

LISTS = [
    "host,region\nsite1,north\nsite2,north\nsite3,south\nhq{},south\n",
    "host,region,port\n10.0.0.1,north,11400\n10.0.0.2,north,11400\nsite3{},south,11400\n10.0.0.4,south,11400\n",
    "host,region\nquay,north\nmill,north\ndune,south\nweir{},\n",
    "host,nodes\nquay,1\nmill,1\ndune{},2\n",
]


def case(fleet):
    refused = 0
    for at, text in enumerate(LISTS):
        (fleet.root / "hosts.csv").write_text(text.format(":11400" * CONTROL))
        done = fleet.run("init", "--hosts", "hosts.csv", "--dir", f"fleet-{at}")
        print(done.stderr, end="")
        refused += not (fleet.root / f"fleet-{at}/node-3").exists()
    return refused, f"{refused} of {len(LISTS)} lists of real hosts were refused"


main(case)
