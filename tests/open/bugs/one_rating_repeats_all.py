"""A small change makes the roster, which every node holds in memory, only a little longer.

Steps: 600 sites get ratings of their own, and one is then lowered.
Got: the file grows by all 600. See journal/bugs/long-history-fills-memory.md.
Control: only one site has a rating of its own.
"""

from harness.fleet import FOLDER, on_loopback, sign
from harness.steps import CONTROL, Verdict


def case() -> Verdict:
    on_loopback(1, "--pool=line=1000", "--rating=10", light=600)
    sign("pool", "line", *(f"--site={it}=20" for it in range(1 if CONTROL else 600)))
    file = FOLDER / "roster.toml"
    before = file.stat().st_size
    sign("pool", "line", "--site=0=15", "--free-from=7")
    growth = file.stat().st_size - before
    return growth > 2000, f"the file grew by {growth} bytes"
