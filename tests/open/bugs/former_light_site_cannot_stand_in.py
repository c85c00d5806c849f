"""A follower that runs through its promotion votes at once, so the change outlasts another voter's fault.

Steps: a public light site becomes a follower. Later, four voters promote it while it runs. One of the four loses its
power and its disk just after `submit` has checked it, and is started again on an empty one.
Control: the site was a voter before it became a follower.
"""

from harness.fleet import on_loopback, sign, start, submit
from harness.promotions import lose_disk_in_submit, stayed_down
from harness.steps import CONTROL, Verdict, reach, within


def case() -> Verdict:
    sites = on_loopback(5) if CONTROL else on_loopback(4, light=1)
    *stayers, victim, new = start(sites)
    sign("demote", 4, "--follower")
    submit(stayers[0])
    reach(lambda: new.status().get("kind") == "follower", "the site is a follower")
    new.save(b"before")
    reach(lambda: all(it.is_ready() for it in sites), "the sites are ready")
    address = f"--address=127.0.0.1:{new.peer_port}"
    sign("promote", 4, "--key", new.dir / "public.key", address)
    lose_disk_in_submit(victim, stayers[0], 2)
    if within(70, stayers[0].serves):
        return False, "the fleet served"
    return stayed_down(sites)
