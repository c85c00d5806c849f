"""A fleet outlasts the death of one site, also as it grows.

Steps: a fifth site is added to four, and has not started yet. One of the four dies once `submit` has checked it.
Got: nothing serves until either runs. The new site counts among the f, so that is beyond f.
Control: the new site then starts.
"""

from harness.fleet import PROGRAM, Site, need_running, on_loopback, sign, start, submit
from harness.steps import CONTROL, Verdict, must, within


def case() -> Verdict:
    *sites, victim = start(on_loopback(4))
    new = Site(4)
    must(PROGRAM, "keygen", "--dir", new.dir)
    sign("add", "--key", new.dir / "public.key", f"--address=127.0.0.1:{new.peer_port}")
    submit(sites[0])
    victim.kill()
    if CONTROL:
        new.give_roster()
        start([new])
    serves = within(5, sites[0].serves)
    need_running(sites)
    return not serves, f"the fleet served within 5 s: {serves}"
