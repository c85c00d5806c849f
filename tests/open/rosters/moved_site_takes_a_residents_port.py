#!/usr/bin/env python3
"""A site exits with "cannot listen", since one that has moved to its host holds its port. Release 0.2.0 started both.

Trigger: the moved site was stopped and given the file before `submit`, and starts first, as after a reboot of the host.
Cause: `Folder::load` (crates/config/src/folder.rs) gives it its old port, which it keeps after it has followed the move.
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
    resident.kill()
    mover.start()
    need(mover.serves(15), "the moved site does not serve")
    resident.start()
    serves = resident.serves(15)
    print(resident.log().splitlines()[-1])
    return not serves, f"the site that was there first serves: {serves}"


main(case)
