#!/usr/bin/env python3
"""After an interrupted `init` and `rm -r DIR/*`, the same `init` leaves half a cluster, and may report success.

`init` is killed as it moves its files into place. The operator clears the folder, which spares hidden names, and runs it again. It needs strace.
Expected: a whole cluster. Got: a roster whose members' folders, or whose operator's key, are gone.
Cause: `Stage::finish` moves in what is left of `.stillframe-finished`, and no one checks that the rest is still there.
CONTROL=1 does not clear the folder.
"""

from lib import *

NAMES = {"roster.toml", "operator.key", "nodes.csv", *(f"node-{at}" for at in range(4))}
RENAMES = "?rename,?renameat,renameat2"


def case(fleet):
    broken = []
    for step in range(1, 40):
        folder = fleet.root / f"fleet-{step}"
        args = "init", "--nodes=4", f"--dir={folder}"
        kill = "strace", "-o/dev/null", f"-einject={RENAMES}:signal=KILL:when={step}"
        first = subprocess.run(
            [*kill, PROGRAMS / "stillframe", *args], capture_output=True, check=False
        )
        if first.returncode == 0:
            need(step > 1, "init was never killed")
            break
        if not CONTROL:
            sh("sh", "-c", f"rm -rf {folder}/*")
        status = fleet.run(*args).returncode
        if missing := NAMES - set(os.listdir(folder)):
            broken.append(f"exit {status} without {' '.join(sorted(missing))}")
    return broken, f"{len(broken)} of {step - 1} runs left half a cluster: {broken}"


main(case)
