"""A follower that was off learns of a change, however long its link takes for it.

Steps: a follower on 32 kbit/s is off while 120 light sites get labels, in a change of about 90 KB, which is 23 s of its line.
Control: the change has one site's labels.
"""

import os
from pathlib import Path

from harness.fleet import FOLDER, Site, init, need_running, sign, start, submit
from harness.network import Line
from harness.steps import CONTROL, Verdict, within

HOMES, LABELS = 120, 12


def case() -> Verdict:
    lines = [Line(it) for it in range(5)]
    roles = zip(lines, ["voter"] * 4 + ["follower"], strict=True)
    rows = (f"{line.address},{role}\n" for line, role in roles)
    Path("hosts.csv").write_text("host,role\n" + "".join(rows))
    homes = (f"10.99.0.{it + 1}\n" for it in range(HOMES))
    Path("homes.csv").write_text("host\n" + "".join(homes))
    init("--hosts=hosts.csv", "--light-hosts=homes.csv")
    *voters, follower = start([Site(at, it.host) for at, it in enumerate(lines)])
    follower.kill()
    table = [["slot", *(f"l{it}" for it in range(LABELS))]]
    for slot in range(5, 6 if CONTROL else 5 + HOMES):
        table.append([str(slot), *(os.urandom(30).hex() for _ in range(LABELS))])
    (FOLDER / "labels.csv").write_text("\n".join(map(",".join, table)))
    sign("label", "--hosts=labels.csv")
    submit(voters[0])
    lines[4].limit(32)
    follower.start()
    serves = within(150, lambda: follower.scan("slots=0&timeout_ms=10000"))
    need_running([*voters, follower])
    number = follower.status().get("roster")
    return not serves, f"it served within 150 s: {bool(serves)}, under roster {number}"
