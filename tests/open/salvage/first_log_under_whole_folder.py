#!/usr/bin/env python3
"""Where the whole folder is the volume that fails to mount, nodes serve an empty view and use seqs again.

Four sites are set up. Each copies its folder to a volume, and mounts that over the folder. They start and write.
After a blackout the mounts fail, and the nodes start on what lies beneath, as on an image from before the first start.
Expected: they refuse to start, or to answer. Got: scans are empty, and a seq is used for a second value.
Cause: `secret.used` (usage.rs) is beside `data/`, so it is on the volume too, and the first log is believed again.
CONTROL=1 mounts the volumes again.
"""

import shutil
import subprocess

from lib import *

NODES = range(4)


def case(fleet):
    def mount():
        for node in NODES:
            subprocess.run(
                ["mount", "--bind", fleet.root / f"volume-{node}", fleet.folder(node)],
                check=True,
            )

    def unmount():
        fleet.kill()
        for node in NODES:
            subprocess.run(
                ["umount", fleet.folder(node)], capture_output=True, check=False
            )

    def write_ten(word):
        done = {
            update(0, value, 3): value
            for value in [b"%s %d" % (word, at) for at in range(10)]
        }
        return {seq: value for seq, value in done.items() if seq}

    fleet.create(4)
    for node in NODES:
        shutil.copytree(fleet.folder(node), fleet.root / f"volume-{node}")
    try:
        mount()
        fleet.up(*NODES)
        first = write_ten(b"first")
        for node in NODES:
            fleet.write(node, b"site %d" % node)
        before = need(scan(0), "no scan")
        unmount()
        if CONTROL:
            mount()
        fleet.start(*NODES)
        after = until(lambda: scan(0) or scan(1), 20)
        if not after:
            need(not CONTROL, "the fleet did not come back on its volumes")
            return False, "no node answered in 20 s without its volume"
        lost = sum(new < old for old, new in zip(seqs(before), seqs(after)))
        reused = sorted(first.keys() & write_ten(b"second").keys())
        return (
            lost or reused,
            f"seqs were {seqs(before)}, then {seqs(after)}; slot 0 gave {len(reused)} seqs a second value {reused}",
        )
    finally:
        unmount()


main(case)
