"""A follower that runs through its promotion votes at once, so the change outlasts another voter's fault.

Steps: four public voters promote a follower behind NAT, which runs throughout. One of the four loses its power and its
disk just after `submit` has checked it, and is started again on an empty one.
Control: the follower is public.
"""

from pathlib import Path

from harness.fleet import Site, init, sign, start
from harness.network import Line
from harness.promotions import lose_disk_in_submit, stayed_down
from harness.steps import CONTROL, Verdict, within


def case() -> Verdict:
    lines = [Line(it, is_hidden=it == 4 and not CONTROL) for it in range(5)]
    roles = zip(lines, ["voter"] * 4 + ["follower"], strict=True)
    rows = (f"{line.address},{role}\n" for line, role in roles)
    Path("hosts.csv").write_text("host,role\n" + "".join(rows))
    init("--hosts=hosts.csv")
    sites = *stayers, victim, new = [Site(at, it.host) for at, it in enumerate(lines)]
    start(sites)
    stayers[0].save(b"before")
    new.view()
    sign("promote", 4, "--key", new.dir / "public.key")
    lose_disk_in_submit(victim, stayers[0], 1)
    if within(70, stayers[0].serves):
        return False, "the fleet served"
    return stayed_down(sites)
