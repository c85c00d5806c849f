#!/usr/bin/env python3
"""A host list gives the fleet's hosts, or is refused.

Steps: `stillframe init --hosts` on lists of four hosts and one more row that names no host: a row of
totals, or a placeholder.
Expected: a roster of the four, a refusal that makes no roster, or at least a note that names the cell.
Got: exit 0, and members such as `summe:11400` and `tbd:11400`, with no word of them.
CONTROL=1 leaves that row out.
"""

import re

from lib import *

HOSTS = [("quay", "north"), ("mill", "north"), ("dune", "south"), ("weir", "south")]
ROWS = [
    "Summe;;4",
    "Gesamt;;4",
    "Totaal;;4",
    "Totals;;4",
    "Total;;4",
    "TBD;south;1",
    "tba;south;1",
    "none;south;1",
]
faults = []
for row in ROWS:
    lines = [
        "host;region;nodes",
        *(f"{name}.example.net;{region};1" for name, region in HOSTS),
    ]
    with open("hosts.csv", "w") as file:
        file.write("\n".join(lines + [row] * (not CONTROL)) + "\n")
    shutil.rmtree("c", ignore_errors=True)
    done, cell = run("init", "--hosts", "hosts.csv", "--dir", "c"), row.split(";")[0]
    need(
        done.returncode == 0 or not CONTROL, f"a plain list was refused: {done.stderr}"
    )
    members = re.findall(
        r'^address = "(.*)"', sh("cat c/roster.toml 2>/dev/null || true"), re.MULTILINE
    )
    print(f"{row}: exit {done.returncode}, {members[4:]}", done.stderr.strip())
    if (
        members
        and len(members) != 4
        and cell.lower() not in (done.stdout + done.stderr).lower()
    ):
        faults.append(f"{cell} ({len(members)} members)")
verdict(
    faults,
    f"{len(faults)} of {len(ROWS)} lists of 4 hosts gained members in silence"
    + ": " * bool(faults)
    + ", ".join(faults),
)
