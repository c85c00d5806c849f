"""A voter with a tenth of the bandwidth that its scans need finishes a scan within 30 s, among 16.

Steps: the fault test `slow-link`. Control: the fault test `none`.
"""

import re

from harness.fleet import PROGRAM
from harness.steps import (
    CONTROL,
    MissedRace,
    Verdict,
    need,
    run,
)


def case() -> Verdict:
    scenario = "none" if CONTROL else "slow-link"
    for seed in 0, 1:
        done = run(f"{PROGRAM}-chaos", "-n", 16, "--seed", seed, "--dir=.", scenario)
        report = done.stdout + done.stderr
        if late := re.search(r"at the slow node: .*did not finish.*", report):
            return True, late[0]
        if "FAILED" in report:
            raise MissedRace(f"it failed in another way: {report}")
        need(done.returncode == 0, f"the fault test runs: {report}")
    return False, f"{scenario} passed"
