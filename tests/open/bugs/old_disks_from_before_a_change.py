"""A fleet serves when its members run and every acknowledged update is on a disk.

Steps: two of four sites are backed up, and the roster changes. After a blackout both get their old `data/`.
Got: nothing serves until a restart after a disaster. That is beyond f.
Control: only one site is restored.
"""

import shutil

from harness.fleet import PROGRAM, add_voters, kill, need_running, on_loopback, start
from harness.steps import CONTROL, Verdict, run, within


def case() -> Verdict:
    sites = on_loopback(4)
    restored, witness = sites[: 1 if CONTROL else 2], sites[3]
    for site in start(sites):
        site.save(b"first")
    kill(sites)
    for site in restored:
        shutil.copytree(site.dir / "data", f"backup-{site.number}")
    start(sites)
    sites += add_voters(4, at=witness)
    witness.save(b"saved")
    kill(sites)
    for site in restored:
        shutil.rmtree(site.dir / "data")
        shutil.copytree(f"backup-{site.number}", site.dir / "data")
        run(PROGRAM, "trust-copy", "--dir", site.dir)  # It may rightly refuse.
    for site in sites:
        site.start()
    serves = within(20, witness.serves)
    need_running(sites)
    return not serves, f"the fleet served within 20 s: {serves}"
