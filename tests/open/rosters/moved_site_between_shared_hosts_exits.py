#!/usr/bin/env python3
"""A site that has moved from one shared host to another exits with "cannot listen" on its old port.

Trigger: it is stopped and given the file before `submit`. Each host counts its ports from the same number, so its old
port is a neighbour's on the new host, and its new port a neighbour's on the old one. Release 0.2.0 started.
Cause: `Folder::load` (crates/config/src/folder.rs) drops the later port if a member has it on either host.
That also takes away the fallback in `serve` (crates/node/src/daemon.rs) for an old port that is in use.
CONTROL=1 copies the file after `submit`.
"""

from lib import *


def case():
    fleet = Fleet(4, apart=True, one_host=True).start()
    mover, other = fleet.sites[:2]
    resident = fleet.new_site()
    key, address = resident.dir + "/public.key", f"{resident.host}:{mover.port}"
    fleet.do("add", "--key", key, "--address", address)
    fleet.submit(other)
    resident.give(fleet.file)
    fleet.start([resident])
    mover.kill()
    fleet.do("move", 0, "--address", f"{resident.host}:{other.port}")
    mover.give(fleet.file)
    fleet.submit(other)
    if CONTROL:
        mover.give(fleet.file)
    mover.ns, mover.enter, mover.api = resident.ns, resident.enter, 21100
    with open(mover.dir + "/node.toml", "w") as settings:
        settings.write(f'[api]\nlisten = "127.0.0.1:{mover.api}"\n')
    mover.start()
    serves = mover.serves(15)
    print(mover.log().splitlines()[-1])
    return not serves, f"the moved site serves: {serves}"


main(case)
