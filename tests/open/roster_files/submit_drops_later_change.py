#!/usr/bin/env python3
"""A change that was signed while `submit` ran vanishes from the file, and the next `submit` reports success without it.

Trigger: the operator's key is kept apart from the file, and named with `--operator-key`. A change is signed during a `submit`.
Cause: `File::note` in src/commands/roster/submit.rs reads and rewrites the file. Its lock is on an operator.key beside
the file, and with none there it takes no lock, while the signing command locks the key that it was given.
Control: the key is beside the file.
"""

import random
import shutil
import subprocess
import time
from pathlib import Path

from lib import CONTROL, Fleet, main, said


def case():
    fleet = Fleet(4).start()
    site, key = fleet.sites[0], fleet.dir + "/operator.key"
    if not CONTROL:
        key = shutil.move(key, fleet.top + "/apart.key")
    end, tries = time.monotonic() + 45, 0
    while time.monotonic() < end:
        tries += 1
        fleet.do("move", 0, "--region", f"a{tries}", "--operator-key", key)
        words = [fleet.program, "roster", "submit", "--node", site.url]
        with subprocess.Popen(words, cwd=fleet.dir, stdout=subprocess.DEVNULL):
            time.sleep(random.random() * 0.02)
            fleet.do("move", 1, "--region", f"b{tries}", "--operator-key", key)
        if f'"b{tries}"' not in Path(fleet.file).read_text():
            done = fleet.roster("submit", at=site)
            return True, f"try {tries} lost a signed change, and then: {said(done)}"
        fleet.submit(site)
    return False, f"{tries} changes were all kept"


main(case)
