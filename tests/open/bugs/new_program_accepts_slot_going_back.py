"""A command shows no view that is older than one which an earlier command has had from that address.

Steps: a fleet of one is backed up, and `stillframe scan` then shows a light site's value.
The voter is restored with a wrong `trust-copy`, which is beyond f, and its own updates make up the lost rounds.
Got: `trust-copy` sees nothing against the copy, and the command shows the light site's slot as empty again.
Control: the rounds are not made up.
"""

import os
import shutil

from harness.fleet import PROGRAM, kill, on_loopback, start, value
from harness.steps import (
    CONTROL,
    Verdict,
    must,
    need,
    run,
)


def case() -> Verdict:
    voter, light = sites = on_loopback(1, light=1)
    start([voter])[0].save(b"first")
    voter.kill()
    shutil.copytree(voter.dir, "backup")
    start(sites)
    for _ in range(5):
        voter.save(os.urandom(8))
    light.save(b"saved")
    must(PROGRAM, "scan", "--timeout-ms=60000", "--node", voter.url)
    seen = voter.view()
    kill(sites)
    shutil.rmtree(voter.dir)
    os.rename("backup", voter.dir)
    must(PROGRAM, "trust-copy", "--dir", voter.dir)
    start([voter])
    while not CONTROL and voter.view()["round"] <= seen["round"]:
        voter.save(os.urandom(8))
    need(not value(voter.view(), light.number), "the value is lost")
    done = run(PROGRAM, "scan", "--timeout-ms=30000", "--node", voter.url)
    return done.returncode == 0, done.stdout + done.stderr
