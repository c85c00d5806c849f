"""Runs a script apart from the machine, and gives its verdict.

It gets a folder, a network, mounts and processes of its own, so no ports clash and nothing outlives it.
"""

import os
import runpy
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from harness.steps import MissedRace, must

# Python and unshare exit 1 when they fail, which must not pass for the bug.
HELD, BROKEN_SET_UP, MISSED_RACE, BUG_SHOWED = 0, 1, 3, 4
LIMIT_SECONDS = 900
UNSHARE = "unshare --net --mount --pid --fork --kill-child --mount-proc"


def run_apart(script: Path, program: Path) -> int:
    """Runs the script's `case` on that `stillframe`, and returns one of the statuses above."""
    variables = {
        "PYTHONPATH": str(Path(__file__).resolve().parents[1]),
        "STILLFRAME": str(program.absolute()),
    }
    with tempfile.TemporaryDirectory() as folder:
        return subprocess.call(
            [*UNSHARE.split(), sys.executable, "-um", __name__, script.absolute()],
            cwd=folder,
            env=os.environ | variables | {"XDG_STATE_HOME": f"{folder}/state"},
            stdin=subprocess.DEVNULL,
            timeout=LIMIT_SECONDS,
        )


def judge(script: str) -> int:
    try:
        must("ip", "link", "set", "lo", "up")
        must("mount", "-t", "tmpfs", "none", "/run")
        must("mount", "-t", "tmpfs", "none", "/var/tmp")
        has_shown, seen = runpy.run_path(script)["case"]()
    except MissedRace as reason:
        print(reason)
        return MISSED_RACE
    except Exception:  # noqa: BLE001
        for log in sorted(Path().glob("*.log")):
            print(log, *log.read_text(errors="replace").splitlines()[-3:], sep="\n  ")
        traceback.print_exc()
        return BROKEN_SET_UP
    print(seen)
    return BUG_SHOWED if has_shown else HELD


if __name__ == "__main__":
    # This waits for no thread. The kernel then ends the namespace's other processes.
    os._exit(judge(sys.argv[1]))
