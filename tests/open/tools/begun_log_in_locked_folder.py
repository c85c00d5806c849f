#!/usr/bin/env python3
"""In a folder that the node cannot write to, the log that `roster begin` made is believed again after it has been used.

Four sites run as a user who owns only `data/` and `secret.key`. They restart after a disaster, copy `data/` to a new volume,
mount that on `data/`, and write. After a blackout the volumes fail to mount.
Expected: the nodes refuse, as they do in a writable folder. Got: they serve the restart's view, without the later updates.
Cause: the date of `secret.key` stands in for `secret.used` there, and names no roster, so `Usage::vet` heeds it only for a new key.
CONTROL=1 lets that user write to the folder.
"""

from lib import *

NODES, USER = range(4), 20000
AS_USER = "setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"


def case(fleet):
    def give_files():
        for node in NODES:
            folder = fleet.folder(node)
            owned = [folder] if CONTROL else [folder / "data", folder / "secret.key"]
            sh("chmod", "a+rx", fleet.root, folder)
            sh("chown", "-R", USER, *owned)

    fleet.create(4)
    give_files()
    fleet.up(*NODES, under=AS_USER)
    fleet.write(0, b"before the restart")
    fleet.begin(fleet.sign_restart(fleet.salvage(0)), *NODES)
    give_files()
    for node in NODES:
        data, volume = fleet.data(node), fleet.root / f"volume-{node}"
        sh("cp", "-a", data, volume)
        script = f'mount --bind {volume} {data} && exec "$@"'
        fleet.start(
            node, under=("unshare", "--mount", "sh", "-c", script, "-", *AS_USER)
        )
    fleet.ready(*NODES)
    for node in NODES:
        fleet.write(node, b"after the restart")
    before = need(scan(0), "no scan")
    fleet.kill()
    fleet.start(*NODES, under=AS_USER)
    if not (after := until(lambda: scan(0), 10)):
        return False, "no node answered in 10 s without its volume"
    return (
        values(after) != values(before),
        f"the slots held {values(before)}, then {values(after)}",
    )


main(case)
