#!/usr/bin/env python3
"""`init` writes a complete folder for each node.

Steps: `stillframe init --nodes 4` onto exFAT, as on a stick that is to carry the folders to their hosts.
It needs mkfs.exfat, mount.exfat-fuse and a loop device.
Expected: four complete folders, or a refusal that leaves nothing.
Got: exit 1, since exFAT has no hard links. The keys stay, and no folder has a roster.toml.
CONTROL=1 writes to an ordinary folder.
"""

import glob

from lib import *

os.mkdir("stick")
if not CONTROL:
    device = sh(
        "truncate -s 64M image && mkfs.exfat image >/dev/null && losetup -f --show image"
    ).strip()
    cleanups += [f"losetup -d {device}", "umount stick"]
    sh(f"mount.exfat-fuse {device} stick >/dev/null 2>&1")
done = run("init", "--nodes", 4, "--dir", "stick/fleet")
print(done.stderr.strip())
left = [path for path in glob.glob("stick/**", recursive=True) if os.path.isfile(path)]
names = ("secret.key", "node.toml", "roster.toml", "data/log")
complete = sum(
    all(f"stick/fleet/node-{node}/{name}" in left for name in names)
    for node in range(4)
)
verdict(
    complete != 4 if done.returncode == 0 else left,
    f"init exited {done.returncode} and left {len(left)} files; {complete} of 4 folders are complete",
)
