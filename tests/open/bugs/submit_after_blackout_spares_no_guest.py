"""`submit` leaves an idle guest the time to follow, before the last voters that it can dial are gone.

Steps: four voters have a light site. Two of them are public, and one of those is moved just after a blackout.
Got: the node knows no hidden site yet, so `submit` returns at once. See journal/bugs/idle-guests-miss-a-change.md.
Control: there is no blackout.
"""

import subprocess

from harness.fleet import FOLDER, PEER_PORT, PROGRAM, kill, on_lines, sign, start
from harness.network import Line
from harness.steps import CONTROL, Verdict, reach


def case() -> Verdict:
    lines = [Line(it, it in (2, 3)) for it in range(6)]
    sites = start(on_lines(lines[:4], light=lines[4:5]))
    first = sites[0]
    reach(lambda: first.status().get("hidden") == [2, 3], "the hidden sites are known")
    sign("move", 1, f"--address={lines[5].address}:{PEER_PORT}")
    if not CONTROL:
        kill(sites[:4])
        for site in sites[:4]:
            site.start()
        first.view()
    command = [*first.host.enter, PROGRAM, "roster", "submit", "--node", first.url]

    def outcome() -> str | None:
        with subprocess.Popen(command, cwd=FOLDER, stdout=subprocess.PIPE) as submit:
            if any(b"for idle light sites" in it for it in submit.stdout or []):
                submit.kill()
                return "waits"
        return "returns" if submit.returncode == 0 else None

    seen = reach(outcome, "the move is in force")
    return seen != "waits", f"`submit` {seen}"
