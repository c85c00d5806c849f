#!/usr/bin/env python3
"""After a blackout, sites that an unsubmitted move does not concern exit with "cannot listen", and the fleet stays down.

Trigger: sites share a host. Moves to another host are signed and the file is copied, but nothing is submitted. Their
new ports are ones that neighbours use on the present host, as is usual when each host counts from 11400. They start first.
Cause: `Folder::load` (crates/config/src/folder.rs) has a site also listen at its later port, on every interface,
unless a member holds that very address. It does not compare ports on the site's own host.
CONTROL=1 does not copy the file.
"""

from lib import *

HERE, THERE = "10.9.0.1", "10.9.0.2"


def case(fleet):
    subprocess.run(["ip", "address", "add", HERE, "dev", "lo"], check=True)
    (fleet.root / "hosts.csv").write_text(f"host,nodes\n{HERE},4\n")
    fleet.must("init", "--hosts", "hosts.csv", "--dir", ".")
    fleet.up(*range(4))
    fleet.write(0, b"first")
    for node in 0, 1:
        fleet.must("roster", "move", node, "--address", f"{THERE}:{PEER + 2 + node}")
    if not CONTROL:
        fleet.give_roster(*range(4))
    fleet.kill()
    exited = []
    for node in range(4):
        fleet.start(node)
        if not fleet.listens(node):
            exited.append(node)
    serves = bool(until(lambda: update(0, b"second", 2), 15))
    return exited or not serves, f"sites {exited} exited; the fleet serves: {serves}"


main(case)
