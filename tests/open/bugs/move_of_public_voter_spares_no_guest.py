"""`submit` leaves an idle guest the time to follow, before the last voters that it can dial are gone.

Steps: four voters have a light site. Two of them are public, and one of those is moved.
Got: `submit` returns at once, though the other may be the light site's gateway, and dead.
Control: the fleet has no guest, and `submit` must not wait.
"""

import subprocess

from harness.fleet import FOLDER, PEER_PORT, PROGRAM, on_lines, sign, start
from harness.network import Line
from harness.steps import CONTROL, Verdict, reach


def case() -> Verdict:
    lines = [Line(it, it in (2, 3)) for it in range(6)]
    first, *_ = start(on_lines(lines[:4], light=[] if CONTROL else lines[4:5]))
    reach(lambda: first.status().get("hidden") == [2, 3], "the hidden sites are known")
    sign("move", 1, f"--address={lines[5].address}:{PEER_PORT}")
    command = [*first.host.enter, PROGRAM, "roster", "submit", "--node", first.url]

    def outcome() -> str | None:
        with subprocess.Popen(command, cwd=FOLDER, stdout=subprocess.PIPE) as submit:
            if any(b"for idle light sites" in it for it in submit.stdout or []):
                submit.kill()
                return "waits"
        return "returns" if submit.returncode == 0 else None

    seen = reach(outcome, "the move is in force")
    return seen != ("returns" if CONTROL else "waits"), f"`submit` {seen}"
