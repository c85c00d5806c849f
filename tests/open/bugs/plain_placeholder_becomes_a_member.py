"""A placeholder in a host list becomes no member.

Steps: `init` is given four short host names, and a word for "not yet known" that it has never heard.
Got: a fleet of five.
Control: the four have full names.
"""

from pathlib import Path

from harness.fleet import PROGRAM
from harness.steps import CONTROL, Verdict, need, run


def case() -> Verdict:
    hosts = [it + ".example" * CONTROL for it in ("quay", "mill", "weir", "dune")]
    Path("hosts.csv").write_text("\n".join(["host", *hosts, "offen"]))
    done = run(PROGRAM, "init", "--hosts=hosts.csv", "--dir=fleet")
    has_five = "a cluster of 5" in done.stdout
    need(has_five or "line 6" in done.stderr, "the last row is taken or refused")
    return has_five, f"the fleet has five members: {has_five}"
