#!/usr/bin/env python3
"""A site that has followed one restart adds a whole copy of its log to data/ at every start, without limit.

Trigger: only data/ is writable, and roster.toml still ends before the restart.
Cause: `change_roster` (crates/node/src/driver.rs) looks for a restart past the file's roster, not past the log's.
So it also finds one when the node starts on a log that has long been under it.
CONTROL=1 leaves the folder writable.
"""

from lib import *


def case(fleet):
    fleet.create(4)
    fleet.up(*range(4))
    fleet.write(0, b"first")
    files = fleet.salvage(0)
    fleet.kill()
    fleet.lose_data(0, 1, 2)
    fleet.begin(fleet.sign_restart(files), 0, 1, 2)
    fleet.up(0, 1, 2)
    mounts = (
        'mount --bind "$0/data" "$0/data" && mount --rbind "$0" "$0"'
        ' && mount -o remount,bind,ro "$0" && exec "$@"'
    )
    under = "unshare", "--mount", "sh", "-c", mounts, fleet.folder(3)
    for _ in range(4):
        fleet.start(3, under=() if CONTROL else under)
        fleet.ready(3)
        fleet.write(3, b"again")
        fleet.kill(3)
    kept = sorted(it.name for it in fleet.data(3).glob("log.before-restart*"))
    need(kept, "it kept no log")
    return len(kept) > 1, f"after one restart and four starts, data/ has {kept}"


main(case)
