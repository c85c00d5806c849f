#!/usr/bin/env python3
"""A placeholder with dots in a host list, such as `t.b.d.` or `0.0.0.0`, becomes a member in silence.

Expected: a refusal, as for `TBD`. Got: exit 0, and a fifth member that can never be dialled.
Cause: in crates/config/src/hosts.rs any name with a dot inside passes for a full one. CONTROL=1 has `TBD`.
"""

from lib import *

HOSTS = "".join(f"site{at}.example.net,north\n" for at in range(4))


def case(fleet):
    taken = []
    for cell in ["TBD"] if CONTROL else ["t.b.d.", "n.a.", "x.x.x.x", "0.0.0.0"]:
        (fleet.root / "hosts.csv").write_text(f"host,region\n{HOSTS}{cell},\n")
        done = fleet.run("init", "--hosts=hosts.csv", f"--dir=fleet-{cell}")
        if done.returncode == 0 and cell not in done.stderr:
            taken.append(cell)
    return taken, f"these became members: {taken}"


main(case)
