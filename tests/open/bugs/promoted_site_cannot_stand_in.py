"""A fleet outlasts the loss of one voter's disk, also as it grows.

Steps: four voters promote a follower, which runs throughout. One of the four loses its power and its disk just after
`submit` has checked it, and is started again on an empty one.
Control: the fifth site is added as a voter, and runs throughout.
"""

from pathlib import Path

from harness.fleet import PROGRAM, Site, init, sign, start
from harness.promotions import lose_disk_in_submit, serves_after_a_start
from harness.steps import CONTROL, Verdict, must, within


def case() -> Verdict:
    init("--nodes", 4, "--followers", int(not CONTROL))
    sites = *stayers, victim, new = [Site(it) for it in range(5)]
    start(sites[: 4 if CONTROL else 5])
    stayers[0].save(b"before")
    key = "--key", new.dir / "public.key"
    if CONTROL:
        must(PROGRAM, "keygen", "--dir", new.dir)
        sign("add", *key, f"--address=127.0.0.1:{new.peer_port}")
        new.give_roster()
        new.start()
    else:
        sign("promote", 4, *key)
    lose_disk_in_submit(victim, stayers[0], 1)
    if within(30, stayers[0].serves):
        return False, "the fleet served"
    serves = serves_after_a_start(sites)
    last = Path(f"{new.dir.name}.log").read_text().splitlines()[-2:]
    return not serves, f"after a start with the new file, it served: {serves}; {last}"
