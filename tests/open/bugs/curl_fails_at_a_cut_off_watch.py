"""A plain watch at a node with no quorum ends, and curl exits with an error.

Steps: curl watches a node over HTTP/1.1 and 2, from before and after its peers are cut off.
Got: curl prints empty lines for ever. See journal/bugs/cut-off-watch-looks-quiet.md.
Control: the node is not cut off, and curl goes on.
"""

import subprocess
from pathlib import Path

from harness.fleet import PROGRAM, on_lines, start
from harness.network import Line
from harness.steps import CONTROL, Verdict, reach, spawn, within

# Those of curl for an answer that is cut short, and for a stream that is reset.
STATUSES = {"--http1.1": 18, "--http2-prior-knowledge": 92}


def case() -> Verdict:
    lines = [Line(it) for it in range(4)]
    *others, site = start(on_lines(lines))
    others[0].save(b"earlier")

    def watch(name: str) -> list[subprocess.Popen[bytes]]:
        curl = *site.host.enter, "curl", "-sN", f"{site.url}/v1/watch"
        return [spawn(f"{name}{it}", *curl, it) for it in STATUSES]

    curls = watch("before")
    command = spawn("watch", *site.host.enter, PROGRAM, "watch", "--node", site.url)
    logs = [Path(f"before{it}.log") for it in STATUSES] + [Path("watch.log")]
    reach(lambda: all(it.stat().st_size for it in logs), "the watches run")
    if not CONTROL:
        site.host.drop("ip daddr != 127.0.0.1")
        for other in others:
            other.host.drop(f"ip daddr {lines[3].address}")
    curls += watch("after")
    within(15, lambda: all(it.poll() is not None for it in curls))
    statuses = [it.poll() for it in curls]
    # The node ends the command's next watch too.
    has_exited = within(15, lambda: command.poll() is not None)
    is_right = (
        statuses == [None] * 4 if CONTROL else statuses == [*STATUSES.values()] * 2
    )
    seen = f"curl exited with {statuses}, and the command with {command.poll()}"
    return bool(has_exited) or not is_right, seen
