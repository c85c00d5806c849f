#!/usr/bin/env python3
"""Where a node's folder is read-only but for `data/`, a failed mount brings back `keygen`'s log, which is believed.

Four sites run with a read-only folder into which `data/` is bound writable, as by `ReadWritePaths=` or a container. A volume
with a copy of `data/` is mounted on it. They write. After a blackout the volumes fail to mount.
Expected: the nodes refuse, as they do in a writable folder. Got: scans are empty, and seqs get a second value.
Cause: `Usage::note` can neither write `secret.used` nor date `secret.key`, and goes on with no note.
CONTROL=1 leaves the folder writable.
"""

from lib import *

NODES = range(4)


def case(fleet):
    def up(has_volume):
        for node in NODES:
            folder, data = fleet.folder(node), fleet.data(node)
            source = fleet.root / f"volume-{node}" if has_volume else data
            mode = "rw" if CONTROL else "ro"
            mounts = f"mount --bind {folder} {folder} && mount --bind {source} {data} && mount -o remount,bind,{mode} {folder}"
            under = "unshare", "--mount", "sh", "-c", f'{mounts} && exec "$@"', "-"
            fleet.start(node, under=under)

    fleet.create(4)
    for node in NODES:
        shutil.copytree(fleet.data(node), fleet.root / f"volume-{node}")
    up(True)
    fleet.ready(*NODES)
    for node in NODES:
        fleet.write(node, b"first")
    before = need(scan(0), "no scan")
    fleet.kill()
    up(False)
    if not (after := until(lambda: scan(0), 10)):
        return False, "no node answered in 10 s without its volume"
    return (
        values(after) != values(before),
        f"seqs were {seqs(before)}, then {seqs(after)}; slot 0's next value got seq {update(0, b'second')}",
    )


main(case)
