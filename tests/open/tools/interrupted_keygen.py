#!/usr/bin/env python3
"""A `keygen` that was cut short leaves a folder that the next `keygen` refuses.

`keygen` meets a full disk, of each size up to one that suffices. The disk gets room, and the same command runs again.
Expected: a whole folder. Got: "secret.key exists, and will not be overwritten", with no `public.key`, `node.toml` or log.
Cause: `Folder::create` makes its files in place, and nothing is undone. CONTROL=1 has room from the start.
"""

from lib import *


def case(fleet):
    disk, stuck = fleet.root / "disk", {}
    disk.mkdir()
    for pages in range(1, 5):
        sh(
            "mount",
            "-t",
            "tmpfs",
            f"-osize={'64m' if CONTROL else pages * 4096}",
            "none",
            disk,
        )
        try:
            if fleet.run("keygen", "--dir", disk / "site").returncode:
                sh("mount", "-oremount,size=64m", disk)
                again = fleet.run("keygen", "--dir", disk / "site")
                if again.returncode:
                    stuck[pages] = again.stderr.strip()
        finally:
            sh("umount", disk)
    return (
        stuck,
        f"with room again, keygen failed after {len(stuck)} of 4 disks: {stuck}",
    )


main(case)
