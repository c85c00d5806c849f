#!/usr/bin/env python3
"""A node with a tenth of the bandwidth that its scans need does not finish a scan in 30 s, among 16 nodes.

Steps: `stillframe-chaos -n 16 --seed 0 slow-link`, then the same with seed 1.
Expected: both pass. docs/dev/faults.md excuses only fleets of 12 nodes or fewer.
Got: "at the slow node: The scan did not finish in 29.75s".
CONTROL=1: the scenario `none`.
"""

import os
import re
import subprocess
import sys
import tempfile

SCENARIO = "none" if os.environ.get("CONTROL") == "1" else "slow-link"


def main():
    for seed in (0, 1):
        with tempfile.TemporaryDirectory(prefix="waits-") as folder:
            done = subprocess.run(
                [
                    os.path.join(sys.argv[1], "stillframe-chaos"),
                    "-n",
                    "16",
                    "--seed",
                    str(seed),
                    "--dir",
                    folder,
                    SCENARIO,
                ],
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=140,
                check=False,
            )
        print(done.stdout)
        if late := re.search(r"at the slow node: .*did not finish.*", done.stdout):
            print(f"STALL: seed {seed}: {late[0]}")
            return 1
        if done.returncode:
            print(
                f"no verdict: seed {seed} failed in another way: {re.findall('FAILED.*', done.stdout)}"
            )
            return 2
    print(f"ok: `{SCENARIO}` passes among 16 nodes with seeds 0 and 1")
    return 0


try:
    verdict = main()
except Exception as error:  # noqa: BLE001
    print(f"no verdict: {error!r}")
    verdict = 2
sys.exit(verdict)
